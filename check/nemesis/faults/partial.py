"""Faults that spare some of the traffic between two nodes: one protocol, or one of their two connections."""

import time

from ..nemesis import Nemesis
from .deaths import kill_node, outlast_expel
from .passing import any_length, between, cut_off, cut_one_way, isolate_machine, pause_node, shuffled_machines

TCP, UDP = ("meta l4proto tcp",), ("meta l4proto udp",)


def block_tcp(n: Nemesis):
    machine, *others = shuffled_machines(n)
    links = between([machine], n.random.choice([others, others[:1], [*others, "store"]]))
    with cut_off(n, "block_tcp", "hamper", [machine], links, TCP, datagrams_pass=True):
        time.sleep(n.random.choice([any_length(n), 0.7 * n.shape.expel]))


def expel_by_blocking_tcp(n: Nemesis):
    """Datagrams must not keep a node in the job for ever."""
    machine, *others = shuffled_machines(n)
    links = between([machine], [*others, "store"])
    blocked = cut_off(n, "expel_by_blocking_tcp", "hamper", [machine], links, TCP, datagrams_pass=True)
    outlast_expel(n, n.cluster.nodes_on(machine), blocked)


def block_udp(n: Nemesis):
    """A job runs without datagrams, and through other faults too."""
    machines = shuffled_machines(n)
    links = between(n.random.choice([machines, machines[:1]]), machines)
    with cut_off(n, "block_udp", "no_datagrams", machines, links, UDP):
        if meanwhile := n.random.choice([None, None, pause_node, isolate_machine, cut_one_way, kill_node]):
            meanwhile(n)
        else:
            time.sleep(0.4 * n.shape.expel)


def reset_one_of_two(n: Nemesis):
    """Of the two connections of each pair, the one that a given node dialled is reset over and over, from one end."""
    order = n.random.sample(n.nodes_up, len(n.nodes_up))
    nodes = order[: n.random.choice([2, len(order)])]
    pairs = [(a, b) for i, a in enumerate(nodes) for b in nodes[i + 1 :]]
    agents, ports = {node: n.cluster.agent(node) for node in nodes}, {node: n.cluster.port(node) for node in nodes}
    at_dialler, deadline = n.random.random() < 0.5, time.monotonic() + n.random.uniform(1.2, 2.5)
    dice = type(n.random)(n.random.random())  # How often it is thrown depends on timing.
    with n.fault("reset_one_of_two", "reset", nodes=nodes) as struck:
        struck()
        count = 0
        while time.monotonic() < deadline:
            a, b = dice.choice(pairs)
            if dialled := [c for c in agents[a].connections() if c.peer[1] == ports[b]]:
                count += _reset(dice.choice(dialled), agents[a], agents[b], at_dialler)
            time.sleep(dice.uniform(0, 0.02))
    n.log(note="resets", count=count)


def cut_one_of_two(n: Nemesis):
    """What one node dialled to another goes dead. One end may then reset it, and the other does not hear of that."""
    machines = shuffled_machines(n)[:2]
    a, b = (n.random.choice([x for x in n.nodes_up if n.cluster.machine_of(x) == machine]) for machine in machines)
    dialler, listener, port = n.cluster.agent(a), n.cluster.agent(b), n.cluster.port(b)
    dialled = [c for c in dialler.connections() if c.peer[1] == port]
    dice = type(n.random)(n.random.random())  # How many there are depends on timing.
    dialled = dice.choice([dialled, dice.sample(dialled, min(1, len(dialled)))])
    ports = [c.local[1] for c in dialled] if dialled and dice.random() < 0.7 else ["1-65535"]  # New ones too.
    there = tuple(f"tcp sport {own} tcp dport {port}" for own in ports)
    back = tuple(f"tcp sport {port} tcp dport {own}" for own in ports)
    only, length = n.random.choice([there, back, there + back, there + back]), any_length(n)
    with cut_off(n, "cut_one_of_two", "hamper", machines, between(machines[:1], machines[1:]), only):
        time.sleep(length / 2)
        if (at_dialler := n.random.choice([None, True, False])) is not None:
            n.log(note="resets", count=sum(_reset(c, dialler, listener, at_dialler) for c in dialled))
        time.sleep(length / 2)


def _reset(connection, dialler, listener, at_dialler: bool) -> int:
    if at_dialler:
        return dialler.reset_connections(lambda c: c == connection)
    return listener.reset_connections(lambda c: c == connection[::-1])
