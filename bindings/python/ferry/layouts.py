"""How a NumPy array lies in memory. NumPy and the BLAS add in that order, so it decides the bits of results."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

# For each axis of several elements, the fastest first: its number, the sign of its stride, and whether it has a gap.
Layout = list[tuple[int, int, bool]]


def layout_of(array: NDArray[Any]) -> Layout:
    """Empty for C order."""
    if array.flags.c_contiguous:
        return []
    layout, dense = [], array.itemsize
    for axis in sorted(range(array.ndim), key=lambda axis: (abs(array.strides[axis]), -axis)):
        length, stride = array.shape[axis], array.strides[axis]
        if length > 1:
            layout.append((axis, int(np.sign(stride)), abs(stride) not in (0, dense)))
            dense = abs(stride) * length or dense
    return layout


def laid_out(values: NDArray[Any], layout: Layout) -> NDArray[Any]:
    """The values in that layout. Each gap has the room of one element."""
    if not layout:
        return values
    strides, start, room = list(values.strides), 0, values.itemsize
    for axis, sign, has_gap in layout:
        step = room + has_gap * values.itemsize
        strides[axis] = sign * step
        start += (sign < 0) * step * (values.shape[axis] - 1)
        room = step * values.shape[axis] if sign else room
    array: NDArray[Any] = np.ndarray(values.shape, values.dtype, np.zeros(room, np.uint8).data, start, strides)
    array[...] = values
    array.flags.writeable = all(sign for _, sign, _ in layout)  # As np.broadcast_to() leaves it.
    return array
