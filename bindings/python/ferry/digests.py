"""Numbers that stand for the arguments of a call. Equal arguments give the same number, however they print."""

from __future__ import annotations

import hashlib
import zlib
from typing import Any

import numpy as np

from .packing import used_bytes

_PLAIN = {type(None), bool, int, float, complex, str, bytes}


def digest(description: Any) -> int:
    """Of 62 bits, so that it and its negative fit an int64."""
    return int.from_bytes(hashlib.blake2b(repr(_plain(description)).encode(), digest_size=8).digest(), "little") >> 2


class Summary(int):
    """The digest of some named items, in whose place it stands in a description."""
    items: dict[str, Any]

    @classmethod
    def of(cls, **items: Any) -> Summary:
        summary = cls(digest(tuple(items.values())))
        summary.items = items
        return summary


def in_words(item: Any, name: str = "") -> list[str]:
    """The items of a description, for a person who looks for the one that differs."""
    if isinstance(item, (Summary, dict)):
        named = item.items if isinstance(item, Summary) else item
        return [words for key in named for words in in_words(named[key], f"{key} = ")]
    if isinstance(item, (tuple, list)) and not name:
        return [words for each in item for words in in_words(each)]
    if isinstance(item, np.ndarray) and item.ndim:
        return [f"{name}a local array of {item.dtype} {item.shape} with the checksum {_checksum(item)}"]
    if isinstance(item, (np.ndarray, np.dtype)):
        return [f"{name}{item}"]
    return [name + (item if isinstance(item, str) else repr(_plain(item)))]


def _plain(item: Any) -> Any:
    """Lists of Python's own values, each of which prints in one way."""
    if type(item) in _PLAIN:
        return item
    if type(item) is Summary:
        return int(item)
    if isinstance(item, (tuple, list)):
        return [each if type(each) in _PLAIN else _plain(each) for each in item]
    if isinstance(item, dict):
        return _plain(sorted(item.items()))
    if isinstance(item, np.dtype):
        fields = [(name, item.fields[name]) for name in item.names or () if item.fields]
        return _plain((item.str, item.subdtype, fields))
    if isinstance(item, np.generic) and item.dtype.kind in "biufcSU" and item.dtype.char not in "gG":
        return item.item()
    if isinstance(item, (np.ndarray, np.generic)):
        return _plain((item.dtype, item.shape, _checksum(item)))
    for kind in int, float, complex:  # A subclass, such as an IntEnum.
        if isinstance(item, kind):
            return kind(item)
    return item


def _checksum(values: Any) -> int | None:
    """Records and long doubles have padding, which may differ."""
    if values.dtype.kind == "V" and (values.dtype.hasobject or not values.itemsize):
        return None
    stored, used = np.ascontiguousarray(values).reshape(-1).view(np.uint8), used_bytes(values.dtype)
    if used.all():
        return zlib.crc32(stored.data)
    elements, step, checksum = stored.reshape(-1, values.itemsize), 1 + 2**16 // values.itemsize, 0
    for start in range(0, len(elements), step):  # A copy of the whole might not fit, on this rank alone.
        checksum = zlib.crc32(elements[start:start + step] * used, checksum)
    return checksum
