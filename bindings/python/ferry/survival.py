"""Calls that carry on through failures, for the parts of the package that promise to need no recovery code.

Mirrored memory outlives its rank, and a silent node either returns or is expelled. So a wait that timed out is worth
repeating, as far as patience.py allows. The news that ranks have failed matters only to work that was shared out among
them.
"""

import zlib

import numpy as np

from . import job, shortage
from ._c import lib
from .errors import Error, Inexact, Lost, RanksFailed, Timeout, Unreachable, check, class_of, status_of
from .late_warnings import after_the_work, hold
from .packing import used_bytes
from .patience import Patience, persist
from .swallowed import Unswallowable


def survivors():
    """The ranks that had not failed at the last collective. Every rank has the same list."""
    failed = set(job.failed_ranks())
    return [rank for rank in range(job.size()) if rank not in failed]


@after_the_work
def collective(call, *arguments, **options):
    """The result of a collective among the survivors. One that timed out has not been entered."""
    patience = Patience()
    while True:
        try:
            return call(*arguments, **options)
        except Timeout as timeout:
            patience.bear(timeout)
        except (Inexact, Lost) as warning:
            if (handle := getattr(warning.result, "_handle", None)) and not handle.id:
                raise  # It was the new segment itself that was lost.
            return hold(warning)
        except RanksFailed as failure:
            pass_over()
            result = failure.result
            break
    # A collective that reports failed ranks leaves Inexact to this.
    return collective(lambda: check(persist(lib.ferry_fence), result))


def pass_over():
    """The library tells of a failure once, so if a call here keeps that from the program, the next save must tell it."""
    job.has_untold_failure = True
    check(lib.ferry_refuse_next_save())


def started(operation, *arguments):
    """The Request of an operation, once the library has accepted it."""
    patience = Patience()
    while True:
        try:
            return operation(*arguments, wait=False)
        except Unreachable as timeout:
            patience.bear(timeout)


def finished(request):
    patience = Patience()
    while True:
        try:
            return request.wait()
        except Timeout as timeout:
            patience.bear(timeout)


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


@after_the_work
def require_agreement(*description, votes=()):
    """Collective. Ranks with different ideas of one call would each do a share of it, and none would see an error.
    Returns the highest of each of the `votes`, which travel along."""
    mine = zlib.crc32(repr(description).encode())
    highest, negated_lowest, *votes = collective(job.allreduce, np.array([mine, -mine, *votes]), "max").tolist()
    if highest != -negated_lowest:
        raise ValueError("the ranks made different calls, or passed different shapes, types, tiles or values")
    return votes


def fingerprint(values):
    """Stands for an array in a description. Records and long doubles have padding, which may differ."""
    if values.dtype.kind == "V" and (values.dtype.hasobject or not values.itemsize):
        return values.dtype, values.shape
    stored, used = np.ascontiguousarray(values).reshape(-1).view(np.uint8), used_bytes(values.dtype)
    if used.all():
        return values.dtype, values.shape, zlib.crc32(stored)
    elements, step, checksum = stored.reshape(-1, values.itemsize), 1 + 2**16 // values.itemsize, 0
    for start in range(0, len(elements), step):  # A copy of the whole might not fit, on this rank alone.
        checksum = zlib.crc32(elements[start:start + step] * used, checksum)
    return values.dtype, values.shape, checksum


@after_the_work
def agree(condition: bool) -> bool:
    """Collective. Whether the condition holds on every survivor, so that all of them take the same branch."""
    with job.reading_arguments(mistakes=job.MISTAKES):
        holds = bool(condition)
    return bool(collective(job.allreduce, int(holds), "min"))
