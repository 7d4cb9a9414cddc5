"""Tasks that count exactly once, whoever fails."""

from __future__ import annotations

import contextlib
import ctypes
from typing import Sequence

from . import _c, survival
from ._c import lib
from .errors import RanksFailed, TaskError, check, persist
from .global_array import GlobalArray
from .segment import Segment


def tasks(count: int, outputs: Sequence[GlobalArray | Segment] = ()) -> Pool:
    """Collective. Shares out the numbers below `count`: `for task in ferry.tasks(count, outputs=[a]):`.

    What a failed rank left unfinished is given to another, and each accumulate into the outputs still counts once. For
    that a task must make the same accumulates, in the same order, each time that it is run. Inside the loop the outputs
    take nothing but accumulates, and no collective may be called. After it the sums are complete, and visible.

    A rank that leaves the loop early, by `break` or an exception, hands its task back to the others. Its next
    collective then waits until they have finished, and raises TaskError if all of them left too.
    """
    segments = [output._segment if isinstance(output, GlobalArray) else output for output in outputs]
    handles = (_c.Handle * len(segments))(*(segment._handle for segment in segments))
    pool = _c.Handle()
    survival.collective(
        lambda: check(lib.ferry_tasks_begin(_c.integer(count, ctypes.c_int64), handles, len(handles), pool)))
    return Pool(pool)


class Pool:
    """Not a generator, whose cleaning up would run a collective at whatever moment it is collected."""

    def __init__(self, handle: _c.Handle) -> None:
        self._handle = handle
        _c.open_pools.append(self)

    def __iter__(self) -> Pool:
        """A new loop. If an earlier one was left, its task is unfinished, and must not count as the others do."""
        if self._handle.id:
            check(persist(lib.ferry_tasks_give_back, self._handle))
        return self

    def __next__(self) -> int:
        task = ctypes.c_int64(-1)
        try:
            if self._handle.id:
                check(persist(lib.ferry_tasks_next, self._handle, task))
        except TaskError:  # Every rank gets it, so all of them end the pool.
            with contextlib.suppress(TaskError):
                self.close()
            raise
        if task.value < 0:
            self.close()
            raise StopIteration
        return task.value

    def close(self) -> None:
        """Collective. Ends the pool, unless it has ended."""
        handle, self._handle = self._handle, _c.Handle()
        if handle.id:
            _c.open_pools.remove(self)
            with contextlib.suppress(RanksFailed):
                check(persist(lib.ferry_tasks_end, handle))
