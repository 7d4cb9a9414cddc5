"""Many short faults at once, in no order, and without a wait for the job to recover."""

import time
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from signal import SIGCONT, SIGSTOP

from ..nemesis import Nemesis
from ..processes import thread_stopped
from .deaths import await_end_of, crash, kill_rank, spare_nodes
from .machines import powered_off
from .passing import any_node, between, cut_off, paused, shuffled_machines

MOST_AT_ONCE = 4

# Each of these gives what the fault takes for itself, and the fault.


def _node(n: Nemesis):
    node = any_node(n)
    processes = n.cluster.processes_on([node])[: n.random.choice([1, None])]
    return node, paused(n, "storm_pause", "hamper", processes, nodes=[node])


def _rank(n: Nemesis):
    rank = n.random.choice(n.survivors)
    return rank // n.shape.ranks_per_node, paused(n, "storm_rank", "stop_ranks", [n.cluster.ranks[rank]], ranks=[rank])


def _thread(n: Nemesis):
    node, which = any_node(n), n.random.random()

    @contextmanager
    def stopped():
        with n.fault("storm_thread", "hamper", nodes=[node]) as struck, ExitStack() as held:
            with suppress(OSError, IndexError):  # It may have ended.
                threads = agent.threads_named("") if (agent := n.cluster.agent(node)) else []
                held.enter_context(thread_stopped(threads[int(which * len(threads))]))
            struck()
            yield

    return node, stopped()


def _launcher(n: Nemesis):
    machine = n.random.choice(list(n.cluster.launchers))
    launcher = [n.cluster.launcher(machine)]
    return f"launcher {machine}", paused(n, "storm_launcher", "hamper", launcher, nodes=n.cluster.nodes_on(machine))


@contextmanager
def _resetting(n: Nemesis, node: int):
    with n.fault("storm_reset", "reset", nodes=[node]) as struck:
        struck()
        for process in n.cluster.processes_on([node]):
            process.reset_connections(lambda _: True)
    yield


def _reset(n: Nemesis):
    return "reset", _resetting(n, any_node(n))


def _cut(n: Nemesis):
    machine, *others = shuffled_machines(n)
    others = others[: n.random.choice([1, None])]
    links = between([machine], others + n.random.choice([[], ["store"]]))
    links = n.random.choice([links, *({link for link in links if link[end] == machine} for end in (0, 1))])
    only = n.random.choice(["", "", "meta l4proto tcp", "meta length > 600", "numgen random mod 4 == 0"])
    return f"cut {machine}", cut_off(n, "storm_cut", "hamper", [machine, *others], links, (only,))


@contextmanager
def _members_stopped(n: Nemesis, members: list):
    with n.fault("storm_store", "store") as struck:
        for member in members:
            member.send_signal(SIGSTOP)
        struck()
        yield
        for member in members:
            member.send_signal(SIGCONT)


def _store(n: Nemesis):
    return "store", _members_stopped(n, n.random.sample(list(n.cluster.etcd.members.values()), n.random.choice([1, 3])))


def _own_member(n: Nemesis):
    machine = n.random.choice(list(n.cluster.launchers))
    return f"member {machine}", paused(n, "storm_store", "store", n.cluster.launcher(machine).children_named("etcd"))


@contextmanager
def _draining(n: Nemesis, node: int):
    """It is no fault. The orders may wait for one, so they are given from a thread. Either may be refused."""
    n.log(note="storm_drain", node=node)
    n.orders.submit(n.cluster.ask, "drain", node, "--no-wait")
    yield
    n.orders.submit(n.cluster.ask, "drain", node, "--undo")


def _drain(n: Nemesis):
    return "drain", _draining(n, any_node(n))


def _rage(n: Nemesis, until: float, raging: dict) -> None:
    kinds = [_node, _node, _node, _rank, _thread, _thread, _launcher, _reset, _drain]
    kinds += [_cut] * 4 * bool(n.shape.machines) + [_store] * bool(n.cluster.etcd) + [_own_member] * n.shape.own_log
    while (now := time.monotonic()) < until:
        for key in [key for key, (end, _) in raging.items() if end < now]:
            raging.pop(key)[1].close()
        key, fault = n.random.choice(kinds)(n)
        if key not in raging and len(raging) < MOST_AT_ONCE:
            raging[key] = now + n.random.uniform(0, n.random.choice([1, 2.5])) * n.shape.lease, ExitStack()
            raging[key][1].enter_context(fault)
        time.sleep(n.random.expovariate(3 / n.shape.lease))


def storm(n: Nemesis, *blows):
    """It is short enough for no rank to fail, even if one node is silent throughout."""
    start, length, raging = time.monotonic(), 0.4 * n.shape.expel, {}
    for blow, moment in zip(blows, sorted(n.random.uniform(0.2, 0.9) for _ in blows)):
        _rage(n, start + moment * length, raging)
        blow()
    _rage(n, start + length, raging)
    for _, fault in raging.values():
        fault.close()
    n.orders.submit(lambda: None).result()


def kill_rank_in_storm(n: Nemesis):
    storm(n, lambda: kill_rank(n))


def crash_in_storm(n: Nemesis):
    if nodes := spare_nodes(n):
        old = n.cluster.processes_on(nodes)
        storm(n, lambda: crash(n, "crash_in_storm", nodes, old))
        await_end_of(n, nodes, old, n.shape.restart_agents)


def crash_two_in_storm(n: Nemesis):
    """Memory may be lost, but only what had no confirmed write between the two."""
    if nodes := spare_nodes(n, 2):
        old = n.cluster.processes_on(nodes)
        storm(n, *(partial(crash, n, "crash_in_storm", [node], n.cluster.processes_on([node])) for node in nodes))
        await_end_of(n, nodes, old, n.shape.restart_agents)


def power_off_in_storm(n: Nemesis):
    machine = shuffled_machines(n)[0]
    if n.can_spare(n.cluster.nodes_on(machine)):
        with ExitStack() as off:
            storm(n, lambda: off.enter_context(powered_off(n, "power_off_in_storm", machine)))
