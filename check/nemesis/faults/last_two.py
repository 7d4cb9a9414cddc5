"""The end of a job without restarts: it is cut down to two nodes, which lose touch, and then to one."""

import time
from contextlib import ExitStack

from rig.processes import wait_until

from ..nemesis import PATIENCE, Nemesis
from . import passing
from .deaths import await_end_of, crash
from .passing import between, cut_off, paused


def leave_one_node(n: Nemesis):
    """Each fault follows the last one's repair. Nothing may come after this."""
    with_ranks = sorted({rank // n.shape.ranks_per_node for rank in n.survivors})
    a, *others = n.random.sample(with_ranks, len(with_ranks))
    b = min(others, key=lambda node: n.cluster.machine_of(node) == n.cluster.machine_of(a))
    for node in sorted(set(n.nodes_up) - {a, b}):
        _crash(n, "leave_two_nodes", node)
        n.await_recovery()
    n.log(note="last_two")
    troubles, endings = [passing.pause_node, passing.pause_nodes_in_turn], [_crash_one, _expel_one, _crash_in_pause]
    if n.shape.machines:
        troubles += [passing.isolate_machine, passing.cut_from_peers, passing.cut_one_way]
        endings += [_part_for_good]
    for trouble in n.random.sample(troubles, 2):
        trouble(n)
        n.await_recovery()
    if n.cluster.seed % 3 == 0:
        _silence_the_only_copy(n, a, b)
        n.await_recovery()
    n.random.choice([*endings, _crash_in_pause])(n, a, b)
    n.await_rounds("the last node to go on alone")
    n.log(note="alone")
    n.await_rounds("the last node to go on alone")


def _crash(n: Nemesis, kind: str, node: int) -> None:
    old = n.cluster.processes_on([node])
    crash(n, kind, [node], old)
    await_end_of(n, [node], old, restarted=False)


def _crash_one(n: Nemesis, _: int, b: int) -> None:
    _crash(n, "crash_last_but_one", b)


def _expel_one(n: Nemesis, _: int, b: int) -> None:
    old = n.cluster.processes_on([b])
    with paused(n, "expel_last_but_one", "silence", old, nodes=[b]):
        n.failed.update(n.cluster.ranks_on([b]))
        n.await_rounds(f"the job to expel node {b}")
    await_end_of(n, [b], old, restarted=False)


def _silence_the_only_copy(n: Nemesis, a: int, b: int) -> None:
    """Node a goes on alone, and stops before b returns. So b must wait for it, for up to twice FERRY_EXPEL."""
    with ExitStack() as a_is_paused:
        with paused(n, "pause_node", "silence", n.cluster.processes_on([b]), nodes=[b]):
            time.sleep(0.4 * n.shape.expel)
            shards = n.note_shards() or []
            if {shard["rank"] for shard in shards if shard["state"] == "unprotected"} != set(n.cluster.ranks):
                return
            processes = n.cluster.processes_on([a])
            a_is_paused.enter_context(paused(n, "pause_only_copy", "hamper", processes, nodes=[a], only_copy=True))
        time.sleep(1.3 * n.shape.expel)


def _part_for_good(n: Nemesis, a: int, b: int) -> None:
    """Both still reach the view store, so either may notice first. Exactly one must go on."""
    machines = [n.cluster.machine_of(node) for node in (a, b)]

    def gone():
        return [x for x in (a, b) if not any(n.cluster.ranks[rank].alive() for rank in n.cluster.ranks_on([x]))]

    with cut_off(n, "part_last_two", "hamper", machines, between(machines[:1], machines[1:])):
        if not wait_until(gone, n.shape.expel + PATIENCE):
            n.give_up("one of the last two nodes to expel the other")
        n.failed.update(n.cluster.ranks_on(gone()[:1]))


def _crash_in_pause(n: Nemesis, a: int, b: int) -> None:
    """Node a goes on alone while ranks write, and crashes before b returns. The copies on b must still count."""
    old = n.cluster.processes_on([a])
    with paused(n, "pause_node", "silence", n.cluster.processes_on([b]), nodes=[b]):
        time.sleep(0.4 * n.shape.expel)
        crash(n, "crash_in_pause", [a], old)
    await_end_of(n, [a], old, restarted=False)
