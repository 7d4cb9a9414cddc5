"""Work that the survivors share out, and do again for a rank that fails."""

from __future__ import annotations

import functools
from typing import Any, Callable, Sequence

import numpy as np

from . import eras, job, joint_errors, shortage, unused
from ._c import INT64, SUM, lib
from .agreement import require_agreement
from .errors import Error, Inexact, check, class_of, status_of
from .late_warnings import after_the_work, hold
from .survival import collective, survivors
from .swallowed import Unswallowable

_RAISED, _WROTE, _ENTERED, _DONE, _WORDS = range(5)  # A round first counts such ranks, and the items that are done.
Step = Callable[[Callable[[], bool]], Callable[[], None]]


def workers_of(owners: Sequence[int]) -> list[int]:
    """The survivor that stands for each of `owners`: itself, unless it has failed."""
    alive = survivors()
    failed = set(owners) - set(alive)
    return [alive[item % len(alive)] if owner in failed else owner for item, owner in enumerate(owners)]


@after_the_work
def share_out(count: int, work: Callable[[int], Any], *, owners: Sequence[int] | None = None, description: Any = (),
              dtype: np.dtype[Any] | None = None, fails_alike: bool = False,
              if_done: Step = lambda _: lambda: None, freeing: Sequence[int] = ()) -> Any:
    """Collective. Calls work(i) for each i below `count`, on owners[i] if it lives, and again if its rank fails.

    So `work` must be safe to repeat. It begins after every rank has entered with the same description, and its writes
    are visible on return. With a `dtype`, every rank gets the array of what `work` returned, bit for bit, whoever
    computed it. The description is None if the ranks have just agreed.

    If `work` raises on one rank, this raises on all. That rank keeps its own error, unless the call `fails_alike`.

    if_done(is_done) is called before each round that may end the work, and what it returns after that round. A signal's
    handler may prevent the latter, but is_done() can be asked at any later time, and all survivors get one answer.
    Work without a `dtype` may take along the arrays that unused.py has left for `freeing`.
    """
    if description is not None:
        require_agreement(count, description)
    owners = owners or [item % job.size() for item in range(count)]
    itemsize = 0 if dtype is None else dtype.itemsize
    results = np.zeros(_WORDS + -(-count * itemsize // 8), np.int64)
    left: Sequence[int] = range(count)
    error: Exception | None = None
    while left:
        workers, sums = workers_of(owners), np.zeros(len(results), np.int64)
        try:
            for item in left:
                if workers[item] == job.rank():
                    value = work(item)
                    sums[_DONE] += 1
                    if itemsize:
                        sums[_WORDS:].view(np.uint8)[item * itemsize:][:itemsize].view(dtype)[0] = value
        except Inexact as warning:  # From a fence in the program's own function, which it has cut short.
            hold(warning)
            sums[_RAISED], error = 1, Error("a share of this call was cut short by an earlier sum that was inexact")
        except Unswallowable as raised:
            sums[_RAISED], error = 1, raised.error
        except Exception as raised:
            sums[_RAISED], error = 1, raised
        try:
            news = eras.Round()
            sums[_WROTE], sums[_ENTERED] = news.vote, 1
            is_done = functools.partial(_is_done, sums, len(left))
            decide = if_done(is_done)
            try:
                collective(shortage.repeated, _add_up, sums, freeing)
            finally:
                decide()
            rest = [] if is_done() else _left_after(sums, left, workers)
            results += sums  # Each byte comes from one survivor at most.
            news.end(results[_WROTE])
            if results[_RAISED] and fails_alike:
                raise joint_errors.error_for(_highest(joint_errors.code_of(error)), error) from error
            if results[_RAISED]:
                status = _highest(status_of(error))
                raise error or class_of(status)(joint_errors.ELSEWHERE)
        finally:
            error = None  # Its traceback has this frame. The cycle would keep the callers' arrays from being freed.
        left = rest
    return results[_WORDS:].view(np.uint8)[:count * itemsize].view(dtype) if itemsize else None


def _add_up(sums: Any, freeing: Sequence[int]) -> None:
    """In place, so that a rank still has them after an interruption."""
    if freeing:
        unused.free(freeing, sums)
    else:
        check(lib.ferry_allreduce_in_passing(sums.ctypes.data, sums.size, INT64, SUM))


def _is_done(sums: Any, items: int) -> bool:
    """Until their round has been run, the sums count only this rank."""
    return bool(sums[_DONE] == items and not sums[_RAISED] and (sums[_ENTERED] > 1 or len(survivors()) == 1))


def _left_after(sums: Any, items: Sequence[int], workers: Sequence[int]) -> Sequence[int]:
    alive = set(survivors())
    return [item for item in items if sums[_RAISED] or workers[item] not in alive]


def _highest(vote: int) -> int:
    return int(collective(shortage.repeated, job.allreduce_in_passing, vote, "max"))
