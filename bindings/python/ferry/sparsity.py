"""Where an array may have values other than zero. No data moves here."""

from __future__ import annotations

import hashlib
from typing import Any, Sequence

import numpy as np
from numpy.typing import NDArray

Mask = NDArray[np.bool_]
Starts = Sequence[Sequence[int]]  # A grid of cells: for each axis, the first index of each.


class Pattern:
    """A truth value for each cell of the coarsest grid that tells an array's absent tiles from the others."""

    def __init__(self, shape: Sequence[int], starts: Starts = (), present: Mask | None = None) -> None:
        self.shape, self.starts = shape, [[0] for _ in shape]
        self.mask: Mask = np.ones([1] * len(shape), bool)
        if present is None or not all(shape):
            return
        self.mask = present
        for axis, length in enumerate(shape):
            filled = np.flatnonzero(np.diff([*starts[axis], length]))
            layers = np.moveaxis(self.mask, axis, 0)[filled].reshape(len(filled), -1)
            kept = filled[np.append(True, (layers[1:] != layers[:-1]).any(axis=1))]
            self.mask, self.starts[axis] = self.mask.take(kept, axis), [starts[axis][position] for position in kept]

    def on(self, shape: Sequence[int], starts: Starts) -> Mask:
        """Whether each cell of another grid meets a tile that is there, once the array is broadcast to `shape`."""
        added = len(shape) - len(self.shape)
        mask = self.mask
        for axis, own in enumerate(self.starts):
            if len(own) > 1:
                bounds = np.array([*starts[added + axis], shape[added + axis]])
                first, end = np.searchsorted(own, bounds[:-1], "right") - 1, np.searchsorted(own, bounds[1:])
                before = np.insert(mask.cumsum(axis, np.int32), 0, 0, axis)
                mask = before.take(end, axis) > before.take(first, axis)
        return np.broadcast_to(mask, tuple(map(len, starts)))


def digest_of(present: Mask | None) -> bytes:
    return b"" if present is None else hashlib.blake2b(np.packbits(present).tobytes(), digest_size=16).digest()


def has_values(values: NDArray[Any]) -> bool:
    """Whether any differs from what an absent tile gives. A NaN does."""
    return bool(np.any(values != np.zeros((), values.dtype)))
