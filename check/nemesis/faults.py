"""The faults. Each picks its victims, strikes, and heals what can be healed. One that finds no victim does nothing."""

import time
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP

from .nemesis import Nemesis
from .processes import Process


def _length(n: Nemesis) -> float:
    """Below the lease, around it, or well beyond it. With TCP's backoff after a cut, still short of FERRY_EXPEL."""
    lease, longest = n.shape.lease, 0.4 * n.shape.expel
    ranges = [(0.05, 0.7 * lease), (0.7 * lease, 1.5 * lease), (1.5 * lease, longest), (longest, longest)]
    return min(longest, n.random.uniform(*n.random.choice(ranges)))


def _node(n: Nemesis) -> int:
    return n.random.choice(n.nodes_up)


def _machines(n: Nemesis) -> list[int]:
    """In random order, but those that are up come first."""
    up = set(map(n.cluster.machine_of, n.nodes_up))
    return sorted(n.random.sample(range(n.shape.machines), n.shape.machines), key=lambda machine: machine not in up)


def _send(processes, signal) -> None:
    for process in processes:
        process.signal(signal)


# Resets


def reset_connections(n: Nemesis, seconds: float | None = None):
    nodes = n.random.choice([n.nodes_up, [_node(n)]])
    processes, share = n.cluster.processes_on(nodes), n.random.choice([0.2, 1])
    deadline = time.monotonic() + (seconds or n.random.uniform(0.2, 1.5))
    dice = type(n.random)(n.random.random())  # How often it is thrown depends on timing.
    with n.fault("reset_connections", "reset", nodes=nodes) as struck:
        struck()
        count = 0
        while time.monotonic() < deadline:
            count += sum(process.reset_connections(lambda: dice.random() < share) for process in processes)
            time.sleep(dice.uniform(0, 0.04))
    n.log(note="resets", count=count)


# Pauses


@contextmanager
def _paused(n: Nemesis, kind: str, effect: str, processes: list[Process], **victims):
    with n.fault(kind, effect, **victims) as struck:
        _send(processes, SIGSTOP)
        struck()
        yield
        # Ranks wake before their agent, and so before it can tell them what they have missed.
        for process in reversed(processes):
            process.signal(SIGCONT)
            time.sleep(n.random.choice([0, 0.05]))


def _with_launcher(n: Nemesis, machine: int) -> list[Process]:
    return [Process(n.cluster.launchers[machine].pid), *n.cluster.processes_on(n.cluster.nodes_on(machine))]


def pause_node(n: Nemesis):
    nodes = [_node(n)]
    with _paused(n, "pause_node", "silence", n.cluster.processes_on(nodes), nodes=nodes):
        time.sleep(_length(n))


def pause_agent(n: Nemesis):
    node = _node(n)
    with _paused(n, "pause_agent", "silence", list(filter(None, [n.cluster.agent(node)])), nodes=[node]):
        time.sleep(_length(n))


def pause_rank(n: Nemesis):
    rank = n.random.choice(n.survivors)
    with _paused(n, "pause_rank", "stop_ranks", [n.cluster.ranks[rank]], ranks=[rank]):
        time.sleep(_length(n))


def pause_machine(n: Nemesis):
    machine = _machines(n)[0]
    with _paused(n, "pause_machine", "silence", _with_launcher(n, machine), nodes=n.cluster.nodes_on(machine)):
        time.sleep(_length(n))


def pause_nodes_in_turn(n: Nemesis):
    """The second node stops while the first is catching up, so shards move on from mirrors that are new."""
    for node in n.random.sample(n.nodes_up, 2):
        with _paused(n, "pause_in_turn", "hamper", n.cluster.processes_on([node]), nodes=[node]):
            time.sleep(n.random.uniform(1.1, 1.8) * n.shape.lease)
        time.sleep(n.random.uniform(0, 0.2))


# Cuts


