"""What a NumPy basic index selects from an array of a given shape. No data moves here."""

import operator

import numpy as np

_INTEGERS = int, np.int64, np.int32


class Selection:
    """`ranges` has one ascending range for each axis of the array, and `shape` is that of NumPy's result.

    The selected elements, in the order of `ranges`, are called the block. It differs from the result in having every
    axis of the array, no new ones, and none that runs backwards.
    """

    def __init__(self, index, shape):
        self.ranges, result_shape, backwards = [], [], []
        lengths = iter(shape)
        for item in _one_for_each_axis(index, len(shape)):
            if item is None:
                result_shape.append(1)
                continue
            chosen = _chosen(item, next(lengths), axis=len(self.ranges))
            if isinstance(item, slice):
                result_shape.append(len(chosen))
            backwards.append(chosen.step < 0)
            self.ranges.append(chosen[::-1] if chosen.step < 0 else chosen)
        self.shape = tuple(result_shape)
        self._has_ellipsis = any(item is ... for item in (index if isinstance(index, tuple) else [index]))
        self.block_shape = tuple(map(len, self.ranges))
        self._flip = (*(slice(None, None, -1 if flipped else 1) for flipped in backwards), ...)

    def result_of(self, block):
        """As in NumPy, one element is a scalar unless the index has an ellipsis."""
        result = block[self._flip].reshape(self.shape)
        return result if self._has_ellipsis else result[()]

    def block_of(self, values):
        """Broadcasts `values` as an assignment does, which also drops leading axes of length one."""
        while values.ndim > len(self.shape) and values.shape[0] == 1:
            values = values[0, ...]
        if values.shape != self.shape:
            values = np.broadcast_to(values, self.shape)
        return values.reshape(self.block_shape)[self._flip]


def point_of(index, shape):
    """The element that an integer for each axis selects, or None for any other index, and for one out of bounds."""
    items = index if type(index) is tuple else (index,)
    if len(items) != len(shape):
        return None
    point = []
    for item, length in zip(items, shape):
        if type(item) not in _INTEGERS or not -length <= item < length:
            return None
        point.append(int(item) % length)
    return point


def _one_for_each_axis(index, ndim):
    """The index with its ellipsis, written or implied, spelt out. None stays where it is."""
    items = list(index) if isinstance(index, tuple) else [index]
    dots = [position for position, item in enumerate(items) if item is ...]
    if len(dots) > 1:
        raise IndexError("an index can have only one ellipsis")
    named = sum(item is not None and item is not ... for item in items)
    if named > ndim:
        raise IndexError(f"too many indices: the array has {ndim} dimensions, but {named} were indexed")
    position = dots[0] if dots else len(items)
    items[position:position + 1] = [slice(None)] * (ndim - named)
    return items


def _chosen(item, length, axis):
    if isinstance(item, slice):
        return range(length)[item]
    if type(item) is not int and (isinstance(item, (bool, np.bool_, list, tuple)) or np.ndim(item) > 0
                                  or not hasattr(item, "__index__")):
        raise IndexError(f"a global array takes integers, slices, ... and None as indices here, and not {type(item).__name__}")
    position = operator.index(item)
    if not -length <= position < length:
        raise IndexError(f"index {position} is out of bounds for axis {axis} with size {length}")
    return range(position % length, position % length + 1)
