"""Checkpoints: several arrays and some of the program's state, saved in one step, for a job of any size or for none.

The library saves the segments, and beside them a description in JSON of what was passed. After a null come the notes of
state.py, and each segment's absent ranks and name, which the library does not compare (src/lib/saves/compared_state.h).
"""

from __future__ import annotations

import json
import os
from typing import Any, Callable

import numpy as np

from . import _c, job, lost_stores, other_states, survival, unused
from ._c import lib
from .bad_calls import refused_by_its_team, refused_together
from .datasets import copy_of
from .errors import ArgumentError, DiskError, NoMemory, check
from .format_1 import labelled_array
from .late_warnings import after_the_work
from .saved import OF_A_GROUP, OpenSave, SavedArray, SavedSegment
from .segment import AWAY_MARK, Segment
from .state import Notes, decode as _decode, encode as _encode, only_stored, without_identities
from .tidying import once_then_tidying
from .tiled_array import TiledArray
from .tiling import Tiling

MARK = b"ferry Python save 3\n"
# Neither has notes, or says whether tiles were chosen. In the first, every tile has the room of a whole one.
EARLIER_MARKS = b"ferry Python save 1\n", b"ferry Python save 2\n"


@once_then_tidying
@refused_by_its_team
def save(path: str | os.PathLike, /, **items: Any) -> None:
    """Collective. Writes the items under a folder that all machines share, in place of its last save. Whatever
    happens, the folder holds all of the old items or all of the new. If ranks have failed and no exception has said
    so, their work may be half done: the old items stay, and every rank gets NotSaved. So save in a loop.
    A save that load() has missed, as when its disk was not mounted, is never replaced: every rank gets DiskError.

    An item is a global array, a segment, or state that is the same on every rank: None, a number, a string, bytes or
    a NumPy array. Lists, tuples and dicts of all these will do too. State that differs is treated as in admit().
    """
    write(path, items)


@after_the_work
@refused_together
def load(path: str | os.PathLike, *, missing_ok: bool = False) -> Any:
    """Collective, in a job of any size. The dict of items that save() wrote, or the array that a.save() wrote.

    With `missing_ok`, a folder without a save gives None; a damaged save always raises DiskError. So does a missing
    parent folder, as when its disk is not mounted. Arrays keep their options, are not sealed, and keep their tiles
    unless those were the default. Segments need as many ranks as before.
    """
    _c.path(path)
    unused.agree_and_free("load")
    # `missing_ok` suits a program that starts afresh if it finds no save. It is off because it hides a mistyped path.
    # It has no gain to measure, and no journal entry of its own.
    saved = survival.collective(OpenSave.open, path, optional=missing_ok, alone=False)
    if saved is None:
        return None
    made = []

    def bring_back(stored: SavedArray | SavedSegment) -> TiledArray | Segment:
        made.append(_load_array(stored) if isinstance(stored, SavedArray) else _load_segment(stored))
        return made[-1]

    try:
        return contents_of(path, saved, bring_back, cuts_anew=True)
    except BaseException as error:
        lib.ferry_saved_missed(saved.pointer)
        if isinstance(error, (ArgumentError, DiskError, NoMemory)):  # Every rank gets these.
            for item in made:
                survival.collective(item.free)
        raise


def open_save(path: str | os.PathLike) -> Any:
    """Needs no job, and is not collective. What load() would give, but with a SavedArray for each global array, which
    reads from the disk only what is indexed, and a SavedSegment for each segment."""
    return contents_of(path, OpenSave.open(path, optional=False, alone=True), lambda stored: stored)


def write(path: str | os.PathLike, contents: Any) -> None:
    lost_stores.raise_any(check_all=True)
    handles, state = described(contents, by_one_team=True)
    arguments = handles, len(handles), state, len(state), _c.path(path)
    with other_states.offering(contents, state):
        survival.collective(lambda: check(lib.ferry_save_all(*arguments)))


