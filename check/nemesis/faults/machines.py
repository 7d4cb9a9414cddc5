"""Faults that strike whole machines, however many nodes they have, and that outlast FERRY_EXPEL."""

import time
from contextlib import ExitStack, contextmanager
from signal import SIGKILL, SIGSTOP

from rig.processes import wait_until

from ..nemesis import PATIENCE, Nemesis
from .deaths import await_end_of
from .passing import between, cut_off, paused, send, shuffled_machines, with_launcher

LONG = 2.3  # Times FERRY_EXPEL. Some nodes are given two.


def nodes_on(n: Nemesis, machines: list[int]) -> list[int]:
    return [node for machine in machines for node in n.cluster.nodes_on(machine)]


def with_ranks(n: Nemesis) -> list[int]:
    return [m for m in shuffled_machines(n) if set(n.cluster.ranks_on(n.cluster.nodes_on(m))) - n.failed]


def links_of(n: Nemesis, machine: int) -> set[tuple]:
    return between([machine], [*(other for other in range(n.shape.machines) if other != machine), "store"])


def learn_fate_of(n: Nemesis, nodes: list[int]) -> None:
    """After a fault that may have expelled these nodes. Each of their ranks exits, or takes part in new rounds."""
    ranks = set(n.cluster.ranks_on(nodes)) - n.failed
    goal = max(n.cluster.progress(rank)["round"] for rank in n.survivors) + 2

    def undecided():
        return [r for r in ranks if n.cluster.ranks[r].alive() and n.cluster.progress(r)["round"] < goal]

    wait_until(lambda: not undecided(), n.shape.expel + PATIENCE)
    n.failed.update(rank for rank in ranks if not n.cluster.ranks[rank].alive())
    if undecided() or not n.survivors:
        n.give_up(f"the job to go on, with or without nodes {nodes}")


@contextmanager
def powered_off(n: Nemesis, kind: str, machine: int):
    """Nothing tells the others, not even a reset. It comes back empty when the block ends."""
    nodes, old, name = n.cluster.nodes_on(machine), with_launcher(n, machine), f"power{machine}"
    with n.fault(kind, "destroy", nodes=nodes) as struck:
        n.cluster.network.cut(name, links_of(n, machine))
        send(old, SIGSTOP)
        send(old, SIGKILL)
        n.cluster.launchers.pop(machine).wait()
        struck()
    n.failed.update(n.cluster.ranks_on(nodes))
    yield
    n.await_rounds(f"the job to go on without machine {machine}")
    n.cluster.network.heal(name, links_of(n, machine))
    n.cluster.launch(machine, rejoin=True)
    await_end_of(n, nodes, old, restarted=True)


def flap_machine(n: Nemesis):
    """Its link is mostly down. In the moments when it is up, its nodes must expel nobody."""
    machine = shuffled_machines(n)[0]
    nodes, links = n.cluster.nodes_on(machine), links_of(n, machine)
    if not n.can_spare(nodes):
        return
    deadline = time.monotonic() + LONG * n.shape.expel
    with n.fault("flap_machine", "hamper", nodes=nodes, links=sorted(links, key=str)) as struck:
        struck()
        while time.monotonic() < deadline:
            n.cluster.network.cut("flap", links)
            time.sleep(n.random.uniform(0.25, 0.35) * n.shape.expel)
            n.cluster.network.heal("flap", links)
            time.sleep(n.random.uniform(0.1, 0.9) * n.shape.lease)
    learn_fate_of(n, nodes)


def _part(n: Nemesis, kind: str, these: list[int], those: list[int]) -> None:
    sides = [nodes_on(n, these), nodes_on(n, those)]
    with cut_off(n, kind, "hamper", these + those, between(these, those), sides=sides):
        time.sleep(LONG * n.shape.expel)
    learn_fate_of(n, nodes_on(n, these + those))


def part_machines(n: Nemesis):
    """One machine is cut from one or two others, and all reach the view store. Only one side may fail."""
    machine, *others = with_ranks(n)
    others = others[: n.random.choice([1, 2])]
    if others and all(n.can_spare(nodes_on(n, side)) for side in ([machine], others)):
        _part(n, "part_machines", [machine], others)


def expel_machine_by_pause(n: Nemesis):
    machine = shuffled_machines(n)[0]
    nodes = n.cluster.nodes_on(machine)
    if n.can_spare(nodes):
        with paused(n, "expel_machine_by_pause", "silence", with_launcher(n, machine), nodes=nodes):
            time.sleep(LONG * n.shape.expel)
        learn_fate_of(n, nodes)


def crash_in_long_pause(n: Nemesis):
    """One machine stops, and another crashes before anything is copied. The first then has the only copy of much."""
    if len(order := with_ranks(n)) < 3:
        return
    sleeper, victim = order[:2]
    with ExitStack() as off:
        with paused(n, "long_pause", "hamper", with_launcher(n, sleeper), nodes=n.cluster.nodes_on(sleeper)):
            off.enter_context(powered_off(n, "crash_in_long_pause", victim))
            time.sleep(LONG * n.shape.expel)
        learn_fate_of(n, n.cluster.nodes_on(sleeper))


def _await_mirrors(n: Nemesis, gone: list[int]) -> None:
    """By `ferry status`, since rounds stand still until the machine is expelled."""

    def protected():
        shards = n.note_shards() or ()
        noticed = set(n.cluster.ranks_on(gone)) <= {shard["rank"] for shard in shards}
        holders = {shard[role] for shard in shards for role in ("primary", "mirror")}
        return noticed and all(shard["state"] in ("moved", "lost") for shard in shards) and not holders & set(gone)

    time.sleep(2 * n.shape.lease)
    n.expect(f"new mirrors for the memory of nodes {gone}", protected)


def leave_one_machine(n: Nemesis):
    """The end of a job. Each machine goes as soon as all has a mirror again, and the last but one in several ways."""
    order = with_ranks(n)
    if len(order) < 2:
        return
    first, second = order[:2]
    with ExitStack() as off:
        for machine in set(range(n.shape.machines)) - {first, second}:
            off.enter_context(powered_off(n, "leave_two_machines", machine))
            _await_mirrors(n, n.cluster.nodes_on(machine))
        ending = n.cluster.seed % 3
        if ending == 0:
            off.enter_context(powered_off(n, "crash_last_machine_but_one", second))
        elif ending == 1:  # Ranks go on writing, and the copies on the paused machine must still count.
            with paused(n, "pause_machine", "hamper", with_launcher(n, first), nodes=n.cluster.nodes_on(first)):
                time.sleep(0.4 * n.shape.expel)
                off.enter_context(powered_off(n, "crash_in_machine_pause", second))
        else:
            n.await_recovery()
            _part(n, "part_last_two_machines", [first], [second])
