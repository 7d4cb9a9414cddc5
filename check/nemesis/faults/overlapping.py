"""Several faults at once. One crash loses nothing, whatever else is going on."""

import time

from ..nemesis import Nemesis
from .deaths import await_end_of, crash, kill_node, spare_nodes
from .passing import any_node, between, cut_off, pause_node, paused, reset_connections, shuffled_machines, store_down


def _crash_amid(n: Nemesis, kind: str, trouble, victims: list[int]) -> None:
    """Crashes a node about when the trouble has made shards move."""
    if not victims or not n.can_spare(victims):
        return
    old = n.cluster.processes_on(victims)
    with trouble:
        time.sleep(n.random.uniform(0.8, 1.5) * n.shape.lease)
        crash(n, kind, victims, old)
        time.sleep(n.random.uniform(0, 1.5) * n.shape.lease)
    await_end_of(n, victims, old, n.shape.restart_agents)


def kill_during_pause(n: Nemesis):
    nodes = [any_node(n)]
    pause = paused(n, "pause_node", "hamper", n.cluster.processes_on(nodes), nodes=nodes)
    _crash_amid(n, "kill_during_pause", pause, spare_nodes(n))


def kill_during_cut(n: Nemesis):
    machine, *others = shuffled_machines(n)
    cut = cut_off(
        n, "cut_from_some", "hamper", [machine], between([machine], others[: n.random.randint(1, len(others))])
    )
    _crash_amid(n, "kill_during_cut", cut, n.random.choice([spare_nodes(n), n.cluster.nodes_on(machine)[:1]]))


def kill_without_etcd(n: Nemesis):
    _crash_amid(n, "kill_without_etcd", store_down(n, "lose_etcd", range(3)), spare_nodes(n))


def kill_while_catching_up(n: Nemesis):
    node = any_node(n)
    with paused(n, "pause_node", "silence", n.cluster.processes_on([node]), nodes=[node]):
        time.sleep(2 * n.shape.lease)
    time.sleep(n.random.uniform(0, 0.3))
    kill_node(n)


def pause_during_repair(n: Nemesis):
    if nodes := spare_nodes(n):
        old = n.cluster.processes_on(nodes)
        crash(n, "kill_node", nodes, old)
        time.sleep(n.random.uniform(0, 1.2) * n.shape.lease)
        pause_node(n)
        await_end_of(n, nodes, old, n.shape.restart_agents)


def pause_ranks_across_failover(n: Nemesis):
    """They stop in the middle of whatever they do, and go on only after their shards have left and come back."""
    node = any_node(n)
    ranks = n.cluster.ranks_on([node])
    with paused(n, "pause_ranks_across_failover", "stop_ranks", [n.cluster.ranks[r] for r in ranks], ranks=ranks):
        with paused(n, "pause_agent", "silence", list(filter(None, [n.cluster.agent(node)])), nodes=[node]):
            time.sleep(2 * n.shape.lease)
        time.sleep(3 * n.shape.lease)


def pause_during_resets(n: Nemesis):
    nodes = [any_node(n)]
    with paused(n, "pause_node", "hamper", n.cluster.processes_on(nodes), nodes=nodes):
        reset_connections(n, 1.5 * n.shape.lease)
    reset_connections(n)
