"""Work that the survivors share out, and do again for a rank that fails."""

from __future__ import annotations

from typing import Any, Callable, Sequence

import numpy as np

from . import eras, job, joint_errors, shortage
from .agreement import require_agreement
from .errors import Error, Inexact, class_of, status_of
from .late_warnings import after_the_work, hold
from .survival import collective, survivors
from .swallowed import Unswallowable


def workers_of(owners: Sequence[int]) -> list[int]:
    """The survivor that stands for each of `owners`: itself, unless it has failed."""
    alive = survivors()
    failed = set(owners) - set(alive)
    return [alive[item % len(alive)] if owner in failed else owner for item, owner in enumerate(owners)]


@after_the_work
def share_out(count: int, work: Callable[[int], Any], *, owners: Sequence[int] | None = None, description: Any = (),
              dtype: np.dtype[Any] | None = None, fails_alike: bool = False) -> Any:
    """Collective. Calls work(i) for each i below `count`, on owners[i] if it lives, and again if its rank fails.

    So `work` must be safe to repeat. It begins after every rank has entered with the same description, and its writes
    are visible on return. With a `dtype`, every rank gets the array of what `work` returned, bit for bit, whoever
    computed it. The description is None if the ranks have just agreed.

    If `work` raises on one rank, this raises on all. That rank keeps its own error, unless the call `fails_alike`.
    """
    if description is not None:
        require_agreement(count, description)
    owners = owners or [item % job.size() for item in range(count)]
    itemsize = 0 if dtype is None else dtype.itemsize
    results = np.zeros(2 + -(-count * itemsize // 8), np.int64)  # First the ranks that raised, and those that wrote.
    left: Sequence[int] = range(count)
    error: Exception | None = None
    while left:
        workers, mine = workers_of(owners), np.zeros_like(results)
        try:
            for item in left:
                if workers[item] == job.rank():
                    value = work(item)
                    if itemsize:
                        mine[2:].view(np.uint8)[item * itemsize:][:itemsize].view(dtype)[0] = value
        except Inexact as warning:  # From a fence in the program's own function, which it has cut short.
            hold(warning)
            mine[0], error = 1, Error("a share of this call was cut short by an earlier sum that was inexact")
        except Unswallowable as raised:
            mine[0], error = 1, raised.error
        except Exception as raised:
            mine[0], error = 1, raised
        try:
            news = eras.Round()
            mine[1] = news.vote
            # Each byte comes from one survivor at most.
            results += collective(shortage.repeated, job.allreduce_in_passing, mine)
            news.end(results[1])
            if results[0] and fails_alike:
                raise joint_errors.error_for(_highest(joint_errors.code_of(error)), error) from error
            if results[0]:
                status = _highest(status_of(error))
                raise error or class_of(status)(joint_errors.ELSEWHERE)
        finally:
            error = None  # Its traceback has this frame. The cycle would keep the callers' arrays from being freed.
        alive = set(survivors())
        left = [item for item in left if workers[item] not in alive]
    return results[2:].view(np.uint8)[:count * itemsize].view(dtype) if itemsize else None


def _highest(vote: int) -> int:
    return int(collective(shortage.repeated, job.allreduce_in_passing, vote, "max"))
