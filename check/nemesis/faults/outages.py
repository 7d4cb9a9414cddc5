"""The view store is lost while memory moves on purpose. The move may wait for it, but no get and no write may."""

import time
from contextlib import contextmanager

from rig.processes import wait_until

from ...checker.history import SECOND, SLACK
from ..nemesis import Nemesis
from .drains import drained
from .machines import powered_off
from .passing import any_node, between, pause_node, paused, shuffled_machines, store_down
from .repairing import SecondFault


@contextmanager
def _cut_from_store(n: Nemesis, kind: str, machines: list[int], **facts):
    links, name = between(machines, ["store"]), f"outage{n.count}"
    with n.fault(kind, "store", machines=machines, **facts) as struck:
        n.cluster.network.cut(name, links)
        struck()
        yield
        n.cluster.network.heal(name, links)


def _lose_store(n: Nemesis, kind: str, node: int, second: SecondFault, **facts) -> None:
    """For everyone, for the node that gives or takes the memory, or for some others. A second fault may follow."""
    machines = n.random.choice([None, None, [n.cluster.machine_of(node)], shuffled_machines(n)[:2]])
    outage = _cut_from_store(n, kind, machines, **facts) if machines else store_down(n, kind, range(3), **facts)
    time.sleep(n.random.uniform(0, n.random.choice([0.01, 0.05, 0.5])))
    with outage:
        if n.random.random() < 0.3:
            second.any("in_outage", [node, any_node(n)])
            time.sleep(n.random.uniform(0, 1.5) * n.shape.lease)
        else:
            time.sleep(1.5 * SLACK / SECOND)
        n.note_shards()


def lose_store_in_drain(n: Nemesis):
    """While memory leaves the node, or comes back."""
    node, second, on_the_way_back = any_node(n), SecondFault(n), n.random.random() < 0.4
    with drained(n, node, wait=on_the_way_back):
        if not on_the_way_back:
            _lose_store(n, "outage_in_drain", node, second)
            second.await_end()
    if on_the_way_back:
        _lose_store(n, "outage_in_undo", node, second)
        second.await_end()


def lose_store_in_return(n: Nemesis):
    """The node may not have heard of its failover by then, so nothing is asked of its own ranks."""
    node, second = any_node(n), SecondFault(n)
    with paused(n, "pause_node", "silence", second.old[node], nodes=[node]):
        time.sleep(2 * n.shape.lease)
        wait_until(lambda: all(shard["state"] in ("moved", "lost") for shard in n.note_shards() or ()), 2)
    _lose_store(n, "outage_in_return", node, second, nodes=[node])
    second.await_end()


def trouble_with_slow_store(n: Nemesis):
    """Every answer takes a lease or more. The job must get over a crash that nobody reports while that lasts."""
    machine = shuffled_machines(n)[0]
    with n.fault("slow_store", "store") as struck, n.cluster.etcd.slowed(n.random.uniform(1, 1.5) * n.shape.lease):
        struck()
        time.sleep(4 * n.shape.lease)
        pause_node(n)
        n.await_rounds("the job to go on with a slow store")
        if n.can_spare(n.cluster.nodes_on(machine)):
            with powered_off(n, "crash_with_slow_store", machine):
                pass
