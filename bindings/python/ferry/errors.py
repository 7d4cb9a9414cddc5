"""One class for each ferry_status. Each says what became of the operation."""

from __future__ import annotations

import sys
import threading
import warnings

from ._c import lib


class Error(Exception):
    """Where the call was carried out all the same, `result` is what it would have returned."""
    result = None


class ArgumentError(Error, ValueError):
    """Refused: an unknown rank, a freed segment, a mistyped setting or the like."""


class BoundsError(Error, IndexError):
    """Refused: outside the target's part of the segment."""


class StateError(Error):
    """Refused: not initialised, or a write to a sealed segment."""


class NoMemory(Error, MemoryError):
    """Refused, on every rank."""


class Unreachable(Error):
    """Not accepted in time, and never will be, or a blocking get that was given up: it is safe to issue again."""


class Timeout(Error):
    """Accepted but not confirmed in time. Do not issue it again: wait for `request` if it is set, or else flush."""
    request = None


class Unprotected(RuntimeWarning):
    """Done, but no second node is left to mirror on, or a crash could end the log. A warning, which is not raised."""


class Inexact(Error):
    """Done, but an exact sum left its range."""


class RanksFailed(Error):
    """Done among the survivors. failed_ranks() lists the others."""


class Lost(Error):
    """Every copy of the target's memory is gone. A collective that meets this in earlier writes is still carried out,
    unless it needs that memory. But nothing is saved, and no pool is begun."""


class Expelled(Error):
    """The job went on without this node."""


class DiskError(Error):
    """A file cannot be written or read, or a save is missing, cut short or altered. An earlier save is still whole."""


class TaskError(Error):
    """Some task of a pool could not be made to count exactly once, so the pool's sums are not to be trusted."""


class NotSaved(Error):
    """Refused: ranks have failed, so the earlier save stays. Finish their work, and save again."""


class DeadRank(Error):
    """The value of a wait_until() has not come, and a rank that might have sent it is dead. See dead_ranks()."""


class Conflict(Error):
    """Another rank has written the bytes of a block of access() or local_tiles() while it was open. All that it wrote
    is kept. The block's array may have had old values, and any of its stores may be missing."""


class GaveUp(Error):
    """A call that waits out silent nodes, or a lack of memory, has waited for FERRY_GIVE_UP. Any part of it may have
    been done, or may be done yet. A read can be made again. After anything else the rank should exit."""


_BY_STATUS = [None, ArgumentError, BoundsError, StateError, NoMemory, Unreachable, Timeout, Unprotected, Inexact,
              RanksFailed, Lost, Expelled, DiskError, TaskError, NotSaved, DeadRank]
OK, NO_MEMORY, UNREACHABLE, TIMEOUT, UNPROTECTED, INEXACT, RANKS_FAILED, LOST = map(
    _BY_STATUS.index, (None, NoMemory, Unreachable, Timeout, Unprotected, Inexact, RanksFailed, Lost))


class _Held(threading.local):
    warnings: dict | None = None  # By class, while the thread is in a call of several steps: see late_warnings.py.


held = _Held()


class _Status(int):
    message = ""


def with_message(status, message=None):
    """The status, with a message that no later call can replace. By default that is the last call's."""
    if not isinstance(status, _Status):
        status = _Status(status)
        status.message = message or lib.ferry_last_error().decode(errors="replace")
    return status


def check(status, result=None):
    """Returns `result`, or raises what `status` stands for."""
    kind = _BY_STATUS[status]
    if kind is None:
        return result
    error = kind(with_message(status).message)
    if kind is Unprotected:
        if held.warnings is None:
            warnings.warn(error, stacklevel=_level_of_the_program())
        else:  # A filter may make an exception of it.
            held.warnings[kind] = error
        return result
    if kind in (Inexact, RanksFailed, Lost):  # Only collectives pass a result, and Lost does not stop those.
        error.result = result
    try:
        raise error
    finally:
        del error  # Its traceback has this frame. The cycle would keep the callers' arrays from being freed.


def _level_of_the_program():
    frame, level = sys._getframe(1), 1
    while frame.f_back and frame.f_globals.get("__package__") == __package__:
        frame, level = frame.f_back, level + 1
    return level


def status_of(error):
    """0 if it is none of ferry's."""
    return _BY_STATUS.index(type(error)) if type(error) in _BY_STATUS else 0


def class_of(status):
    return _BY_STATUS[status] or Error
