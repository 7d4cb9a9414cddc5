"""A rank that is stopped in the middle of a write, and stays so."""

import time
from contextlib import contextmanager
from signal import SIGCONT

from rig.processes import wait_until

from ...checker.history import SECOND, SLACK
from ..nemesis import Nemesis
from .deaths import await_end_of, crash, kill_rank


def _any_at_home(n: Nemesis) -> int | None:
    """Only a rank whose own node serves its memory can be stopped there."""
    moved = {shard["rank"] for shard in n.note_shards() or ()}
    order = n.random.sample(n.survivors, len(n.survivors))
    return next((rank for rank in order if rank not in moved), None)


@contextmanager
def _stopped(n: Nemesis, kind: str, rank: int):
    """It does not strike if the memory has just moved. The rank is woken in the end, if it still lives."""
    process, request = n.cluster.ranks[rank], n.cluster.directory / f"rank-{rank}.hold"
    with n.fault(kind, "stop_ranks", ranks=[rank], in_write=True) as struck:
        request.touch()
        n.expect(f"rank {rank} to begin its write", lambda: not request.exists())
        if wait_until(process.stopped, n.shape.timeout + SLACK / SECOND):
            struck()
        yield
        process.signal(SIGCONT)


def _outwait(n: Nemesis) -> None:
    time.sleep((n.times.stopped_holder + 1.2 * SLACK) / SECOND)


def wake_holder_late(n: Nemesis):
    """It goes on with its write long after the others have gone on without it."""
    if (rank := _any_at_home(n)) is not None:
        with _stopped(n, "wake_holder_late", rank):
            _outwait(n)


def never_wake_holder(n: Nemesis):
    if (rank := _any_at_home(n)) is not None and n.can_spare([rank // n.shape.ranks_per_node]):
        with _stopped(n, "never_wake_holder", rank):
            _outwait(n)
            kill_rank(n, rank)


def crash_around_holder(n: Nemesis):
    """Another node crashes, perhaps the mirror. The repairs get all the time they need, and then its own node does."""
    if (rank := _any_at_home(n)) is None:
        return
    home = rank // n.shape.ranks_per_node
    after_home = [node for node in n.nodes_up if node > home] + [node for node in n.nodes_up if node < home]
    other = n.random.choice([after_home[0], n.random.choice(after_home)])
    if not n.can_spare([home, other]):
        return
    old = n.cluster.processes_on([home, other])
    with _stopped(n, "crash_around_holder", rank):
        crash(n, "kill_node", [other], n.cluster.processes_on([other]))
        await_end_of(n, [other], old, n.shape.restart_agents)
        time.sleep((n.times.stopped_holder + n.times.repair) / SECOND + 1.5)
        crash(n, "kill_node", [home], n.cluster.processes_on([home]))
    await_end_of(n, [home], old, n.shape.restart_agents)
