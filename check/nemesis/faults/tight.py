"""Jobs whose memory is 80 to 95% full. A pause leaves no room for new mirrors until the node is back."""

import time

from ...checker.history import SECOND
from ..nemesis import Nemesis
from ..processes import wait_until
from .deaths import await_end_of, crash
from .passing import any_node, paused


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


def end_without_room(n: Nemesis):
    """The rest cannot hold two copies of everything, so the job must warn from now on."""
    crash_after_tight_pause(n)
    if len(n.nodes_up) < n.shape.fullness * n.shape.nodes:
        n.await_rounds("the job to go on without mirrors")
        n.log(note="no_room")
    n.await_rounds("the job to go on without mirrors")
