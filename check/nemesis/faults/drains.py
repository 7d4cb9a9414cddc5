"""`ferry drain` and its undoing. They are no faults, and excuse nothing."""

import time
from contextlib import contextmanager

from ...checker.history import SECOND, SLACK
from ..nemesis import Nemesis
from .passing import any_node
from .repairing import SecondFault


def _order(n: Nemesis, node: int, *options: str) -> bool:
    others = set(n.nodes_up) - n.vacating - {node}
    answer = n.cluster.ask("drain", node, *options)
    if answer.returncode != 0:
        on_one_machine = n.shape.machines > 0 and len(set(map(n.cluster.machine_of, others))) < 2
        said = (answer.stdout + answer.stderr).decode()
        n.log(note="drain_refused", node=node, others=len(others), on_one_machine=on_one_machine, said=said)
    return answer.returncode == 0


@contextmanager
def drained(n: Nemesis, node: int, wait: bool):
    """Yields whether the job took the order, and undoes it in the end if the node is still there."""
    with n.fault("drain", "drain", nodes=[node]) as struck:
        struck()
        taken = _order(n, node, *[] if wait else ["--no-wait"])
        if taken and wait and (status := n.cluster.status()):
            roles = next(entry.get("roles", 0) for entry in status["nodes"] if entry["node"] == node)
            roles += sum(node in (shard["primary"], shard["mirror"]) for shard in status["shards"])
            n.log(note="drained", node=node, roles=roles)
        yield taken
    if taken and n.cluster.agent(node):
        with n.fault("undo_drain", "drain", nodes=[node]) as struck:
            struck()
            _order(n, node, "--undo")


def drain_and_undo(n: Nemesis):
    node = any_node(n)
    with drained(n, node, wait=True) as taken:
        time.sleep(n.random.choice([0, 1.2 * SLACK / SECOND]))
    if taken and not n.shape.long_accesses and not n.shape.fullness:
        n.await_homecoming(node)


def trouble_in_drain(n: Nemesis):
    """While memory leaves the node, or comes back."""
    node, second, on_the_way_back = any_node(n), SecondFault(n), n.random.random() < 0.4
    victims, delay = [node, any_node(n), any_node(n)], n.random.uniform(0, 0.5)
    with drained(n, node, wait=on_the_way_back):
        if not on_the_way_back:
            time.sleep(delay)
            second.any("in_drain", victims)
            second.await_end()
    if on_the_way_back:
        time.sleep(delay)
        second.any("in_undo", victims)
        second.await_end()


def crash_drained_and_another(n: Nemesis):
    """The first of them holds nothing, so for mirrored memory this is a single crash."""
    node, other = n.random.sample(n.nodes_up, 2)
    second = SecondFault(n)
    with drained(n, node, wait=True) as taken:
        if taken:
            second.crash("crash_drained", node)
            second.crash("crash_after_drained", other)
            second.await_end()
