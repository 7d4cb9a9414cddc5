"""A NumPy array as bytes, which are the same wherever its values are, and from which it comes back as it was."""

from __future__ import annotations

import contextlib
import inspect
import io
import math

import numpy as np

# Newer NumPy writes a record of any number of fields, but by default reads back only one of a few hundred.
ANY_HEADER = {"max_header_size": 2**32} if "max_header_size" in inspect.signature(np.load).parameters else {}


def pack(array: np.ndarray | np.generic) -> bytes:
    values = np.array(array, order="C")
    if _has_metadata(values.dtype) and not values.dtype.hasobject:
        values = values.view(_without_metadata(values.dtype))
    if values.dtype.names is not None and not _comes_back(values.dtype):
        raise TypeError(f"the type {values.dtype} would not come back as it is; use a view of plain records")
    if not (used := used_bytes(values.dtype)).all():  # The others hold whatever was in this rank's heap.
        values.reshape(-1).view(np.uint8).reshape(-1, values.itemsize)[:, ~used] = 0
    return _written(values)


def unpack(packed: bytes) -> np.ndarray:
    return np.load(io.BytesIO(packed), allow_pickle=False, **ANY_HEADER)


def _written(values: np.ndarray) -> bytes:
    np.save(file := io.BytesIO(), values, allow_pickle=False)
    return file.getvalue()


def _has_metadata(dtype: np.dtype) -> bool:
    """h5py marks its text and its enumerations so. NumPy's files have no place for that."""
    return bool(dtype.base.metadata) or any(_has_metadata(field[0]) for field in (dtype.base.fields or {}).values())


def _without_metadata(dtype: np.dtype) -> np.dtype:
    if dtype.subdtype:
        return np.dtype((_without_metadata(dtype.base), dtype.shape))
    if dtype.names is None or dtype.fields is None:
        return np.dtype(dtype.str)
    fields = [dtype.fields[name] for name in dtype.names]
    return np.dtype({"names": dtype.names, "formats": [_without_metadata(field[0]) for field in fields],
                     "offsets": [field[1] for field in fields], "itemsize": dtype.itemsize,
                     "titles": [(*field, None)[2] for field in fields]})


def _comes_back(dtype: np.dtype) -> bool:
    """NumPy writes some records that it reads back as others, or not at all."""
    packed = _written(np.empty(0, dtype))
    with contextlib.suppress(TypeError, ValueError):
        return unpack(packed).dtype == dtype
    return False


def used_bytes(dtype: np.dtype) -> np.ndarray:
    """Records may have gaps, and the long double of x86 has only ten bytes."""
    if dtype.subdtype:
        return np.tile(used_bytes(dtype.base), math.prod(dtype.shape))
    if dtype.char in "gG" and np.finfo(np.longdouble).nmant == 63:
        part = np.arange(np.dtype(np.longdouble).itemsize) < 10
        return np.resize(part if dtype.isnative else part[::-1], dtype.itemsize)
    used = np.full(dtype.itemsize, dtype.fields is None)
    for field, offset, *_ in (dtype.fields or {}).values():
        used[offset:offset + field.itemsize] |= used_bytes(field)
    return used
