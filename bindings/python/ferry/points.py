"""The elements of a global array that an index with arrays in it selects."""

from __future__ import annotations

import bisect
import itertools
import math
from typing import Any, Sequence

import numpy as np
from numpy.typing import NDArray

from . import survival
from .indices import as_rows, coordinates
from .scattering import Elements
from .tiling import Tiling

WORTH_A_GATHER = 2048  # So many single elements take as long as one more call.


def gathered(array: Any, index: Any) -> NDArray[Any]:
    """array[index]."""
    parts = [series.get() for series in _in_series(array, index, may_split=True)]
    return np.concatenate(parts, -1, dtype=array.dtype) if len(parts) > 1 else parts[0]


def _in_series(array: Any, index: Any, *, may_split: bool) -> list[Points]:
    """What a row has in one tile travels whole, with one call for each series of equally wide tiles."""
    items, columns = as_rows(index, array.shape)
    if columns is None:
        return [Points(array, coordinates(items, array.shape))]
    rows = [along[..., None] for along in coordinates(items, array.shape[:-1])]
    starts = array._tiling.starts[-1]
    inner = starts[bisect.bisect_right(starts, columns.start):bisect.bisect_left(starts, columns.stop)]
    cuts = np.unique([columns.start, *inner, columns.stop])  # A tile may have no width.
    widths = np.diff(cuts)
    firsts = np.flatnonzero(np.diff(widths, prepend=0, append=0))  # Of each series, and then the end.
    more_calls = len(firsts) - 2
    if not columns or more_calls and (not may_split or rows[0].size * len(columns) < WORTH_A_GATHER * more_calls):
        return [Points(array, np.broadcast_arrays(*rows, np.arange(columns.start, columns.stop)))]
    return [Points(array, np.broadcast_arrays(*rows, cuts[first:end]), (int(widths[first]),))
            for first, end in itertools.pairwise(firsts)]


class Points:
    """Each method is one gather or scatter, which waits out a silent node. With the shape of a `row`, each point is
    where one begins, and none leaves its tile. Those along the points' last axis make one row of the values."""

    def __init__(self, array: Any, along_axes: Sequence[NDArray[np.intp]], row: tuple[int, ...] = ()) -> None:
        self._array, self._coordinates = array, along_axes
        holders, positions = _locate(array._tiling, self._coordinates)
        points = np.shape(holders)
        self._shape, self._joined = points + row, (*points[:-1], points[-1] * row[0]) if row else points
        self._present: Any = ... if array._tiling.present is None else holders >= 0
        ranks = np.array(array._owners, np.intc)[holders[self._present]]
        self._elements = Elements(array._segment._handle, array.dtype, ranks, positions[self._present], row)

    @staticmethod
    def at(array: Any, index: Any) -> Points:
        """For a write, which is one call, so that it is accepted whole or not at all."""
        return _in_series(array, index, may_split=False)[0]

    def get(self) -> NDArray[Any]:
        found: NDArray[Any] = self._patiently(self._elements.get)
        if self._present is not ...:
            found, some = np.full(self._shape, self._array._tiling.absent_value(self._array.dtype)), found
            found[self._present] = some
        return found if self._shape == self._joined else found.reshape(self._joined)

    def put(self, values: NDArray[Any]) -> None:
        self._patiently(self._elements.put, self._in_present_tiles(values))

    def accumulate(self, values: NDArray[Any], scale: complex | None, reduction: str) -> None:
        self._patiently(self._elements.accumulate, self._in_present_tiles(values), scale, reduction)

    def _in_present_tiles(self, values: NDArray[Any]) -> Any:
        while values.ndim > len(self._joined) and len(values) == 1:
            values = values[0, ...]
        values = np.broadcast_to(values, self._joined).reshape(self._shape)
        if self._present is not ...:
            lost = values != np.zeros((), values.dtype)
            lost[self._present] = False
            if lost.any():
                first, axes = np.argwhere(lost)[0], self._present.ndim
                point = [int(along[tuple(first[:axes])]) for along in self._coordinates]
                raise self._array._no_room([*point[:-1], point[-1] + int(first[axes:].sum())])
        return values[self._present]

    @staticmethod
    def _patiently(*call: Any) -> Any:
        return survival.finished(survival.started(*call))


def _locate(tiling: Tiling, points: Sequence[Any]) -> tuple[Any, Any]:
    """Tiling.locate(), on arrays."""
    number = offset = np.zeros((), np.intp)
    for index, edge, bounds, count, length in zip(points, tiling.tile, tiling.bounds, tiling.grid, tiling.shape):
        if isinstance(edge, tuple):
            position = np.searchsorted(bounds, index, "right") - 1
            start = bounds[position]
            room = bounds[position + 1] - start
        else:
            position = index // edge
            start = position * edge
            room = edge if tiling.padded else np.minimum(edge, length - start)
        number, offset = number * count + position, offset * room + (index - start)
    if not tiling.padded:
        return tiling._table[0][number], tiling._table[1][number] + offset
    earlier = number // tiling.holders
    return number - earlier * tiling.holders, earlier * math.prod(tiling.tile) + offset