@contextmanager
def _cut(n: Nemesis, kind: str, effect: str, machines: list[int], links: set[tuple]):
    nodes = [node for machine in machines for node in n.cluster.nodes_on(machine)]
    with n.fault(kind, effect, nodes=nodes, links=sorted(links, key=str)) as struck:
        name = f"cut{n.count}"
        n.cluster.network.cut(name, links)
        struck()
        yield
        n.cluster.network.heal(name, links)


def _between(these, those) -> set[tuple]:
    return {link for a in these for b in those for link in ((a, b), (b, a))}


def isolate_machine(n: Nemesis):
    machine, *others = _machines(n)
    with _cut(n, "isolate_machine", "silence", [machine], _between([machine], [*others, "store"])):
        time.sleep(_length(n))


def cut_from_peers(n: Nemesis):
    machine, *others = _machines(n)
    with _cut(n, "cut_from_peers", "hamper", [machine], _between([machine], others)):
        time.sleep(_length(n))


def cut_one_way(n: Nemesis):
    machine, *others = _machines(n)
    others = n.random.choice([others, others[:1], [*others, "store"]])
    deaf = n.random.random() < 0.5
    with _cut(n, "cut_one_way", "hamper", [machine], {(o, machine) if deaf else (machine, o) for o in others}):
        time.sleep(_length(n))


def cut_one_link(n: Nemesis):
    pair = _machines(n)[:2]
    with _cut(n, "cut_one_link", "hamper", pair, _between(pair[:1], pair[1:])):
        time.sleep(_length(n))


def split_in_halves(n: Nemesis):
    machines = _machines(n)
    half = len(machines) // 2
    links = _between(machines[:half], machines[half:] + n.random.choice([[], ["store"]]))
    with _cut(n, "split_in_halves", "hamper", machines, links):
        time.sleep(_length(n))


# The view store


@contextmanager
def _store_down(n: Nemesis, kind: str, members):
    etcd, kill = n.cluster.etcd, n.random.random() < 0.5
    with n.fault(kind, "store", members=list(members), killed=kill) as struck:
        for i in members:
            etcd.members[i].send_signal(SIGKILL if kill else SIGSTOP)
        struck()
        yield
        for i in members:
            if kill:
                etcd.members[i].wait()
                etcd.start(i)
            else:
                etcd.members[i].send_signal(SIGCONT)
        n.expect("etcd to come back", etcd.healthy)


def lose_etcd_member(n: Nemesis):
    with _store_down(n, "lose_etcd_member", [n.random.randrange(3)]):
        n.random.choice([pause_node, isolate_machine, reset_connections])(n)


def lose_etcd(n: Nemesis):
    with _store_down(n, "lose_etcd", range(3)):
        if n.random.random() < 0.3:
            pause_node(n)
        else:
            time.sleep(n.random.choice([0.4, 1.2]) * n.shape.expel)


# Deaths


def _spare_nodes(n: Nemesis, count: int = 1) -> list[int]:
    nodes = n.random.sample(n.nodes_up, min(count, len(n.nodes_up)))
    if 0 in n.nodes_up and 0 not in nodes and n.random.random() < 0.2:
        nodes[0] = 0  # It has rank 0, the busiest counter and a mutex.
    return nodes if n.can_spare(nodes) else []


def _crash(n: Nemesis, kind: str, nodes: list[int], processes: list[Process]) -> None:
    with n.fault(kind, "destroy", nodes=nodes) as struck:
        _send(processes, SIGSTOP)  # So that none sees another die.
        _send(processes, SIGKILL)
        struck()
    _write_off(n, nodes)


def _write_off(n: Nemesis, nodes: list[int]) -> None:
    n.failed.update(n.cluster.ranks_on(nodes))


def _await_end_of(n: Nemesis, nodes: list[int], old: list[Process], restarted: bool) -> None:
    ranks = [n.cluster.ranks[rank] for rank in n.cluster.ranks_on(nodes)]
    n.expect(f"the ranks of nodes {nodes} to learn that they have failed", lambda: not any(r.alive() for r in ranks))
    if restarted:
        with n.fault("restart", "restart", nodes=nodes) as struck:
            struck()
            n.expect(
                f"nodes {nodes} to rejoin", lambda: all(n.cluster.agent(node) not in (None, *old) for node in nodes)
            )


