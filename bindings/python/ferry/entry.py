"""Ranks that come back: entry points, at which a new process finds the job's arrays and the program's state."""

from __future__ import annotations

import ctypes
import os
from typing import Any

from . import _c, saves, survival, unused
from ._c import lib
from .errors import RANKS_FAILED, check
from .global_array import GlobalArray
from .late_warnings import after_the_work
from .saved import OpenSave, SavedArray, SavedSegment
from .segment import Segment, layout


@after_the_work
def admit(**items: Any) -> None:
    """Collective. Names all that a newcomer needs to go on from here, as save() does, and lets in those that wait. If
    tasks() comes next, newcomers also join that pool for as long as it lasts.

    A newcomer must come here with the items that catch_up() gave it. On the way it may read, and seal what is sealed.
    Any write or other collective raises StateError, so skip those while is_newcomer().

    This does not raise RanksFailed. Work that the program shares out by itself must end with a barrier(), which does.
    """
    handles, state = saves.described({"items": items, "watched": unused.watched_ids()})

    def has_met_failures() -> bool:
        status = lib.ferry_admit(handles, len(handles), state, len(state))
        return bool(check(status, status == RANKS_FAILED))

    while survival.collective(has_met_failures):  # The library may then have let nobody in.
        pass


def catch_up(path: str | os.PathLike[str] | None = None) -> Any:
    """Call it before any other collective. A newcomer gets the dict of items of the job's latest admit(), with the very
    arrays that the others use. Other ranks get load(path, missing_ok=True), or None if there is no `path`."""
    pointer = ctypes.POINTER(_c.Saved)()
    check(lib.ferry_catch_up(None, pointer))
    if not pointer:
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
    unused.watch_as_others_do(contents["watched"], segments)
    return contents["items"]


def is_newcomer() -> bool:
    """Whether this is a newcomer that has not passed admit() yet, and should skip what the others did before."""
    return bool(lib.ferry_is_newcomer())
