"""Work that the survivors share out, and do again for a rank that fails."""

import numpy as np

from . import job, shortage
from .agreement import require_agreement
from .errors import Error, Inexact, class_of, status_of
from .late_warnings import after_the_work, hold
from .survival import collective, survivors
from .swallowed import Unswallowable


def workers_of(owners):
    """The survivor that stands for each of `owners`: itself, unless it has failed."""
    alive = survivors()
    failed = set(owners) - set(alive)
    return [alive[item % len(alive)] if owner in failed else owner for item, owner in enumerate(owners)]


@after_the_work
def share_out(count, work, *, owners=None, description=(), dtype=None):
    """Collective. Calls work(i) for each i below `count`, on owners[i] if it lives, and again if its rank fails.

    So `work` must be safe to repeat. It begins after every rank has entered with the same description, and its writes
    are visible on return. If it raises on one rank, this raises on all. With a `dtype`, every rank gets the array of
    what `work` returned, bit for bit, whoever computed it. The description is None if the ranks have just agreed.
    """
    if description is not None:
        require_agreement(count, description)
    owners = owners or [item % job.size() for item in range(count)]
    itemsize = 0 if dtype is None else dtype.itemsize
    results = np.zeros(1 + -(-count * itemsize // 8), np.int64)  # The first word counts the ranks that raised.
    left = range(count)
    while left:
        workers, mine, error = workers_of(owners), np.zeros_like(results), None
        try:
            for item in left:
                if workers[item] == job.rank():
                    value = work(item)
                    if itemsize:
                        mine[1:].view(np.uint8)[item * itemsize:][:itemsize].view(dtype)[0] = value
        except Inexact as warning:  # From a fence in the program's own function, which it has cut short.
            hold(warning)
            mine[0], error = 1, Error("a share of this call was cut short by an earlier sum that was inexact")
        except Unswallowable as raised:
            mine[0], error = 1, raised.error
        except Exception as raised:
            mine[0], error = 1, raised
        results += collective(shortage.repeated, job.allreduce, mine)  # Each byte comes from one survivor, or from none.
        if results[0]:
            status = collective(shortage.repeated, job.allreduce, status_of(error), "max")
            raise error or class_of(status)("another rank could not do its share of this call")
        alive = set(survivors())
        left = [item for item in left if workers[item] not in alive]
    return results[1:].view(np.uint8)[:count * itemsize].view(dtype) if itemsize else None