def kill_rank(n: Nemesis):
    rank = n.random.choice(n.survivors)
    if n.can_spare([rank // n.shape.ranks_per_node]):
        with n.fault("kill_rank", "kill_ranks", ranks=[rank]) as struck:
            n.cluster.ranks[rank].signal(SIGKILL)
            struck()
        n.failed.add(rank)


def kill_agent(n: Nemesis):
    if (nodes := _spare_nodes(n)) and (agent := n.cluster.agent(nodes[0])):
        _crash(n, "kill_agent", nodes, [agent])
        _await_end_of(n, nodes, [agent], n.shape.restart_agents)


def kill_node(n: Nemesis, count: int = 1):
    nodes = _spare_nodes(n, count)
    old = n.cluster.processes_on(nodes)
    for node in nodes:
        _crash(n, "kill_node", [node], n.cluster.processes_on([node]))
        time.sleep(n.random.choice([0, n.random.uniform(0, 1.5 * n.shape.lease)]))
    if nodes:
        _await_end_of(n, nodes, old, n.shape.restart_agents)


def kill_two_nodes(n: Nemesis):
    kill_node(n, 2)


def kill_node_during_resets(n: Nemesis):
    reset_connections(n, 0.3)
    kill_node(n)


def kill_machine(n: Nemesis):
    """Nothing tells the others, not even a reset. It comes back empty, before or after they have given it up."""
    machine, *others = _machines(n)
    nodes = n.cluster.nodes_on(machine)
    if not n.can_spare(nodes):
        return
    old, links = _with_launcher(n, machine), _between([machine], [*others, "store"])
    with n.fault("kill_machine", "destroy", nodes=nodes) as struck:
        n.cluster.network.cut("power", links)
        time.sleep(n.random.uniform(0, 0.3))
        _send(old, SIGSTOP)
        _send(old, SIGKILL)
        n.cluster.launchers.pop(machine).wait()
        struck()
        _write_off(n, nodes)
        if n.random.random() < 0.5:
            n.await_rounds(f"the job to go on without machine {machine}")
        else:
            time.sleep(_length(n))
        n.cluster.network.heal("power", links)
    n.cluster.launch(machine, rejoin=True)
    _await_end_of(n, nodes, old, restarted=True)


def _outlast_expel(n: Nemesis, nodes: list[int], silence) -> None:
    if not n.can_spare(nodes) or not set(n.cluster.ranks_on(nodes)) - n.failed:
        return
    old = n.cluster.processes_on(nodes)
    with silence:
        _write_off(n, nodes)
        n.await_rounds(f"the job to expel nodes {nodes}")
    _await_end_of(n, nodes, old, restarted=False)


def expel_by_pause(n: Nemesis):
    nodes = [_node(n)]
    _outlast_expel(n, nodes, _paused(n, "expel_by_pause", "silence", n.cluster.processes_on(nodes), nodes=nodes))


def expel_by_cut(n: Nemesis):
    machine, *others = _machines(n)
    links = _between([machine], [*others, "store"])
    _outlast_expel(n, n.cluster.nodes_on(machine), _cut(n, "expel_by_cut", "silence", [machine], links))


# How often each is drawn.
ANYWHERE = {
    reset_connections: 5,
    pause_node: 4,
    pause_agent: 3,
    pause_rank: 2,
    pause_nodes_in_turn: 2,
    kill_rank: 2,
    kill_agent: 1.5,
    kill_node: 2,
    kill_node_during_resets: 0.5,
    kill_two_nodes: 0.5,
    expel_by_pause: 0.7,
}
ON_MACHINES = {
    pause_machine: 1,
    isolate_machine: 4,
    cut_from_peers: 2,
    cut_one_way: 3,
    cut_one_link: 2,
    split_in_halves: 2,
    lose_etcd_member: 1.5,
    lose_etcd: 1,
    kill_machine: 2,
    expel_by_cut: 0.7,
}
BY_NAME = {fault.__name__: fault for fault in ANYWHERE | ON_MACHINES}