def described(contents: Any, *, by_one_team: bool = False) -> tuple[Any, bytes]:
    """The segments and the state, as the library takes them. At an entry point one rank's description stands for
    the segments of several groups, and tabs enclose what an heir can find the arrays without."""
    stored: list = []
    tree = _encode(contents, stored, notes := Notes())
    segments = [getattr(item, "_segment", item) for item in stored]
    away = [segment._away if by_one_team or not segment._is_of_a_group else OF_A_GROUP for segment in segments]
    names = [segment.name for segment in segments]  # They come last, where an earlier version does not look.
    descriptions, values, taken, absent, identities = map(
        json.dumps, (list(map(_describe, stored)), tree, notes.taken, away + names, notes.identities()))
    if not by_one_team:
        values = f"{json.dumps(_encode(only_stored(contents), stored))}\t, {values}\t"
        taken = f"[\t{taken[1:-1]}\t]"
    state = MARK + f"[{descriptions}, {values}]\0[{taken}, {absent}]\0{identities}".encode()
    return (_c.Handle * len(segments))(*(segment._handle for segment in segments)), state


def _load_array(stored: SavedArray) -> TiledArray:
    tiling = stored._tiling
    tiles = {"tile": None if tiling.is_default else tiling.tile, "present": tiling.present}
    array = copy_of(stored, stored.dtype, tiles | stored._options())
    array._tiling.zero = tiling.zero
    return array


def _load_segment(stored: SavedSegment) -> Segment:
    segment = survival.collective(stored._restore)
    segment._note_away(job.absentees())
    return segment


def _describe(item: TiledArray | Segment) -> dict:
    dtype = _encode(np.empty(0, item.dtype), [])
    if isinstance(item, Segment):  # Ranks may differ in the first length, which follows from the size of the part.
        shape = (0, *item._shape[1:]) if item._shape and all(item._shape[1:]) else item._shape
        return {"dtype": dtype, "shape": shape}
    present = item._tiling.present
    return {"dtype": dtype, "shape": item.shape, "tile": item.tile, "owners": list(item._owners),
            "padded": item._tiling.padded, "present": None if present is None else _encode(present, []),
            "default": item._tiling.is_default, "zero": _encode(item._tiling.zero, [])}


def _tiling_of(description: dict) -> Tiling:
    tile = tuple(tuple(edge) if isinstance(edge, list) else edge for edge in description["tile"])
    tiling = Tiling(tuple(description["shape"]), tile, len(description["owners"]), _decode(description.get("present"), []),
                    description.get("padded", True), description.get("default", False))
    tiling.zero = _decode(description.get("zero"), [])
    return tiling


def _keep_equal_tiles_equal(arrays: list[dict]) -> None:
    """A program that says `tile=a.tile` has chosen the tiles of `a` too."""
    def cut_of(array: dict) -> str:
        return json.dumps([array["shape"], array["tile"]])

    chosen = {cut_of(array) for array in arrays if not array.get("default")}
    for array in arrays:
        array["default"] = cut_of(array) not in chosen


def contents_of(path: Any, saved: OpenSave, use: Callable, *, cuts_anew: bool = False) -> Any:
    """Unless the caller `cuts_anew` what has default tiles, all is as it was described, and gives that description."""
    if (mark := bytes(saved.state[:len(MARK)])) not in (MARK, *EARLIER_MARKS):
        if mark.startswith(MARK[:-2]) and not AWAY_MARK.startswith(mark):
            raise DiskError(f"{path} was written by a later version of ferry")
        if (array := labelled_array(saved)) is not None:
            return use(array)
        raise ValueError(f"{path} holds a segment and not a global array; use ferry.restore()")
    values, *rest = str(saved.state[len(MARK):], "ascii").split("\0")
    # By default all NaNs would be one object, and so one key.
    descriptions, *_, tree = json.loads(values, parse_constant=float)  # An entry point's outline comes between.
    notes, away = json.loads(rest[0]) if rest else ([], [description.get("away") for description in descriptions])
    if cuts_anew:
        _keep_equal_tiles_equal([description for description in descriptions if "tile" in description])
    stored = []
    for index, description in enumerate(descriptions):
        dtype, shape = _decode(description["dtype"], []).dtype, tuple(description["shape"])
        if "tile" in description:
            stored.append(use(SavedArray(saved, index, dtype, _tiling_of(description), description["owners"])))
        else:
            stored.append(use(SavedSegment(saved, index, dtype, shape, away[index])))
    for item, name in zip(stored, away[len(stored):]):
        if name and isinstance(item, (TiledArray, Segment)):
            item.name = name
    return _decode(tree, stored, without_identities(notes) if len(rest) > 1 else notes)
