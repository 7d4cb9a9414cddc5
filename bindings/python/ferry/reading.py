"""A read of a global array that is under way."""

from __future__ import annotations

import collections
from typing import Any

import numpy as np

from . import blocks, survival
from .values import NoValue

WINDOW = 256  # Gets under way at a time.


class Reading(NoValue):
    """One get for each tile that an index meets. Those beyond the first WINDOW begin in test() and wait().

    Nobody may write the elements, or free the array, until it is done.
    """

    _advice = "wait() gives its result, and test() says whether it is done"

    def __init__(self, array, selection, empty=np.empty):
        self._array = array  # Keeps it from being freed as unused.
        self._selection, self._block = selection, empty(selection.block_shape, array.dtype)
        self._pieces, self._under_way = array._pieces(selection), collections.deque()
        self._next = next(self._pieces, None)
        self._start_more()

    def wait(self) -> Any:
        """Returns the elements."""
        while self._start_more():
            survival.finished(self._under_way[0])
            self._under_way.popleft()
        blocks.after_read(self._block)
        return self._selection.result_of(self._block)

    def test(self) -> bool:
        """Whether wait() would return at once."""
        while self._start_more() and self._under_way[0].test():
            self._under_way.popleft()
        if not self._under_way:
            blocks.after_read(self._block)
        return not self._under_way

    def _start_more(self):
        """Whether any get is under way. One that raises is kept, so a block with a hole in it is never returned."""
        while self._next is not None and len(self._under_way) < WINDOW:
            remote, part = self._next
            self._under_way.append(survival.started(remote._get_into, self._block[part]))
            self._under_way[-1]._may_be_a_flag = False  # Only the whole may.
            self._next = next(self._pieces, None)
        return bool(self._under_way)
