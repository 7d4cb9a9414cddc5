"""Reading and writing another rank's memory."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import math
from typing import Any, ContextManager, Iterator

import numpy as np
from numpy.typing import ArrayLike

from . import _c, blocks, own_work, statements, windows
from ._c import lib
from .attempts import Attempts
from .errors import OK, RANKS_FAILED, TIMEOUT, UNREACHABLE, check
from .indices import REDUCTIONS, coordinates
from .patience import persist_in_a_pool
from .request import run, run_get
from .signals import Signals
from .values import RemoteValues, converted, terms_and_scale, unmasked


class RemoteArray(RemoteValues, Signals):
    """A view of one rank's part of a segment. Indexing with integers and slices gives a view, and moves no data.
    Comparing it, converting it or computing with it gets the data each time.

    Writes return when `values` is free again, and are complete after a flush, a fence or a collective. With
    wait=False any transfer or atomic returns a Request at once; leave its arrays alone until that is done.
    """

    def __init__(self, address, dtype, shape, strides):
        vars(self).update(_address=address, dtype=dtype, shape=shape, strides=strides)

    rank = property(lambda self: self._address.rank)
    ndim = property(lambda self: len(self.shape))
    size = property(lambda self: math.prod(self.shape))

    def __repr__(self):
        return f"<ferry.RemoteArray of {self.dtype} {self.shape} on rank {self.rank}>"

    def __getitem__(self, index: Any) -> RemoteArray:
        index = list(index) if isinstance(index, tuple) else [index]
        dots = next((axis for axis, item in enumerate(index) if item is ...), len(index))
        del index[dots:dots + 1]
        if len(index) > self.ndim:
            raise IndexError(f"too many indices for the shape {self.shape}")
        index[dots:dots] = [slice(None)] * (self.ndim - len(index))

        offset, shape, strides = self._address.offset, [], []
        for item, length, stride in zip(index, self.shape, self.strides):
            if isinstance(item, (bool, np.bool_)):
                raise TypeError("a remote array cannot be indexed with a mask")
            chosen = range(length)[item]
            if isinstance(chosen, int):
                offset += chosen * stride
            elif chosen.step < 0:
                raise ValueError("a remote slice cannot run backwards: reverse the local array instead")
            else:
                offset += chosen.start * stride if chosen else 0
                shape.append(len(chosen))
                strides.append(chosen.step * stride)
        address = _c.Address(self._address.segment, self.rank, offset)
        return type(self)(address, self.dtype, tuple(shape), tuple(strides))

    def __setitem__(self, index: Any, values: ArrayLike) -> None:
        if isinstance(values, RemoteArray) and not values.shape:
            # In `a[0], a[1] = a[1], a[0]` the second element would be read after the first store.
            raise TypeError("a remote element is a view, and not the value that it had: assign its get()")
        if isinstance(values, RemoteArray) and isinstance(index, int) and self._may_have_row(values):
            statements.refuse_compiled_swap()
        self[index].put(values)

    def _may_have_row(self, view: RemoteArray) -> bool:
        return (view._address.segment.id, view.rank, view.shape) == (self._address.segment.id, self.rank, self.shape[1:])

    # ---- Transfers ----

    def get(self, out: np.ndarray | None = None, *, wait: bool = True) -> Any:
        """Returns a copy, in `out` if that is given. If the call raises, nothing more will arrive there."""
        if out is None:
            out = np.empty(self.shape, self.dtype)
        elif (out.shape, out.dtype) != (self.shape, self.dtype) or not (out.flags.c_contiguous and out.flags.writeable):
            raise ValueError(f"out must be a writeable, C-contiguous array of {self.dtype} {self.shape}")
        return self._get_into(out, wait=wait)

    def _get_into(self, out, *, wait):
        """`out` may have gaps, but no axis that runs backwards."""
        arguments = (self._pointer(out), self._address, self._patch(out.strides))
        return run_get(lib.ferry_get_strided, arguments, out, wait=wait)

    def put(self, values: ArrayLike, *, wait: bool = True) -> Any:
        """Stores `values`, which are broadcast to this view's shape."""
        data = self._operand(values, self.shape)
        arguments = (self._address, self._pointer(data), self._patch())
        return run(lib.ferry_put_strided, arguments, data, returns=False, wait=wait)

    def fill(self, value: ArrayLike, *, wait: bool = True) -> Any:
        """Sets every element to `value`. Only that one value travels, if the view is contiguous and its elements have
        4, 8 or 16 bytes, or if the same bytes can be described by such elements, as zeros usually can."""
        element = self._operand(value, ())
        nbytes = self.size * self.dtype.itemsize
        word = _repeated_word(element.tobytes(), nbytes)
        if word is None or self._patch().dimensions > 1:
            return self.put(element.reshape(()), wait=wait)
        arguments = (self._address, nbytes, _c.type_of(word.dtype), word.ctypes.data)
        return run(lib.ferry_fill, arguments, word, returns=False, wait=wait)

    def accumulate(self, values: ArrayLike, scale: complex | None = None, reduction: str = "sum", *,
                   wait: bool = True) -> Any:
        """Adds scale * values, exactly once, and atomically for each element. With the reduction "min" or "max", it
        leaves the least or the greatest of each element and its value instead."""
        values, scale = terms_and_scale(values, scale, reduction, self.dtype)
        data = self._operand(values, self.shape)
        call, last = call_and_last_argument(lib.ferry_accumulate_strided, lib.ferry_combine_strided, self.dtype, scale,
                                            reduction)
        arguments = (self._address, self._pointer(data), self._patch(), _c.type_of(self.dtype), last)
        return run(call, arguments, data, returns=False, wait=wait)

    # ---- Scattered elements: `indices` is an integer array for each axis, which may repeat, or one mask ----

    def get_at(self, indices: Any, *, wait: bool = True) -> Any:
        offsets = self._offsets(indices)
        out = np.empty(offsets.shape, self.dtype)
        return run_get(lib.ferry_get_vector, self._pieces(offsets, out), out, wait=wait)

    def put_at(self, indices: Any, values: ArrayLike, *, wait: bool = True) -> Any:
        offsets = self._offsets(indices)
        data = self._operand(values, offsets.shape)
        return run(lib.ferry_put_vector, self._pieces(offsets, data), data, returns=False, wait=wait)

    def accumulate_at(self, indices: Any, values: ArrayLike, scale: complex | None = None, reduction: str = "sum", *,
                      wait: bool = True) -> Any:
        offsets = self._offsets(indices)
        values, scale = terms_and_scale(values, scale, reduction, self.dtype)
        data = self._operand(values, offsets.shape)
        call, last = call_and_last_argument(lib.ferry_accumulate_vector, lib.ferry_combine_vector, self.dtype, scale,
                                            reduction)
        return run(call, (*self._pieces(offsets, data), _c.type_of(self.dtype), last), data, returns=False, wait=wait)

    def _ufunc_at(self, ufunc, index, values):
        self.accumulate_at(coordinates(index, self.shape), values, reduction=REDUCTIONS[ufunc])

    # ---- Atomics, on a view of one int32 or int64. Each returns the old value. ----

    def fetch_add(self, add: int = 1, *, wait: bool = True) -> Any:
        return self._atomic(lib.ferry_fetch_add, [add], wait)

    def swap(self, value: int, *, wait: bool = True) -> Any:
        return self._atomic(lib.ferry_swap, [value], wait)

    def compare_swap(self, expected: int, value: int, *, wait: bool = True) -> Any:
        return self._atomic(lib.ferry_compare_swap, [expected, value], wait)

    # ---- Mutexes, on a view of one 8-byte element that starts as zero ----

    def lock(self) -> None:
        """Raises RanksFailed, with the mutex held, if it was taken over from a failed rank, and Unreachable, with
        nothing taken, if one holder keeps it or its node is silent for FERRY_TIMEOUT. locked() waits through that,
        and so does this while a pool is open."""
        locking = Attempts(lib.ferry_lock, self._word(8))
        try:
            status = locking.repeat_while(None, *[UNREACHABLE] * bool(_c.open_pools))
        except BaseException:
            check(_give_back(locking, Attempts(lib.ferry_unlock, self._address)))
            raise
        check(status)

    def unlock(self) -> None:
        """Begins with a fence."""
        check(persist_in_a_pool(lib.ferry_unlock, self._word(8)))

    @contextlib.contextmanager
    def locked(self) -> Iterator[bool]:
        """Holds the mutex for a `with` block, and yields whether it was taken over from a failed rank.
        It raises GaveUp if it has waited for FERRY_GIVE_UP."""
        locking = Attempts(lib.ferry_lock, self._word(8))
        unlocking = Attempts(lib.ferry_unlock, self._address)
        try:
            try:
                taken_over = locking.repeat_while(None, UNREACHABLE) == RANKS_FAILED
                if not taken_over:
                    check(locking.status)
                yield taken_over
            finally:
                _give_back(locking, unlocking)
        finally:
            check(_give_back(locking, unlocking))  # One interruption cannot cut both short.

    # ---- Direct access ----

    def access(self, write: bool = False, *, snapshot: bool = False) -> ContextManager[np.ndarray]:
        """Yields a copy of this contiguous view, which is put back at the end of the block if it may `write`. The
        block owns those elements: if another rank has changed them meanwhile, its end raises Conflict. A `snapshot` is
        only a get, so others may write. After the block the array is read-only."""
        if self._patch().dimensions > 1:
            raise ValueError("direct access needs a contiguous view")
        if write:
            own_work.note_write()
        if snapshot:
            return blocks.snapshot(lambda: np.asarray(self.get()), write)
        return blocks.block(self._address, self.shape, self.dtype, write, patient=bool(_c.open_pools))

    def in_place(self) -> np.ndarray:
        """An array over an unmirrored segment on this node. Once the segment is freed it is a read-only copy, with the
        values that it had when free() was called."""
        if self.size == 0:
            return np.empty(self.shape, self.dtype)
        own_work.note_sign()
        pointer = ctypes.c_void_p()
        check(lib.ferry_pointer(self._address, pointer))
        return windows.array_in_place(self._address, pointer.value, self.shape, self.dtype, self.strides)

    # ---- Translation ----

    def _patch(self, local_strides=None):
        """This view against a local array, C-contiguous unless it has strides, in as few dimensions as possible."""
        if self.size == 0:
            return _c.Shape(1)
        counts, local, remote = [self.dtype.itemsize], [1], [1]
        axes = zip(self.shape, local_strides or strides_of(self.shape, self.dtype), self.strides)
        for length, here, there in reversed(list(axes)):
            if length == 1 or (here, there) == (counts[-1] * local[-1], counts[-1] * remote[-1]):
                counts[-1] *= length
            else:
                local.append(here)
                remote.append(there)
                counts.append(length)
        if len(counts) > _c.DIMENSIONS:
            raise ValueError(f"a transfer can have at most {_c.DIMENSIONS - 1} strides")
        return _c.Shape(len(counts), tuple(counts), tuple(local), tuple(remote))

    def _pointer(self, local):
        return windows.pointer_for(self._address, local)

    def _operand(self, values, shape):
        return operand(values, self.dtype, shape)

    def _offsets(self, indices):
        indices = tuple(map(np.asarray, indices if isinstance(indices, tuple) else (indices,)))
        if any(index.dtype == bool for index in indices):
            if [index.shape for index in indices] != [self.shape] or not self.shape:
                raise IndexError(f"a mask must be the only index, and have the shape {self.shape}")
            indices = indices[0].nonzero()
        positions = np.ravel_multi_index([index if index.size else index.astype(int) for index in indices], self.shape)
        if self.strides == strides_of(self.shape, self.dtype):
            return np.asarray(positions * self.dtype.itemsize)
        return np.asarray(sum(map(np.multiply, np.unravel_index(positions, self.shape), self.strides)))

    def _pieces(self, offsets, local):
        pieces = np.empty((offsets.size, 3), np.uintp)  # Each row is a ferry_piece.
        pieces[:, 0] = self._pointer(local) + np.arange(offsets.size) * self.dtype.itemsize
        pieces[:, 1] = offsets.ravel()
        pieces[:, 2] = self.dtype.itemsize
        return self._address, pieces.ctypes, len(pieces)

    def _word(self, itemsize):
        if self.size != 1 or self.dtype.itemsize != itemsize:
            raise ValueError(f"expected a view of one element of {itemsize} bytes, and not {self}")
        own_work.note_write()  # Whoever comes first to a mutex or a counter may take a part of its own.
        return self._address

    def _atomic(self, call, operands, wait):
        old = np.zeros((), np.int64)
        word = ctypes.c_int32 if self.dtype == np.int32 else ctypes.c_int64
        operands = [_c.integer(operand, word) for operand in operands]
        arguments = (self._word(self.dtype.itemsize), _c.type_of(self.dtype), *operands, old.ctypes.data)
        return run(call, arguments, old, returns=True, wait=wait)


