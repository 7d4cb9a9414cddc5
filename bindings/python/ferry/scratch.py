"""Memory that a rank keeps from one product to the next, since the first touch of a page costs more than filling it."""

import collections
import contextlib
import math

import numpy as np

_idle: list = []


class Room:
    """Memory for one array at a time. It grows to fit the largest."""

    def __init__(self):
        self._bytes = np.empty(0, np.uint8)

    def empty(self, shape, dtype):
        """As np.empty, but in place of the array that it last returned."""
        nbytes = math.prod(shape) * dtype.itemsize
        if nbytes > len(self._bytes):
            self._bytes = np.empty(nbytes, np.uint8)
        return np.ndarray(shape, dtype, self._bytes)


@contextlib.contextmanager
def rooms():
    """Yields a Room for any key. After an exception they are never used again, since a get may yet land in one."""
    taken = _idle.pop() if _idle else collections.defaultdict(Room)
    yield taken
    _idle.append(taken)
