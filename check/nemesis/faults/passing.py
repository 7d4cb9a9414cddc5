"""Faults that pass, and must fail no rank: resets, pauses, cuts, and outages of the view store."""

import time
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP

from ..nemesis import Nemesis
from ..processes import Process


def any_length(n: Nemesis) -> float:
    """Below the lease, around it, or well beyond it. With TCP's backoff after a cut, still short of FERRY_EXPEL."""
    lease, longest = n.shape.lease, 0.4 * n.shape.expel
    ranges = [(0.05, 0.7 * lease), (0.7 * lease, 1.5 * lease), (1.5 * lease, longest), (longest, longest)]
    return min(longest, n.random.uniform(*n.random.choice(ranges)))


def any_node(n: Nemesis) -> int:
    return n.random.choice(n.nodes_up)


def shuffled_machines(n: Nemesis) -> list[int]:
    """In random order, but those that are up come first."""
    up = set(map(n.cluster.machine_of, n.nodes_up))
    return sorted(n.random.sample(range(n.shape.machines), n.shape.machines), key=lambda machine: machine not in up)


def send(processes, signal) -> None:
    for process in processes:
        process.signal(signal)


# Resets


def reset_connections(n: Nemesis, seconds: float | None = None):
    nodes = n.random.choice([n.nodes_up, [any_node(n)]])
    processes, share = n.cluster.processes_on(nodes), n.random.choice([0.2, 1])
    deadline = time.monotonic() + (seconds or n.random.uniform(0.2, 1.5))
    dice = type(n.random)(n.random.random())  # How often it is thrown depends on timing.
    with n.fault("reset_connections", "reset", nodes=nodes) as struck:
        struck()
        count = 0
        while time.monotonic() < deadline:
            count += sum(process.reset_connections(lambda _: dice.random() < share) for process in processes)
            time.sleep(dice.uniform(0, 0.04))
    n.log(note="resets", count=count)


# Pauses


@contextmanager
def paused(n: Nemesis, kind: str, effect: str, processes: list[Process], **victims):
    with n.fault(kind, effect, **victims) as struck:
        send(processes, SIGSTOP)
        struck()
        yield
        if effect == "silence":
            n.note_shards()
        # Ranks wake before their agent, and so before it can tell them what they have missed.
        for process in reversed(processes):
            process.signal(SIGCONT)
            time.sleep(n.random.choice([0, 0.05]))


def with_launcher(n: Nemesis, machine: int) -> list[Process]:
    return [Process(n.cluster.launchers[machine].pid), *n.cluster.processes_on(n.cluster.nodes_on(machine))]


def pause_node(n: Nemesis):
    nodes = [any_node(n)]
    with paused(n, "pause_node", "silence", n.cluster.processes_on(nodes), nodes=nodes):
        time.sleep(any_length(n))


def pause_agent(n: Nemesis):
    node = any_node(n)
    with paused(n, "pause_agent", "silence", list(filter(None, [n.cluster.agent(node)])), nodes=[node]):
        time.sleep(any_length(n))


def pause_under_open_access(n: Nemesis):
    """The agent wakes deposed, with strided writes still in its sockets, while its ranks have accesses open."""
    node, quiet = any_node(n), n.cluster.directory / "quiet"
    time.sleep(1)  # For accesses that began while shards were away to end.
    quiet.touch()  # So that no other large write is ahead of the strided ones, or takes their buffers.
    time.sleep(0.3)
    with paused(n, "pause_under_open_access", "silence", list(filter(None, [n.cluster.agent(node)])), nodes=[node]):
        time.sleep(n.random.uniform(1.5, 2) * n.shape.lease)
    time.sleep(0.3)
    quiet.unlink()


def pause_rank(n: Nemesis):
    rank = n.random.choice(n.survivors)
    with paused(n, "pause_rank", "stop_ranks", [n.cluster.ranks[rank]], ranks=[rank]):
        time.sleep(any_length(n))


