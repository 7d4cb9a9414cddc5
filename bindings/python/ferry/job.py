"""Joining and leaving a job, completion, and collectives."""

from __future__ import annotations

import contextlib
import ctypes
import traceback
from typing import Any, Iterator, Sequence

import numpy as np
from numpy.typing import ArrayLike

from . import _c, failing, lost_stores, own_work
from ._c import lib
from .bad_calls import refused_together
from .digests import digest
from .errors import RanksFailed, check
from .mpi import keep_moving
from .patience import persist, persist_in_a_pool
from .read_only import Collective
from .tidying import then_tidying
from .values import RemoteValues, unmasked

jobs_joined = 0


# `carry_on` spares a program one RanksFailed for each death. It is off because a sum would silently lack the share of a
# rank that had work of its own. Turn it on if ranks have none. See journal/own-work.md.
def init(comm: Any = None, *, carry_on: bool = False) -> None:
    """Joins the job that `ferry run` started, or makes one of the processes of an mpi4py communicator.

    Global arrays and pools finish whatever they share out, but nobody finishes a rank's own work. So once ranks may
    have any, as after a call of rank() or a write outside a pool, the next such collective after a death raises
    RanksFailed on all. It is done by then, and the exception has its `result`; but tasks() or a block is not begun.
    A pool's loop raises it only after all tasks have counted.
    With `carry_on` the program vouches that no answer depends on such work, and those calls keep silent.
    """
    global jobs_joined
    failing.leave()
    check(lib.ferry_init() if comm is None else _init_with(comm))
    jobs_joined += 1
    own_work.begin(bool(carry_on), comm is not None)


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

    keep_moving(comm)
    return lib.ferry_init_with(
        _c.Bootstrap(ctypes.sizeof(_c.Bootstrap), comm.rank, comm.size, None, allgather, broadcast))


def finalize() -> None:
    """Collective. Frees every segment. A rank that exits without it has failed."""
    if failing.leave():
        return
    check(lib.ferry_finalize())
    lost_stores.raise_any(check_all=True)


@contextlib.contextmanager
def session(comm: Any = None, *, carry_on: bool = False) -> Iterator[None]:
    """init() and finalize(). After an exception the rank does not finalize: it fails, and holds nobody up, even if
    its process lives on."""
    init(comm, carry_on=carry_on)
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


def public_rank() -> int:
    """-1 outside a job. A program that asks may share out work by it: see init()."""
    own_work.note_sign()
    return lib.ferry_rank()


public_rank.__name__ = "rank"


def rank() -> int:
    """The same for this package's own use."""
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


def absentees() -> list[int]:
    """The same for this package's own use, which shows the program nothing."""
    return [rank for rank in range(size()) if lib.ferry_went_without(rank, False)]


def flush(rank: int) -> None:
    """Returns when this rank's writes to `rank` are visible to everyone, and mirrored."""
    check(persist_in_a_pool(lib.ferry_flush, _c.integer(rank)))


def fence() -> None:
    """Flushes every target."""
    check(persist_in_a_pool(lib.ferry_fence))


def members_of(group: Sequence[int] | None) -> ctypes.Array[ctypes.c_int] | None:
    """A rank that cannot read them could not tell the others that it has left the call. So they may never lie in
    memory that can be lost, whether it has been or not."""
    def local(values: Any) -> Any:
        if isinstance(values, (RemoteValues, Collective)):
            raise TypeError("a group cannot lie in ferry's memory, which may be lost: read it first, and pass a list")
        return values

    if group is None:
        return None
    own_work.note_sign()
    ranks = [_c.integer(local(member)) for member in local(group)]
    return (ctypes.c_int * len(ranks))(*ranks)


def among(ranks: ctypes.Array[ctypes.c_int] | None) -> tuple[Any, int]:
    """As the library's typed collectives take them."""
    return ranks, -1 if ranks is None else len(ranks)


@then_tidying
@refused_together
def barrier(*, group: Sequence[int] | None = None) -> None:
    """Collective, among all ranks or those in `group`. Like every collective, it begins with a fence.
    It raises RanksFailed once for each failure, even one that a pool or a global array has carried on through."""
    ranks = members_of(group)
    check(lib.ferry_barrier() if ranks is None else lib.ferry_barrier_group(ranks, len(ranks)))


@then_tidying
@refused_together
def allreduce(values: ArrayLike, reduction: str = "sum", *, group: Sequence[int] | None = None) -> Any:
    """Collective, among all ranks or those in `group`. Returns the "sum", "min" or "max" of the survivors' values, as a
    new array or a scalar."""
    ranks = members_of(group)
    result = np.array(unmasked(values), order="C")
    arguments = result.ctypes.data, result.size, _c.type_of(result.dtype), _c.choice(reduction, ("sum", "min", "max"))
    if result.ndim > 1:  # The count alone does not tell its shape.
        return check(lib.ferry_allreduce_typed(*among(ranks), digest(result.shape), *arguments), result)
    if ranks is None:
        return check(lib.ferry_allreduce(*arguments), result[()])
    return check(lib.ferry_allreduce_group(ranks, len(ranks), *arguments), result[()])


@refused_together
def allreduce_in_passing(values: ArrayLike, reduction: str = "sum") -> Any:
    """For calls that carry on through failures. Those that earlier ones have passed over stay due."""
    result = np.array(values, order="C")
    arguments = result.ctypes.data, result.size, _c.type_of(result.dtype), _c.choice(reduction, ("sum", "min", "max"))
    return check(lib.ferry_allreduce_in_passing(*arguments), result[()])


def node_counters() -> dict[str, int]:
    """Totals for this rank's node since the job began, by name."""
    counters = _c.Counters(ctypes.sizeof(_c.Counters))
    check(lib.ferry_node_counters(counters))
    return {name: getattr(counters, name) for name in _c.COUNTERS}
