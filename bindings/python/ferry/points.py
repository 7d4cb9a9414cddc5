"""The elements of a global array that an index with arrays in it selects."""

from __future__ import annotations

import math
from typing import Any, Sequence

import numpy as np
from numpy.typing import NDArray

from . import survival
from .indices import coordinates
from .scattering import Elements
from .tiling import Tiling


class Points:
    """Each method is one gather or scatter, which waits out a silent node."""

    def __init__(self, array: Any, index: Any) -> None:
        self._array, self._coordinates = array, coordinates(index, array.shape)
        holders, positions = _locate(array._tiling, self._coordinates)
        self._shape = np.shape(holders)
        self._present: Any = ... if array._tiling.present is None else holders >= 0
        ranks = np.array(array._owners, np.intc)[holders[self._present]]
        self._elements = Elements(array._segment._handle, array.dtype, ranks, positions[self._present])

    def get(self) -> NDArray[Any]:
        result = np.zeros(self._shape, self._array.dtype)
        result[self._present] = self._patiently(self._elements.get)
        return result

    def put(self, values: NDArray[Any]) -> None:
        self._patiently(self._elements.put, self._in_present_tiles(values))

    def accumulate(self, values: NDArray[Any], scale: complex | None, reduction: str) -> None:
        self._patiently(self._elements.accumulate, self._in_present_tiles(values), scale, reduction)

    def _in_present_tiles(self, values: NDArray[Any]) -> Any:
        while values.ndim > len(self._shape) and len(values) == 1:
            values = values[0, ...]
        values = np.broadcast_to(values, self._shape)
        if self._present is not ... and np.any(lost := ~self._present & (values != np.zeros((), values.dtype))):
            raise self._array._no_room([int(along[lost][0]) for along in self._coordinates])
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