def pause_machine(n: Nemesis):
    machine = shuffled_machines(n)[0]
    with paused(n, "pause_machine", "silence", with_launcher(n, machine), nodes=n.cluster.nodes_on(machine)):
        time.sleep(any_length(n))


def pause_most_nodes(n: Nemesis):
    """All but one or two, whose ranks then have writes stuck at many nodes."""
    nodes = n.random.sample(n.nodes_up, max(1, len(n.nodes_up) - n.random.choice([1, 2])))
    with paused(n, "pause_most_nodes", "hamper", n.cluster.processes_on(nodes), nodes=nodes):
        time.sleep(any_length(n))


def pause_nodes_in_turn(n: Nemesis):
    """The second node stops while the first is catching up, so shards move on from mirrors that are new."""
    for node in n.random.sample(n.nodes_up, 2):
        with paused(n, "pause_in_turn", "hamper", n.cluster.processes_on([node]), nodes=[node]):
            time.sleep(n.random.uniform(1.1, 1.8) * n.shape.lease)
        time.sleep(n.random.uniform(0, 0.2))


# Cuts


@contextmanager
def cut_off(n: Nemesis, kind: str, effect: str, machines: list[int], links: set[tuple], only=("",), **facts):
    nodes = [node for machine in machines for node in n.cluster.nodes_on(machine)]
    with n.fault(kind, effect, nodes=nodes, links=sorted(links, key=str), only=only, **facts) as struck:
        name = f"cut{n.count}"
        n.cluster.network.cut(name, links, only, facts.get("resets", False))
        struck()
        yield
        if effect == "silence":
            n.note_shards()
        n.log(note="dropped", by=kind, **n.cluster.network.heal(name, links))


def between(these, those) -> set[tuple]:
    return {link for a in these for b in those for link in ((a, b), (b, a))}


def isolate_machine(n: Nemesis):
    machine, *others = shuffled_machines(n)
    with cut_off(n, "isolate_machine", "silence", [machine], between([machine], [*others, "store"])):
        time.sleep(any_length(n))


def cut_from_peers(n: Nemesis):
    machine, *others = shuffled_machines(n)
    with cut_off(n, "cut_from_peers", "hamper", [machine], between([machine], others)):
        time.sleep(any_length(n))


def cut_one_way(n: Nemesis):
    machine, *others = shuffled_machines(n)
    others = n.random.choice([others, others[:1], [*others, "store"]])
    deaf = n.random.random() < 0.5
    with cut_off(n, "cut_one_way", "hamper", [machine], {(o, machine) if deaf else (machine, o) for o in others}):
        time.sleep(any_length(n))


def cut_one_link(n: Nemesis):
    pair = shuffled_machines(n)[:2]
    with cut_off(n, "cut_one_link", "hamper", pair, between(pair[:1], pair[1:])):
        time.sleep(any_length(n))


def split_in_halves(n: Nemesis):
    machines = shuffled_machines(n)
    half = len(machines) // 2
    links = between(machines[:half], machines[half:] + n.random.choice([[], ["store"]]))
    with cut_off(n, "split_in_halves", "hamper", machines, links):
        time.sleep(any_length(n))


# The view store


@contextmanager
def store_down(n: Nemesis, kind: str, members, **facts):
    etcd, kill = n.cluster.etcd, n.random.random() < 0.5
    with n.fault(kind, "store", members=list(members), killed=kill, **facts) as struck:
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
    with store_down(n, "lose_etcd_member", [n.random.randrange(3)]):
        n.random.choice([pause_node, isolate_machine, reset_connections])(n)


def lose_etcd(n: Nemesis):
    with store_down(n, "lose_etcd", range(3)):
        if n.random.random() < 0.3:
            pause_node(n)
        else:
            time.sleep(n.random.choice([0.4, 1.2]) * n.shape.expel)
