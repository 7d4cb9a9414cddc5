"""The program's state as JSON, for a save or a newcomer. Nothing is pickled, so reading it runs no code.

The tree has the values, which must be the same on every rank. The notes say how one rank holds them: the layout of an
array, and which lists, dicts and arrays are one object. Ranks with equal values may differ in that.
"""

from __future__ import annotations

import base64
import re
from typing import Any

import numpy as np

from .layouts import laid_out, layout_of
from .packing import pack, unpack
from .read_only import ReadOnlyArray
from .segment import Segment
from .tiled_array import TiledArray

PLAIN = (type(None), bool, int, float, str)
SURROGATE_PAIR = re.compile("[\ud800-\udbff][\udc00-\udfff]")  # JSON would make one character of the two.
MUTABLE = "list", "dict", "array"


class Notes:
    def __init__(self) -> None:
        # For each mutable value, after those that it holds: the number of an earlier one that it is, or its layout.
        self.taken: list[Any] = []
        self._numbers: dict[int, int] = {}  # By id.

    def take(self, value: Any) -> None:
        first = self._numbers.setdefault(id(value), len(self.taken))
        if first < len(self.taken):
            self.taken.append(first)
        else:
            self.taken.append(layout_of(value) if isinstance(value, np.ndarray) else [])

    def identities(self) -> list[tuple[int, int]]:
        return [(number, note) for number, note in enumerate(self.taken) if isinstance(note, int)]


def without_identities(notes: list[Any]) -> list[Any]:
    """For ranks that differed in them. Where there were two objects, a store into one must not change the other."""
    return [notes[note] if isinstance(note, int) else note for note in notes]


def encode(value: Any, stored: list[Any], notes: Notes | None = None) -> Any:
    """Adds the global arrays and segments that it meets to `stored`."""
    tree = _tree_of(value, stored, notes)
    if notes and isinstance(tree, list) and tree[0] in MUTABLE:
        notes.take(value)
    return tree


def _tree_of(value: Any, stored: list[Any], notes: Notes | None) -> Any:
    """Plain values stand for themselves, and any other for a pair of its kind and its contents. A subclass is
    refused, since it would come back as something else."""
    kind = type(value)
    if kind is str and SURROGATE_PAIR.search(value):
        return ["text", base64.b64encode(value.encode(errors="surrogatepass")).decode()]
    if kind in PLAIN:
        return value
    if kind in (TiledArray.made_as, Segment):
        if not any(item is value for item in stored):
            stored.append(value)
        return ["stored", [item is value for item in stored].index(True)]
    if kind in (list, tuple):
        return [kind.__name__, [encode(item, stored, notes) for item in value]]
    if kind is dict:
        return ["dict", [encode(pair, stored, notes) for pair in value.items()]]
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


def only_stored(value: Any) -> Any:
    """The global arrays and segments in it, or None. What holds them becomes a dict, by their keys or indices."""
    kind = type(value)
    if kind not in (list, tuple, dict):
        return value if kind in (TiledArray.made_as, Segment) else None
    pairs = value.items() if kind is dict else enumerate(value)
    return {key: kept for key, item in pairs if (kept := only_stored(item)) is not None} or None


def decode(tree: Any, stored: list[Any], notes: list[Any] | None = None) -> Any:
    """Without notes, all values are distinct objects, and arrays are in C order."""
    return _decoded(tree, stored, notes or [], [])


def _decoded(tree: Any, stored: list[Any], notes: list[Any], made: list[Any]) -> Any:
    if not isinstance(tree, list):
        return tree
    kind, contents = tree
    if kind == "stored":
        return stored[contents]
    if kind == "complex":
        return complex(*contents)
    if kind == "bytes":
        return base64.b64decode(contents)
    if kind == "text":
        return base64.b64decode(contents).decode(errors="surrogatepass")
    value: Any
    if kind in ("array", "scalar"):
        value = unpack(base64.b64decode(contents))
    else:
        items = [_decoded(item, stored, notes, made) for item in contents]
        value = {"list": list, "tuple": tuple, "dict": dict}[kind](items)
    if notes and kind in MUTABLE:
        note = notes[len(made)]
        made.append(value := made[note] if isinstance(note, int) else laid_out(value, note))
    return value[()] if kind == "scalar" else value
