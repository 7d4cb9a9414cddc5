"""Joining and leaving a job, completion, and collectives."""

from __future__ import annotations

import contextlib
import ctypes
import traceback
from typing import Any, Iterator

import numpy as np
from numpy.typing import ArrayLike

from . import _c, failing, lost_stores
from ._c import lib
from .errors import Lost, RanksFailed, check
from .patience import persist, persist_in_a_pool
from .values import unmasked

jobs_joined = 0
has_caught_up = False  # In this job. Ranks that are at work may then lack their parts of a segment.


def init(comm: Any = None) -> None:
    """Joins the job that `ferry run` started, or makes one of the processes of an mpi4py communicator."""
    global jobs_joined, has_caught_up
    failing.leave()
    check(lib.ferry_init() if comm is None else _init_with(comm))
    jobs_joined += 1
    has_caught_up = False


def _init_with(comm):
    def deliver(destination, exchange):
        try:
            data = exchange()
        except BaseException:  # It cannot travel through C.
            traceback.print_exc()
            return 1
        ctypes.memmove(destination, data, len(data))
        return 0

    @_c.Allgather
    def allgather(_, mine, everyone, nbytes):
        return deliver(everyone, lambda: b"".join(comm.allgather(ctypes.string_at(mine, nbytes))))

    @_c.Broadcast
    def broadcast(_, data, nbytes, root):
        return deliver(data, lambda: comm.bcast(ctypes.string_at(data, nbytes), root))

    return lib.ferry_init_with(
        _c.Bootstrap(ctypes.sizeof(_c.Bootstrap), comm.rank, comm.size, None, allgather, broadcast))


def finalize() -> None:
    """Collective. Frees every segment. A rank that exits without it has failed."""
    if failing.leave():
        return
    check(lib.ferry_finalize())
    lost_stores.raise_any(check_all=True)


@contextlib.contextmanager
def session(comm: Any = None) -> Iterator[None]:
    """init() and finalize(). After an exception the rank does not finalize: it fails, and holds nobody up, even if
    its process lives on."""
    init(comm)
    try:
        yield
        with contextlib.suppress(RanksFailed):
            check(persist(lib.ferry_finalize))
    except GeneratorExit:  # The program has dropped the context manager, and goes on in the job.
        raise
    except BaseException:
        failing.fail(by_exit=comm is not None)
        raise
    lost_stores.raise_any(check_all=True)


def rank() -> int:
    """-1 outside a job."""
    return lib.ferry_rank()


def size() -> int:
    """The number of ranks, failed ones included."""
    return lib.ferry_size()


def node_of(rank: int) -> int:
    """The node on which a rank was started, or -1."""
    return lib.ferry_node_of(_c.integer(rank))


def failed_ranks() -> list[int]:
    """The ranks that had failed at the last collective."""
    return [rank for rank in range(size()) if lib.ferry_rank_failed(rank)]


def flush(rank: int) -> None:
    """Returns when this rank's writes to `rank` are visible to everyone, and mirrored."""
    check(persist_in_a_pool(lib.ferry_flush, _c.integer(rank)))


def fence() -> None:
    """Flushes every target."""
    check(persist_in_a_pool(lib.ferry_fence))


def barrier() -> None:
    """Collective. Like every collective, it begins with a fence."""
    check(lib.ferry_barrier())


@contextlib.contextmanager
def reading_arguments(group: ctypes.Array | None = None) -> Iterator[None]:
    """Those of a collective, which may lie in lost memory on this rank alone. The others would take its next collective
    for this one. So it enters one that is refused, on every rank. After a timeout it may still make the call again."""
    try:
        yield
    except Lost:
        if group is None:
            persist(lib.ferry_allreduce, None, 1, 0, 0)
        else:
            persist(lib.ferry_alloc_group, group, len(group), 0, None, None)
        raise


def allreduce(values: ArrayLike, reduction: str = "sum") -> Any:
    """Collective. Returns the "sum", "min" or "max" of the survivors' values, as a new array or a scalar."""
    with reading_arguments():
        result = np.array(unmasked(values), order="C")
    status = lib.ferry_allreduce(result.ctypes.data, result.size, _c.type_of(result.dtype),
                                 _c.choice(reduction, ("sum", "min", "max")))
    return check(status, result[()])


def node_counters() -> dict[str, int]:
    """Totals for this rank's node since the job began, by name."""
    counters = _c.Counters(ctypes.sizeof(_c.Counters))
    check(lib.ferry_node_counters(counters))
    return {name: getattr(counters, name) for name in _c.COUNTERS}
