"""Faults that fail ranks: crashes, restarts, and silences that outlast FERRY_EXPEL."""

import time
from signal import SIGKILL, SIGSTOP

from ..nemesis import Nemesis
from ..processes import Process
from .passing import any_length, any_node, between, cut_off, paused, reset_connections, send, shuffled_machines
from .passing import with_launcher


def spare_nodes(n: Nemesis, count: int = 1) -> list[int]:
    nodes = n.random.sample(n.nodes_up, min(count, len(n.nodes_up)))
    if 0 in n.nodes_up and 0 not in nodes and n.random.random() < 0.2:
        nodes[0] = 0  # It has rank 0, the busiest counter and a mutex.
    return nodes if n.can_spare(nodes) else []


def crash(n: Nemesis, kind: str, nodes: list[int], processes: list[Process]) -> None:
    with n.fault(kind, "destroy", nodes=nodes) as struck:
        send(processes, SIGSTOP)  # So that none sees another die.
        send(processes, SIGKILL)
        struck()
    _write_off(n, nodes)


def _write_off(n: Nemesis, nodes: list[int]) -> None:
    n.failed.update(n.cluster.ranks_on(nodes))


def await_end_of(n: Nemesis, nodes: list[int], old: list[Process], restarted: bool) -> None:
    ranks = [n.cluster.ranks[rank] for rank in n.cluster.ranks_on(nodes)]
    n.expect(f"the ranks of nodes {nodes} to learn that they have failed", lambda: not any(r.alive() for r in ranks))
    if restarted:
        with n.fault("restart", "restart", nodes=nodes) as struck:
            struck()
            n.expect(
                f"nodes {nodes} to rejoin", lambda: all(n.cluster.agent(node) not in (None, *old) for node in nodes)
            )


def kill_rank(n: Nemesis, rank: int | None = None, kind: str = "kill_rank"):
    rank = n.random.choice(n.survivors) if rank is None else rank
    if n.can_spare([rank // n.shape.ranks_per_node]):
        with n.fault(kind, "kill_ranks", ranks=[rank]) as struck:
            n.cluster.ranks[rank].signal(SIGKILL)
            struck()
        n.failed.add(rank)


def kill_agent(n: Nemesis):
    if (nodes := spare_nodes(n)) and (agent := n.cluster.agent(nodes[0])):
        crash(n, "kill_agent", nodes, [agent])
        await_end_of(n, nodes, [agent], n.shape.restart_agents)


def kill_node(n: Nemesis, count: int = 1):
    nodes = spare_nodes(n, count)
    old = n.cluster.processes_on(nodes)
    for node in nodes:
        crash(n, "kill_node", [node], n.cluster.processes_on([node]))
        time.sleep(n.random.choice([0, n.random.uniform(0, 1.5 * n.shape.lease)]))
    if nodes:
        await_end_of(n, nodes, old, n.shape.restart_agents)


def kill_process_group(n: Nemesis):
    """Wrapped ranks are outside their node's group. They live on, and go on reading what their node held.

    One of them does nothing else, since any call that needs the agent would tell it what has happened.
    """
    nodes = spare_nodes(n)
    if not (ranks := sorted(set(n.cluster.ranks_on(nodes)) - n.failed)):
        return
    old, hush = n.cluster.processes_on(nodes), n.cluster.directory / f"rank-{ranks[0]}.hush"
    with n.fault("hush_rank", "stop_ranks", ranks=ranks[:1]) as struck:
        hush.touch()
        struck()
        time.sleep(n.shape.timeout + 0.3)  # For its last lock to give up.
    with n.fault("kill_process_group", "destroy", nodes=nodes) as struck:
        n.cluster.kill_group(nodes[0])
        struck()
    _write_off(n, nodes)
    time.sleep(n.shape.lease)
    hush.unlink()
    await_end_of(n, nodes, old, n.shape.restart_agents)


def kill_two_nodes(n: Nemesis):
    kill_node(n, 2)


def kill_node_during_resets(n: Nemesis):
    reset_connections(n, 0.3)
    kill_node(n)


def kill_machine(n: Nemesis):
    """Nothing tells the others, not even a reset. It comes back empty, before or after they have given it up."""
    machine, *others = shuffled_machines(n)
    nodes = n.cluster.nodes_on(machine)
    if not n.can_spare(nodes):
        return
    old, links = with_launcher(n, machine), between([machine], [*others, "store"])
    with n.fault("kill_machine", "destroy", nodes=nodes) as struck:
        n.cluster.network.cut("power", links)
        time.sleep(n.random.uniform(0, 0.3))
        send(old, SIGSTOP)
        send(old, SIGKILL)
        n.cluster.launchers.pop(machine).wait()
        struck()
        _write_off(n, nodes)
        if n.random.random() < 0.5:
            n.await_rounds(f"the job to go on without machine {machine}")
        else:
            time.sleep(any_length(n))
        n.cluster.network.heal("power", links)
    n.cluster.launch(machine, rejoin=True)
    await_end_of(n, nodes, old, restarted=True)


def outlast_expel(n: Nemesis, nodes: list[int], silence) -> None:
    if not n.can_spare(nodes) or not set(n.cluster.ranks_on(nodes)) - n.failed:
        return
    old = n.cluster.processes_on(nodes)
    with silence:
        _write_off(n, nodes)
        n.await_rounds(f"the job to expel nodes {nodes}")
    await_end_of(n, nodes, old, restarted=False)


def expel_by_pause(n: Nemesis):
    nodes = [any_node(n)]
    outlast_expel(n, nodes, paused(n, "expel_by_pause", "silence", n.cluster.processes_on(nodes), nodes=nodes))


def expel_by_cut(n: Nemesis):
    machine, *others = shuffled_machines(n)
    links = between([machine], [*others, "store"])
    outlast_expel(n, n.cluster.nodes_on(machine), cut_off(n, "expel_by_cut", "silence", [machine], links))
