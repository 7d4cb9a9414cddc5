"""A `with` block that is collective, though each rank opens and ends accesses of its own.

A rank that left it alone would have its next collective taken for the end of the others' block. So where one rank
cannot open or end its accesses, or meets lost memory between, all of them raise. It may meet that memory before a
collective of the body, or in its arguments. The others get ArgumentError from that collective, and follow it to the end.
"""

import contextlib

import numpy as np

from . import agreement, blocks, job, own_work, sharing, shortage, survival
from ._c import lib
from .errors import (ArgumentError, BoundsError, Conflict, Error, GaveUp, Inexact, Lost, NoMemory, RanksFailed,
                     StateError, check, class_of)
from .late_warnings import after_the_work, hold, postpone

_BY_SEVERITY = None, ArgumentError, BoundsError, StateError, Conflict, Error, NoMemory, Lost
_TOO_MANY = 2**62  # No array has as many elements.
_writers = []  # The ranks that stand for the owners, for each open block that writes.


@contextlib.contextmanager
def joint_block(name, owners, open_accesses, write):
    """Yields open_accesses(stack, workers), and `workers` if any rank may `write`. That has the survivor that stands
    for each of `owners`."""
    losses = []  # Of earlier writes. The block's end raises them.
    own_work.note_sign()
    try:
        is_written, = _before_the_work(losses, agreement.require_agreement, "local_tiles", name, votes=[write])
    except RanksFailed as failure:
        raise RanksFailed(f"the block has not been begun, since {failure}") from None
    workers = sharing.workers_of(owners)
    with contextlib.ExitStack() as accesses:
        opened, error = _outcome(open_accesses, accesses, workers)
        if worst := _before_the_work(losses, blocks.without_checking, _worst, error, may_refuse=True):
            for loss in losses:
                postpone(loss)
            _raise(worst, error)
        _writers.append(writers := workers if is_written else [])
        try:
            yield opened, writers
        except (Lost, ArgumentError) as raised:
            error = raised
        finally:
            _writers.remove(writers)
        _end(name, workers, accesses, losses, error)


def require_all_stores() -> None:
    """After a collective, raises on every rank if an open block has lost a rank's stores, as its end will."""
    _require_alive([rank for writers in _writers for rank in writers])


def _outcome(call, *arguments):
    try:
        return call(*arguments), None
    except GaveUp:  # The rank is to exit.
        raise
    except Exception as error:
        return None, error


def _before_the_work(losses, collective, *arguments, **options):
    try:
        return collective(*arguments, **options)
    except Inexact as warning:
        postpone(warning)
        return warning.result
    except Lost as warning:
        losses.append(warning)
        return warning.result


def _severity(error, *, may_refuse=False):
    if isinstance(error, MemoryError):
        return _BY_SEVERITY.index(NoMemory if may_refuse else Error)
    return _BY_SEVERITY.index(error and (type(error) if type(error) in _BY_SEVERITY else Error))


def _worst(error, *, may_refuse):
    """Collective. The severity of the worst error that any rank has, or 0."""
    mine = np.int32(_severity(error, may_refuse=may_refuse))
    return survival.collective(shortage.repeated, job.allreduce_in_passing, mine, "max")


def _meet(name):
    """Returns when every survivor is at the end of this block. Until then their collectives are refused.

    A reduction of too many elements gives BoundsError if all ranks ask for as many, and ArgumentError otherwise. No call
    of the program's can ask for as many, so none is ever taken for this one.
    """
    def enter():
        status = lib.ferry_allreduce(None, _TOO_MANY + name % _TOO_MANY, 0, 0)
        if class_of(status) not in (BoundsError, ArgumentError):  # A traceback would keep the tiles until a collection.
            check(status)
        return class_of(status)

    while survival.collective(enter) is not BoundsError:
        pass


def _raise(severity, error):
    kind = _BY_SEVERITY[severity]
    if type(error) is kind:
        raise error
    if kind is Conflict:
        raise Conflict(blocks.ADVICE) from error
    raise kind(f"a rank could not do its share of local_tiles(): {error or 'its own error says why'}") from error


@after_the_work
def _end(name, workers, accesses, losses, error):
    """No access ends before all writes of the bodies are there. So a conflict does not depend on who was quicker."""
    for loss in losses:
        hold(loss)
    _meet(name)
    error = max(_outcome(accesses.close)[1], error, key=_severity)
    if worst := _worst(error, may_refuse=False):
        _raise(worst, error)
    _require_alive(workers)


def _require_alive(workers: list[int]) -> None:
    if failed := sorted(set(workers) - set(survival.survivors())):
        check(lib.ferry_tell_of_failures())
        raise RanksFailed(f"the ranks {failed} failed inside local_tiles(), with any part of their work done")
