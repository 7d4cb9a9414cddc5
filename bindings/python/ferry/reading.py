"""A read of a global array that is under way."""

from __future__ import annotations

import collections
import itertools
from typing import Any

import numpy as np

from . import survival
from .errors import Timeout
from .patience import Patience
from .values import NoValue

WINDOW = 256  # Gets under way at a time.


class Reading(NoValue):
    """One get for each tile that an index meets. Those beyond the first WINDOW begin in test() and wait().

    Nobody may write the elements, or free the array, until it is done.
    """

    _advice = "wait() gives its result, and test() says whether it is done"
    __array_function__ = NoValue._refuse

    def __init__(self, array, selection):
        self._array = array  # Keeps it from being freed as unused.
        self._selection, self._block = selection, np.empty(selection.block_shape, array.dtype)
        self._under_way, self._started = collections.deque(), 0
        self._rest = None  # The pieces after those that were started, unless an exception may have dropped some.
        self._patience = None  # For the tests of the first get under way.
        self._start_more()

    def wait(self) -> Any:
        """Returns the elements."""
        while self._start_more():
            survival.finished(self._under_way[0])
            self._under_way.popleft()
        return self._selection.result_of(self._block)

    def test(self) -> bool:
        """Whether wait() would return at once."""
        self._patience = self._patience or Patience()
        try:
            while self._start_more() and self._under_way[0].test():
                self._under_way.popleft()
                self._patience = Patience()
        except Timeout as timeout:
            self._patience.bear(timeout)
        return not self._under_way

    def _start_more(self):
        """Whether any get is under way. One that raises is kept, so a block with a hole in it is never returned."""
        rest, self._rest = self._rest, None
        if rest is None:
            rest = itertools.islice(self._array._pieces(self._selection), self._started, None)
        while len(self._under_way) < WINDOW and (piece := next(rest, None)):
            remote, part = piece
            if remote is None:
                self._block[part] = self._array._tiling.absent_value(self._block.dtype)
            else:
                self._under_way.append(survival.started(remote._get_into, self._block[part]))
            self._started += 1
        self._rest = rest
        return bool(self._under_way)
