"""What a rank does when its state differs from the one that counts (src/lib/api/common_state.h).

It takes that one if only rounding can have made the difference. Any more may be a mistake that also spoils its work.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import logging
from typing import Any, Iterator

import numpy as np

from . import _c
from ._c import lib
from .state import decode, encode

_ROUNDINGS = 256  # What a long sum may gather.
_offered: list[tuple[Any, bytes]] = []  # The contents and the state of the call that is under way.
_said: set[str] = set()


@contextlib.contextmanager
def offering(contents: Any, state: bytes) -> Iterator[None]:
    """Around a call that is passed that state, which describes those contents."""
    lib.ferry_offer_states(_TAKE)
    _offered[:] = [(contents, state)]
    try:
        yield
    finally:
        _offered.clear()


def _values_in(state: bytes) -> tuple[Any, Any]:
    descriptions, *_, tree = json.loads(state.partition(b"\n")[2].partition(b"\0")[0], parse_constant=float)
    return json.dumps(descriptions), tree


def _differences(holder: Any, key: Any, theirs: Any, path: tuple[Any, ...], stored: list[Any]) -> Iterator[Any]:
    """For each innermost value that differs: its path, what holds it and under which key, and the other one."""
    mine = holder[key]
    if json.dumps(encode(mine, stored)) == json.dumps(encode(theirs, stored)):
        return
    keys = _keys_of(mine)
    if not keys or type(mine) is not type(theirs) or repr(keys) != repr(_keys_of(theirs)):
        yield path, holder, key, theirs
        return
    for own_key, their_key in zip(keys, _keys_of(theirs)):
        yield from _differences(mine, own_key, theirs[their_key], (*path, own_key), stored)


def _keys_of(value: Any) -> list[Any]:
    return list(value if type(value) is dict else range(len(value)) if type(value) in (list, tuple) else ())


def _is_rounding(mine: Any, theirs: Any) -> bool:
    """Half of the digits of each number must agree, unless it is noise about zero. Only a neighbour that has itself
    been rounded differently shows how large that may be: any other may be 1e300, for "none yet"."""
    if not all(isinstance(value, (float, complex, np.inexact, np.ndarray)) for value in (mine, theirs)):
        return False
    a, b = np.asarray(mine), np.asarray(theirs)
    if (a.dtype, a.shape) != (b.dtype, b.shape) or a.dtype.kind not in "fc":
        return False
    eps = float(np.finfo(b.dtype).eps)
    a, b = (np.stack([x.real, x.imag] if x.dtype.kind == "c" else [x]) for x in (a, b))
    with np.errstate(all="ignore"):
        noise = _ROUNDINGS * eps * abs(b)
        largest = noise.max(where=(a != b) & (abs(a - b) < noise), initial=0)
        return bool(np.allclose(a, b, rtol=eps**0.5, atol=min(float(largest), eps**0.5), equal_nan=True))


def _replace(holder: Any, key: Any, theirs: Any) -> None:
    """What cannot be changed stays. It is compared again at the next call, so it never drifts far."""
    if isinstance(mine := holder[key], np.ndarray):
        if mine.flags.writeable:
            mine[...] = theirs
    elif type(holder) is not tuple:
        holder[key] = theirs


def _name_of(path: tuple[Any, ...]) -> str:
    return f"the item {path[0]!r}" + "".join(f"[{key!r}]" for key in path[1:]) if path else "the names of its items"


def _verdict(contents: Any, own: bytes, other: bytes) -> tuple[bool, str]:
    """Whether it has taken the other state, and where they differed."""
    (own_arrays, _), (other_arrays, tree) = _values_in(own), _values_in(other)
    if own_arrays != other_arrays:
        return False, "the shapes, types or tiles of its global arrays or segments"
    stored: list[Any] = []
    encode(contents, stored)
    theirs = decode(tree, stored)
    if b"\t" in own:  # An entry point's has the package's own bookkeeping beside the items.
        if list(contents["watched"]) != list(theirs["watched"]):
            return False, "which global arrays it holds"
        contents, theirs = contents["items"], theirs["items"]
    found = list(_differences([contents], 0, theirs, (), stored))
    for path, holder, key, value in found:
        if not _is_rounding(holder[key], value):
            return False, _name_of(path)
    for _, holder, key, value in found:
        _replace(holder, key, value)
    return bool(found), _name_of(found[0][0] if found else ())


def _take(state: int, nbytes: int, senior: int, item: int, room: int) -> int:
    try:
        has_taken, name = _verdict(*_offered[0], ctypes.string_at(state, nbytes))
    except BaseException as error:  # It cannot travel through C.
        has_taken, name = False, f"an item that could not be compared ({error!r})"
    text = name.encode(errors="replace")[:room - 1] + b"\0"
    ctypes.memmove(item, text, len(text))
    if has_taken and name not in _said:
        _said.add(name)
        logging.getLogger("ferry").warning("ferry: rank %d rounds %s differently, and takes the state of %s",
                                           lib.ferry_rank(), name, f"rank {senior}" if senior >= 0 else "the job")
    return has_taken


_TAKE = _c.TakeState(_take)
