"""Checkpoints: several arrays and some of the program's state, saved in one step, for a job of any size or for none.

The library saves the segments, and beside them a description in JSON of what was passed. Nothing is pickled, so
loading a save runs no code from it.
"""

from __future__ import annotations

import base64
import json
import os
import re
from typing import Any, Callable

import numpy as np

from . import _c, job, survival
from ._c import lib
from .bad_calls import refused_by_its_team, refused_together
from .datasets import from_dataset
from .errors import ArgumentError, DiskError, NoMemory, check
from .format_1 import labelled_array
from .global_array import GlobalArray
from .late_warnings import after_the_work
from .packing import pack, unpack
from .read_only import ReadOnlyArray
from .saved import OpenSave, SavedArray, SavedSegment
from .segment import Segment
from .tiling import Tiling, even_tile

MARK = b"ferry Python save 2\n"
PADDED_MARK = b"ferry Python save 1\n"  # In these saves every tile has the room of a whole one.
PLAIN = (type(None), bool, int, float, str)
SURROGATE_PAIR = re.compile("[\ud800-\udbff][\udc00-\udfff]")  # JSON would make one character of the two.


@refused_by_its_team
def save(path: str | os.PathLike, /, **items: Any) -> None:
    """Collective. Writes the items under a folder that all machines share, in place of its last save. Whatever
    happens, the folder holds all of the old items or all of the new. If ranks have failed and no exception has said
    so, their work may be half done: the old items stay, and every rank gets NotSaved. So save in a loop.
    A save that load() has missed, as when its disk was not mounted, is never replaced: every rank gets DiskError.

    An item is a global array, a segment, or state that is the same on every rank: None, a number, a string, bytes or
    a NumPy array. Lists, tuples and dicts of all these will do too.
    """
    write(path, items)


@after_the_work
@refused_together
def load(path: str | os.PathLike, *, missing_ok: bool = False) -> Any:
    """Collective, in a job of any size. The dict of items that save() wrote, or the array that a.save() wrote.

    With `missing_ok`, a folder without a save gives None; a damaged save always raises DiskError. Arrays keep their
    options, are not sealed, and keep their tiles unless those were the default. Segments need as many ranks as before.
    A global array comes back in this machine's byte order.
    """
    _c.path(path)
    survival.collective(job.barrier)
    # `missing_ok` suits a program that starts afresh if it finds no save. It is off because it hides a mistyped path.
    # It has no gain to measure, and no journal entry of its own.
    saved = survival.collective(OpenSave.open, path, optional=missing_ok, alone=False)
    if saved is None:
        return None
    made = []

    def bring_back(stored: SavedArray | SavedSegment) -> GlobalArray | Segment:
        made.append(_load_array(stored) if isinstance(stored, SavedArray) else survival.collective(stored._restore))
        return made[-1]

    try:
        return contents_of(path, saved, bring_back)
    except (ArgumentError, DiskError, NoMemory):  # Every rank gets these.
        for item in made:
            survival.collective(item.free)
        raise


def open_save(path: str | os.PathLike) -> Any:
    """Needs no job, and is not collective. What load() would give, but with a SavedArray for each global array, which
    reads from the disk only what is indexed, and a SavedSegment for each segment."""
    return contents_of(path, OpenSave.open(path, optional=False, alone=True), lambda stored: stored)


def write(path: str | os.PathLike, contents: Any) -> None:
    handles, state = described(contents)
    arguments = handles, len(handles), state, len(state), _c.path(path)
    survival.collective(lambda: check(lib.ferry_save_all(*arguments)))


def described(contents: Any) -> tuple[Any, bytes]:
    """The segments and the state, as the library takes them."""
    stored: list = []
    tree = _encode(contents, stored)
    state = MARK + json.dumps([list(map(_describe, stored)), tree]).encode()
    segments = [getattr(item, "_segment", item) for item in stored]
    return (_c.Handle * len(segments))(*(segment._handle for segment in segments)), state


def _load_array(stored: SavedArray) -> GlobalArray:
    tiling = stored._tiling
    was_default = tiling.is_regular and tiling.tile == even_tile(tiling.shape, tiling.holders)
    return from_dataset(stored, tile=None if was_default else tiling.tile, present=tiling.present, **stored._options())


