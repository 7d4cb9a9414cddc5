"""Calls that carry on through failures, for the parts of the package that promise to need no recovery code.

Mirrored memory outlives its rank, and a silent node either returns or is expelled. So a wait that timed out is worth
repeating, and the news that ranks have failed matters only to work that was shared out among them.
"""

from . import job
from ._c import lib
from .errors import RanksFailed, Timeout, Unreachable, check, persist


def survivors():
    """The ranks that had not failed at the last collective. Every rank has the same list."""
    failed = set(job.failed_ranks())
    return [rank for rank in range(job.size()) if rank not in failed]


def collective(call, *arguments, **options):
    """The result of a collective among the survivors. One that timed out has not been entered."""
    while True:
        try:
            return call(*arguments, **options)
        except Timeout:
            continue
        except RanksFailed as failure:
            result = failure.result
            break
    return check(persist(lib.ferry_fence), result)  # A collective that reports failed ranks leaves Inexact to this.


def started(operation, *arguments):
    """The Request of an operation, once the library has accepted it."""
    while True:
        try:
            return operation(*arguments, wait=False)
        except Unreachable:
            continue


def finished(request):
    while True:
        try:
            return request.wait()
        except Timeout:
            continue


def share_out(count, work):
    """Collective. Calls work(i) on some rank for each i below `count`, and again if a rank fails meanwhile.

    So `work` must be safe to repeat. It begins after every rank has entered, and its writes are visible on return.
    """
    collective(job.barrier)
    while True:
        workers = survivors()
        for item in range(workers.index(job.rank()), count, len(workers)):
            work(item)
        collective(job.barrier)
        if survivors() == workers:
            return


def agree(condition: bool) -> bool:
    """Collective. Whether the condition holds on every survivor, so that all of them take the same branch."""
    return bool(collective(job.allreduce, int(bool(condition)), "min"))