def operand(values: ArrayLike, dtype: np.dtype, shape: tuple[int, ...]) -> np.ndarray:
    return np.ascontiguousarray(np.broadcast_to(converted(values, dtype), shape))


def call_and_last_argument(accumulate: Any, combine: Any, dtype: np.dtype, scale: complex | None,
                           reduction: str) -> tuple[Any, Any]:
    """Of two calls that differ in that: the first takes a scale, and the second a reduction."""
    if reduction == "sum":
        return accumulate, None if scale is None else operand(unmasked(scale), dtype, ()).ctypes
    which = _c.choice(reduction, tuple(REDUCTIONS.values()))
    if scale is not None:
        raise ValueError("a minimum or a maximum takes no scale")
    return combine, which


def _give_back(locking, unlocking):
    return unlocking.insist_while(None, UNREACHABLE, TIMEOUT) if locking.is_done else OK


@functools.cache
def one_row(nbytes: int) -> _c.Shape:
    return _c.Shape(1, (nbytes,))


def strides_of(shape, dtype):
    return tuple(math.prod(shape[axis + 1:]) * dtype.itemsize for axis in range(len(shape)))


def _repeated_word(element: bytes, nbytes: int) -> np.ndarray | None:
    """One value of a type that ferry_fill takes, which gives the same nbytes as `element` when both are repeated."""
    for dtype in map(np.dtype, ("int32", "int64", "complex128")):
        word = (element * dtype.itemsize)[:dtype.itemsize]
        if word and nbytes % len(word) == 0 and word * len(element) == element * len(word):
            return np.frombuffer(word, dtype)
    return None
