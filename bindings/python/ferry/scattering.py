"""Gathers and scatters, whose elements lie on any ranks."""

from __future__ import annotations

import math
from typing import Any, Callable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _c
from ._c import lib
from .indices import integers
from .remote import call_and_last_argument, operand
from .request import run, run_get
from .values import terms_and_scale


class Elements:
    """For each of `positions`, the element that lies so many elements into the part of the rank beside it. With the
    shape of a `row`, each is where one begins."""

    def __init__(self, segment: _c.Handle, dtype: np.dtype[Any], ranks: ArrayLike, positions: ArrayLike,
                 row: tuple[int, ...] = ()) -> None:
        most = np.iinfo(np.intp).max // max(dtype.itemsize, 1)
        ranks, positions = np.broadcast_arrays(_up_to(np.iinfo(np.intc).max, ranks, "rank"),
                                               _up_to(most, positions, "position"))
        self.shape, self._dtype, self._bytes = ranks.shape + row, dtype, dtype.itemsize * math.prod(row)
        self._ranks = np.ascontiguousarray(ranks, np.intc)
        self._offsets = np.ascontiguousarray(positions, np.intp) * dtype.itemsize
        self._addresses = _c.Addresses(segment, self._ranks.ctypes.data, self._offsets.ctypes.data, ranks.size)

    def get(self, *, wait: bool = True) -> Any:
        out = np.empty(self.shape, self._dtype)
        arguments = lib.ferry_gather, out.ctypes.data, self._addresses, self._bytes
        return run_get(_blocking, arguments, out, wait=wait)

    def put(self, values: ArrayLike, *, wait: bool = True) -> Any:
        return self._write(lib.ferry_scatter, values, self._bytes, wait=wait)

    def accumulate(self, values: ArrayLike, scale: complex | None, reduction: str, *, wait: bool = True) -> Any:
        values, scale = terms_and_scale(values, scale, reduction, self._dtype)
        call, last = call_and_last_argument(lib.ferry_scatter_accumulate, lib.ferry_scatter_combine, self._dtype, scale,
                                            reduction)
        kind = _c.type_of(self._dtype)
        if self._bytes == self._dtype.itemsize:
            return self._write(call, values, kind, last, wait=wait)
        reduction_and_scale = (0, last) if reduction == "sum" else (last, None)
        return self._write(lib.ferry_scatter_rows, values, self._bytes, kind, *reduction_and_scale, wait=wait)

    def _write(self, call: Callable[..., int], values: ArrayLike, *rest: Any, wait: bool) -> Any:
        data = operand(values, self._dtype, self.shape)
        return run(_blocking, (call, self._addresses, data.ctypes.data, *rest), data, returns=False, wait=wait)


class Scattering:
    """The part of Segment that reaches many ranks in one call. `ranks` and `positions` are broadcast together, and
    values to their shape. A position counts the elements of that rank's array in C order."""

    _handle: _c.Handle
    dtype: np.dtype[Any]

    def gather(self, ranks: ArrayLike, positions: ArrayLike) -> Any:
        """A copy of those elements."""
        return Elements(self._handle, self.dtype, ranks, positions).get()

    def scatter(self, ranks: ArrayLike, positions: ArrayLike, values: ArrayLike) -> None:
        """Stores the values. Of those for one element, the last stays."""
        Elements(self._handle, self.dtype, ranks, positions).put(values)

    def scatter_accumulate(self, ranks: ArrayLike, positions: ArrayLike, values: ArrayLike,
                           scale: complex | None = None, reduction: str = "sum") -> None:
        """As RemoteArray.accumulate(). Of the values for one element, all count."""
        Elements(self._handle, self.dtype, ranks, positions).accumulate(values, scale, reduction)


def _blocking(call: Callable[..., int], *arguments: Any) -> int:
    """The last argument is a request, which these calls do not take."""
    return call(*arguments[:-1])


def _up_to(most: int, values: ArrayLike, name: str) -> NDArray[Any]:
    """Any other would wrap round on its way to the library, which checks the rest."""
    numbers = integers(values)
    for extreme in (int(numbers.min()), int(numbers.max())) if numbers.size else ():
        if not 0 <= extreme <= most:
            raise IndexError(f"there is no {name} {extreme}")
    return numbers
