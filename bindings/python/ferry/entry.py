"""Ranks that come back: entry points, at which a new process finds the job's arrays and the program's state."""

from __future__ import annotations

import ctypes
import os
from typing import Any, Callable

from . import _c, eras, job, open_files, other_states, saves, survival, unused, windows
from ._c import lib
from .bad_calls import refused_together
from .errors import Inexact, Lost, RanksFailed, check, with_message
from .global_array import GlobalArray
from .late_warnings import postpone
from .patience import persist
from .saved import OpenSave, SavedArray, SavedSegment
from .segment import Segment, layout


@refused_together
def admit(**items: Any) -> None:
    """Collective. Names all that a newcomer needs to go on from here, as save() does, and lets in those that wait.
    Before a pool, pass the items to tasks() instead.

    A newcomer must come here with the items that catch_up() gave it. On the way it may read, and seal what is sealed.
    Any write or other collective raises StateError, so skip those while is_newcomer().

    The items must be the same on every rank. Where only their rounding differs, a rank takes those of the rank that
    has been there longest, into its own arrays, lists and dicts. Any more gives ArgumentError: to a newcomer alone,
    which has then failed, and otherwise to all.

    Like barrier(), this raises RanksFailed, and also for a failure that a pool or an array has carried on through.
    Ranks that were missing before the call are then still among failed_ranks(), and their newcomers wait for the next.
    """
    if not is_newcomer():
        _prepare()
    _enter(lib.ferry_admit, items)


def _prepare() -> None:
    """Collective. Frees what has been dropped, and takes up any Lost. That would outrank the news of a death for as
    long as the program writes to lost memory, and no rank is let in before the program has heard of its death."""
    before = survival.survivors()
    try:
        has_dropped = survival.collective(job.allreduce_in_passing, int(unused.has_dropped()), "max")
    except (Inexact, Lost) as warning:
        postpone(warning)
        has_dropped = warning.result
        if isinstance(warning, Lost) and survival.survivors() != before:
            survival.pass_over()
    if has_dropped:
        unused.collect()


def admit_before_pool(items: dict[str, Any]) -> None:
    """For a caller that carries on through RanksFailed."""
    try:
        _enter(lib.ferry_admit_in_passing, items)
    except RanksFailed:
        survival.pass_over()
        raise


@refused_together
def _enter(admit: Callable[..., int], items: dict[str, Any]) -> None:
    handles, state = saves.described(contents := {"items": items, "watched": unused.watched_ids()})
    unused.keep_for_heirs(handles)
    eras.note_write()  # A newcomer might write and fail before any round has heard of it.
    was_newcomer = is_newcomer()
    try:
        with other_states.offering(contents, state):
            check(persist(admit, handles, len(handles), state, len(state)))
        unused.keep_for_heirs(handles, alone=True)
    finally:
        if was_newcomer and not is_newcomer():
            windows.renew()


def catch_up(path: str | os.PathLike[str] | None = None) -> Any:
    """Call it before any other collective. A newcomer gets the dict of items of the job's latest admit(), with the very
    arrays that the others use. Other ranks get load(path, missing_ok=True), or None if there is no `path`.

    If the items had no room, an heir gets Lost, whose `result` has only the global arrays and segments among them.
    If an exact sum has left its range since then, it gets Inexact, whose `result` has all the items."""
    pointer = ctypes.POINTER(_c.Saved)()
    lib.ferry_before_exit(open_files.finish)
    status = with_message(lib.ferry_catch_up(None, pointer))
    if not pointer:
        check(status)
        return None if path is None else saves.load(path, missing_ok=True)
    segments: dict[int, Segment] = {}

    def take_over(stored: SavedArray | SavedSegment) -> GlobalArray | Segment:
        if isinstance(stored, SavedSegment):
            return stored._restore()
        shape, dtype, _ = layout(0, "uint8")
        memory = SavedSegment(stored._saved, stored._index, dtype, shape)._restore()
        segments[memory._handle.id] = memory
        return GlobalArray(memory, stored.dtype, stored._tiling, stored._owners)

    contents = saves.contents_of("the entry point", OpenSave(pointer), take_over)
    check(status, contents["items"] if contents else {})
    unused.watch_as_others_do(contents["watched"], segments)
    return contents["items"]


def is_newcomer() -> bool:
    """Whether this is a newcomer that has not passed admit() yet, and should skip what the others did before."""
    return bool(lib.ferry_is_newcomer())
