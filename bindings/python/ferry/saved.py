"""Arrays that lie in a save. Reading them needs no job."""

from __future__ import annotations

import ctypes
import math
import os
import weakref
from typing import Any, Sequence

import numpy as np
from numpy.typing import DTypeLike

from . import _c
from ._c import lib
from .errors import check
from .remote import strides_of
from .segment import ALONE, OPTIONAL, Segment
from .selection import Selection
from .swallowed import never_swallowed
from .tiling import Tiling
from .values import FixedAttributes, NoValue

OF_A_GROUP = "of a group"  # At an entry point, in place of the ranks that were away. The library knows those.
MOST_AT_ONCE = 4 << 20  # Bytes, the gaps between the elements included.
LONG_GAP = 256 << 10  # One that is quicker to skip than to read.


class OpenSave:
    """A ferry_saved, which is closed with the last array that reads from it."""

    def __init__(self, pointer: Any) -> None:
        weakref.finalize(self, lib.ferry_saved_close, pointer).atexit = False
        self.pointer, self.ranks = pointer, pointer.contents.ranks
        state = (ctypes.c_char * pointer.contents.state_bytes).from_address(pointer.contents.state or 0)
        self.state = memoryview(state)  # Valid while this is. ctypes.string_at cannot take 2 GiB.

    @staticmethod
    def open(path: str | os.PathLike, optional: bool, alone: bool) -> OpenSave | None:
        pointer = ctypes.POINTER(_c.Saved)()
        status = lib.ferry_saved_open(_c.path(path), optional * OPTIONAL | alone * ALONE, pointer)
        return check(status, OpenSave(pointer) if pointer else None)


class SavedArray(NoValue):
    """`a[index]` reads those elements from the disk, and checks them. It takes NumPy's basic indices. Once a later save
    has replaced this one, it raises DiskError."""

    _advice = "read it first, with a[...] or np.asarray(a)"
    __iter__ = NoValue._refuse
    size: int
    dtype: np.dtype

    def __init__(self, saved: OpenSave, index: int, dtype: np.dtype, tiling: Tiling, owners: Sequence[int],
                 start: int = 0) -> None:
        self._saved, self._index, self._tiling, self._owners = saved, index, tiling, owners
        self._start = start  # Of the tiles in each part.
        vars(self).update(dtype=dtype, shape=tiling.shape, ndim=len(tiling.shape), size=math.prod(tiling.shape))

    def __repr__(self) -> str:
        return f"<ferry.SavedArray of {self.dtype} {self.shape}>"

    def __getitem__(self, index: Any) -> Any:
        selection = Selection(index, self.shape)
        block = np.zeros(selection.block_shape, self.dtype)
        itemsize = self.dtype.itemsize
        for holder, offset, strides, in_block in self._tiling.pieces(selection.ranges):
            if holder >= 0:
                self._read(self._owners[holder], self._start + offset * itemsize,
                           [stride * itemsize for stride in strides], block[(*in_block, ...)])
            else:
                block[(*in_block, ...)] = self._tiling.absent_value(self.dtype)
        return selection.result_of(block)

    @never_swallowed
    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> np.ndarray:  # type: ignore
        if copy is False:
            raise ValueError("a saved array cannot be read without a copy")
        return np.asarray(self[...], dtype)

    def _read(self, rank: int, offset: int, strides: list[int], into: np.ndarray) -> None:
        """Reads from the first element to the last in one go, or else in two halves."""
        span = into.itemsize + sum((length - 1) * stride for length, stride in zip(into.shape, strides))
        axis = next((axis for axis, length in enumerate(into.shape) if length > 1), None)
        if axis is not None and (span > MOST_AT_ONCE or (span - into.nbytes) // (into.shape[axis] - 1) > LONG_GAP):
            half = into.shape[axis] // 2
            for start, part in zip((0, half), np.split(into, [half], axis)):
                self._read(rank, offset + start * strides[axis], strides, part)
            return
        raw = np.empty(span, np.uint8)
        check(lib.ferry_saved_read(self._saved.pointer, self._index, rank, offset, raw.ctypes.data, span))
        into[...] = np.ndarray(into.shape, into.dtype, raw, strides=strides)

    def _options(self) -> dict:
        options = _c.AllocOptions(ctypes.sizeof(_c.AllocOptions))
        check(lib.ferry_saved_options(self._saved.pointer, self._index, options))
        return {"mirrored": not options.unmirrored, "sums": _c.SUMS[options.sums], "quantum": options.quantum}


class SavedSegment(FixedAttributes):
    """segment[r] is the SavedArray of rank r of the job that saved it, and len(segment) is that job's size."""

    def __init__(self, saved: OpenSave, index: int, dtype: np.dtype, shape: tuple[int, ...],
                 away: list[int] | str | None = None) -> None:
        vars(self).update(_saved=saved, _index=index, dtype=dtype, _shape=shape, _away=away)

    def __len__(self) -> int:
        return self._saved.ranks

    def __getitem__(self, rank: int) -> SavedArray:
        rank, nbytes, shape = range(len(self))[rank], ctypes.c_size_t(), self._shape
        check(lib.ferry_saved_size(self._saved.pointer, self._index, rank, nbytes))
        if shape and all(shape[1:]):
            shape = (nbytes.value // strides_of(shape, self.dtype)[0], *shape[1:])
        one_tile = Tiling(shape, tuple(max(length, 1) for length in shape), 1)
        return SavedArray(self._saved, self._index, self.dtype, one_tile, [rank])

    def _restore(self) -> Segment:
        segment = Segment(self._shape, self.dtype, self._away)
        check(lib.ferry_saved_restore(self._saved.pointer, self._index, segment._handle), segment)
        if self._away == OF_A_GROUP:
            segment._is_of_a_group = True
            segment._away = [rank for rank in range(len(self)) if lib.ferry_lacks_part(segment._handle, rank)]
        return segment
