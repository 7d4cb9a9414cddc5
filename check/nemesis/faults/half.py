"""Nodes that answer pings and move no data, and their opposite: a healthy node on a link that is full."""

import time
from contextlib import ExitStack, contextmanager

from rig.processes import wait_until

from ...checker.history import SECOND, SLACK
from ..nemesis import Nemesis
from ..processes import thread_stopped
from .deaths import outlast_expel
from .passing import any_length, any_node, between, cut_off, shuffled_machines


@contextmanager
def _large_packets_lost(n: Nemesis, kind: str, machine: int, others: list[int]):
    only = (f"meta length > {n.random.choice([600, 1400])}",)
    with cut_off(n, kind, "half", [machine], between([machine], others), only):
        yield


@contextmanager
def _out_of_descriptors(n: Nemesis, kind: str, node: int):
    """Its connections for data are then reset, and it can neither dial nor accept new ones."""
    agent = n.cluster.agent(node)
    with n.fault(kind, "half", nodes=[node]) as struck, agent.without_descriptors():
        n.log(note="resets", count=agent.reset_data_connections())
        struck()
        yield


@contextmanager
def _lane_stuck(n: Nemesis, kind: str, node: int):
    lanes = n.cluster.agent(node).threads_named("lane")
    with n.fault(kind, "half", nodes=[node]) as struck, thread_stopped(lanes[int(n.random.random() * len(lanes))]):
        struck()
        yield


def _pass(n: Nemesis, nodes: list[int], trouble) -> None:
    """It ends soon, or only once the node must have lost its shards."""
    if n.can_spare(nodes):
        with trouble:
            time.sleep(n.random.choice([any_length(n), *2 * [(n.times.half_failure + 1.1 * SLACK) / SECOND]]))


def lose_large_packets(n: Nemesis):
    machine, *others = shuffled_machines(n)
    _pass(n, n.cluster.nodes_on(machine), _large_packets_lost(n, "lose_large_packets", machine, others))


def expel_by_losing_large_packets(n: Nemesis):
    machine, *others = shuffled_machines(n)
    trouble = _large_packets_lost(n, "expel_by_losing_large_packets", machine, others)
    outlast_expel(n, n.cluster.nodes_on(machine), trouble)


def exhaust_descriptors(n: Nemesis):
    node = any_node(n)
    _pass(n, [node], _out_of_descriptors(n, "exhaust_descriptors", node))


def expel_by_exhausting_descriptors(n: Nemesis):
    node = any_node(n)
    outlast_expel(n, [node], _out_of_descriptors(n, "expel_by_exhausting_descriptors", node))


def stick_lane(n: Nemesis):
    node = any_node(n)
    _pass(n, [node], _lane_stuck(n, "stick_lane", node))


def expel_by_sticking_lane(n: Nemesis):
    node = any_node(n)
    outlast_expel(n, [node], _lane_stuck(n, "expel_by_sticking_lane", node))


@contextmanager
def _store_cut_off(n: Nemesis, kind: str, machine: int):
    """The job carries on until the machine is expelled, so its rounds tell nothing."""
    ranks = set(n.cluster.ranks_on(n.cluster.nodes_on(machine)))

    def is_expelled() -> bool:
        status = n.cluster.status()
        return status is not None and ranks <= set(status["failed_ranks"])

    with cut_off(n, kind, "hamper", [machine], between([machine], ["store"])):
        time.sleep(n.times.half_failure / SECOND + 2 * n.shape.expel)
        yield
        n.expect(f"the job to expel machine {machine}", is_expelled)


def expel_by_cutting_off_store(n: Nemesis):
    machine = shuffled_machines(n)[0]
    outlast_expel(n, n.cluster.nodes_on(machine), _store_cut_off(n, "expel_by_cutting_off_store", machine))


def fill_link(n: Nemesis):
    """The load offers far more than the link carries, for longer than FERRY_EXPEL. No rank may fail."""
    machines, mbit = shuffled_machines(n), n.random.choice([30, 100])
    listed = {shard["rank"]: shard["primary"] for shard in n.note_shards() or ()}
    machine = min(machines, key=lambda one: one in n.slow)
    serves = any(listed.get(rank, rank // n.shape.ranks_per_node) == machine for rank in n.cluster.ranks)
    may_shed = n.shape.nodes_per_launcher == 1 and len(n.nodes_up) >= 4 and not n.vacating and not n.shape.fullness
    may_shed = may_shed and machine not in n.slow  # Or an eviction of an earlier fault would pass for one of this.
    with n.fault("fill_link", "slow", nodes=n.cluster.nodes_on(machine), mbit=mbit) as struck:
        with n.cluster.network.throttled(machine, mbit):
            struck()
            time.sleep(1.3 * n.shape.expel)
            if may_shed and serves:
                did = wait_until(lambda: n.note_shards() is not None and n.evictions.get(machine, 0) > 0, n.shape.expel)
                n.log(note="should_shed", node=machine, mbit=mbit, did=did)


def fill_all_links(n: Nemesis):
    """Every node sends to the same few targets, and every link is full. The job must go on meanwhile."""
    mbit = n.random.choice([50, 200])
    with n.fault("fill_all_links", "slow", nodes=n.nodes_up, mbit=mbit) as struck, ExitStack() as links:
        for machine in range(n.shape.machines):
            links.enter_context(n.cluster.network.throttled(machine, mbit))
        struck()
        time.sleep(1.3 * n.shape.expel)
        n.await_rounds("the job to go on over full links")


def choke_all_links(n: Nemesis):
    """So slow that connections time out, and a round need not end. But bytes move, and no rank may fail."""
    with n.fault("choke_all_links", "slow", nodes=n.nodes_up, mbit=20) as struck, ExitStack() as links:
        for machine in range(n.shape.machines):
            links.enter_context(n.cluster.network.throttled(machine, 20))
        struck()
        time.sleep(2.5 * n.shape.expel)