def _describe(item: GlobalArray | Segment) -> dict:
    dtype = _encode(np.empty(0, item.dtype), [])
    if isinstance(item, Segment):  # Ranks may differ in the first length, which follows from the size of the part.
        shape = (0, *item._shape[1:]) if item._shape and all(item._shape[1:]) else item._shape
        return {"dtype": dtype, "shape": shape, "away": item._away}
    present = item._tiling.present
    return {"dtype": dtype, "shape": item.shape, "tile": item.tile, "owners": list(item._owners),
            "padded": item._tiling.padded, "present": None if present is None else _encode(present, [])}


def _tiling_of(description: dict) -> Tiling:
    tile = tuple(tuple(edge) if isinstance(edge, list) else edge for edge in description["tile"])
    return Tiling(tuple(description["shape"]), tile, len(description["owners"]), _decode(description.get("present"), []),
                  description.get("padded", True))


def contents_of(path: Any, saved: OpenSave, use: Callable) -> Any:
    if (mark := bytes(saved.state[:len(MARK)])) not in (MARK, PADDED_MARK):
        if mark.startswith(MARK[:-2]):
            raise DiskError(f"{path} was written by a later version of ferry")
        if (array := labelled_array(saved)) is not None:
            return use(array)
        raise ValueError(f"{path} holds a segment and not a global array; use ferry.restore()")
    # By default all NaNs would be one object, and so one key.
    descriptions, tree = json.loads(str(saved.state[len(MARK):], "ascii"), parse_constant=float)
    stored = []
    for index, description in enumerate(descriptions):
        dtype, shape = _decode(description["dtype"], []).dtype, tuple(description["shape"])
        if "tile" in description:
            stored.append(use(SavedArray(saved, index, dtype, _tiling_of(description), description["owners"])))
        else:
            stored.append(use(SavedSegment(saved, index, dtype, shape, description.get("away"))))
    return _decode(tree, stored)


def _encode(value: Any, stored: list) -> Any:
    """Plain values stand for themselves, and any other for a pair of its kind and its contents. A subclass is refused,
    since it would come back as something else."""
    kind = type(value)
    if kind is str and SURROGATE_PAIR.search(value):
        return ["text", base64.b64encode(value.encode(errors="surrogatepass")).decode()]
    if kind in PLAIN:
        return value
    if kind in (GlobalArray, Segment):
        if not any(item is value for item in stored):
            stored.append(value)
        return ["stored", [item is value for item in stored].index(True)]
    if kind in (list, tuple):
        return [kind.__name__, [_encode(item, stored) for item in value]]
    if kind is dict:
        return ["dict", [_encode(pair, stored) for pair in value.items()]]
    if kind is complex:
        return ["complex", [value.real, value.imag]]
    if kind is bytes:
        return ["bytes", base64.b64encode(value).decode()]
    if kind in (np.str_, np.bytes_) and len(np.array(value)[()]) != len(value):
        raise ValueError("a NumPy string would lose the nulls at its end; use a str or bytes")
    is_scalar = isinstance(value, np.generic) and kind is value.dtype.type
    if is_scalar or kind is np.ndarray or isinstance(value, ReadOnlyArray):
        return ["scalar" if is_scalar else "array", base64.b64encode(pack(value)).decode()]
    raise TypeError(f"a {kind.__name__} cannot be saved; use numbers, strings, arrays, lists, tuples and dicts")


def _decode(tree: Any, stored: list) -> Any:
    if not isinstance(tree, list):
        return tree
    kind, contents = tree
    if kind == "stored":
        return stored[contents]
    if kind in ("list", "tuple", "dict"):
        return {"list": list, "tuple": tuple, "dict": dict}[kind](_decode(item, stored) for item in contents)
    if kind == "complex":
        return complex(*contents)
    if kind == "bytes":
        return base64.b64decode(contents)
    if kind == "text":
        return base64.b64decode(contents).decode(errors="surrogatepass")
    values = unpack(base64.b64decode(contents))
    return values if kind == "array" else values[()]
