"""Jobs whose memory is 80 to 95% full. A pause leaves no room for new mirrors until the node is back."""

import time
from contextlib import ExitStack, contextmanager

from rig.processes import wait_until

from ...checker.history import SECOND, SLACK
from ..nemesis import Nemesis
from .deaths import await_end_of, crash, kill_rank
from .passing import any_node, paused
from .repairing import SecondFault


def _protected(n: Nemesis) -> bool:
    shards = n.note_shards()
    return shards is not None and all(shard["state"] == "moved" for shard in shards)


def crash_after_tight_pause(n: Nemesis):
    """A node crashes once `ferry status` says that every shard has a mirror again, or once that is overdue.

    Shards may then be on their way home. If no agent is restarted, there may be no room for repairs.
    """
    node = any_node(n)
    victim = n.random.choice([node, any_node(n)])
    if not n.can_spare([victim]):
        return
    old = n.cluster.processes_on([victim])
    with paused(n, "pause_node", "silence", n.cluster.processes_on([node]), nodes=[node]):
        time.sleep(0.3 * n.shape.expel)
        n.note_shards()
        time.sleep(0.1 * n.shape.expel)
    wait_until(lambda: _protected(n), n.times.repair / SECOND + 1)
    time.sleep(n.random.choice([0, n.random.uniform(0, 0.3), n.times.repair / SECOND + 1]))
    crash(n, "crash_after_tight_pause", [victim], old)
    await_end_of(n, [victim], old, n.shape.restart_agents)


def crash_in_tight_pause(n: Nemesis):
    """Ranks go on writing while a node is paused, and the other holder then crashes. The paused copy must count."""
    node, second = any_node(n), SecondFault(n)
    if not n.shape.restart_agents:
        return
    with paused(n, "pause_node", "hamper", second.old[node], nodes=[node]):
        time.sleep(0.3 * n.shape.expel)
        serving = [shard["primary"] for shard in n.note_shards() or () if shard["state"] != "moved"]
        others = [other for other in n.nodes_up if other != node]
        second.crash("crash_in_tight_pause", n.random.choice([x for x in serving if x in others] or others))
    second.await_end()


@contextmanager
def _still(n: Nemesis):
    """Every rank has fenced, and only reads."""
    request = n.cluster.directory / "still"
    answers = [n.cluster.directory / f"rank-{rank}.still" for rank in n.survivors]
    request.touch()
    n.expect("the ranks to stop writing", lambda: all(answer.exists() for answer in answers))
    yield
    for file in (request, *answers):
        file.unlink()


def crash_in_still_pause(n: Nemesis):
    """Memory finds no mirror, and is only read. The paused node's copy counts, so the other holder may crash.

    A node that was to be a new mirror may be paused too, and the first may wake just before the crash.
    """
    if not n.shape.restart_agents:
        return
    node, lease = any_node(n), n.shape.lease
    with _still(n), ExitStack() as later, ExitStack() as pause:
        pause.enter_context(paused(n, "still_pause", "hamper", n.cluster.processes_on([node]), nodes=[node]))
        time.sleep(n.random.uniform(0.8, n.random.choice([1.4, 2])) * lease)
        others = [other for other in n.nodes_up if other != node]
        serving = [shard["primary"] for shard in n.note_shards() or () if shard["state"] != "moved"]
        victim = n.random.choice([other for other in serving if other in others] or others)
        if not n.can_spare([victim]):
            return
        if len(others) > 2 and n.random.random() < 0.3:
            third = [n.random.choice([other for other in others if other != victim])]
            later.enter_context(paused(n, "still_pause", "hamper", n.cluster.processes_on(third), nodes=third))
            time.sleep(n.random.uniform(0, 1.5) * lease)
        if n.random.random() < 0.3:
            pause.close()
            time.sleep(n.random.uniform(0, 0.3))
        old = n.cluster.processes_on([victim])
        crash(n, "crash_in_still_pause", [victim], old)
        time.sleep(n.random.uniform(0, 1.2) * lease)
    await_end_of(n, [victim], old, restarted=True)


def crash_with_copies_in_doubt(n: Nemesis):
    """The same, but a rank dies, or the paused node's own ranks write up to the pause, or both.

    The two copies may then differ. Gets must wait rather than give one up, and nobody sends those writes again.
    """
    if not n.shape.restart_agents:
        return
    node, lease = any_node(n), n.shape.lease
    writes, dies = n.random.choice([(True, None), (True, "during"), (False, "before"), (False, "during")])
    permits = [n.cluster.directory / f"rank-{rank}.writes" for rank in n.cluster.ranks_on([node]) if writes]
    rank, second = n.random.choice(n.survivors), SecondFault(n)
    with _still(n):
        for permit in permits:
            permit.touch()
        time.sleep(n.random.uniform(0.05, 0.3))
        if dies == "before":
            kill_rank(n, rank)
        with paused(n, "pause_in_doubt", "hamper", second.old[node], nodes=[node]):
            time.sleep(n.random.uniform(0, 1.5) * lease)
            if dies == "during":
                kill_rank(n, rank)
            time.sleep(n.random.uniform(0.8, 1.5) * lease)
            others = [other for other in n.nodes_up if other != node]
            serving = [shard["primary"] for shard in n.note_shards() or () if shard["state"] != "moved"]
            if n.random.random() < 0.6:
                second.crash("crash_in_doubt", n.random.choice([x for x in serving if x in others] or others))
                time.sleep(n.random.uniform(0, 1) * lease)
        for permit in permits:
            permit.unlink()
    second.await_end()


def write_in_still_pause(n: Nemesis):
    """Once the pause has been noticed, one rank begins to write. Its writes may be held, but nobody else's gets."""
    node = any_node(n)
    if not (writers := [rank for rank in n.survivors if rank not in n.cluster.ranks_on([node])]):
        return
    permit = n.cluster.directory / f"rank-{n.random.choice(writers)}.writes"
    with _still(n):
        time.sleep(SLACK / SECOND)
        with paused(n, "write_in_still_pause", "silence", n.cluster.processes_on([node]), nodes=[node]):
            time.sleep(2 * n.shape.lease + 0.5)
            permit.touch()
            time.sleep(1.3 * SLACK / SECOND)
        permit.unlink()


def end_without_room(n: Nemesis):
    """The rest cannot hold two copies of everything, so the job must warn from now on."""
    crash_after_tight_pause(n)
    if len(n.nodes_up) < n.shape.fullness * n.shape.nodes:
        n.await_rounds("the job to go on without mirrors")
        n.log(note="no_room")
    n.await_rounds("the job to go on without mirrors")
