"""Faults that are aimed at one moment of the job."""

import json
import os
import time
from contextlib import ExitStack, contextmanager

from rig.processes import wait_until

from ..nemesis import Nemesis
from .deaths import await_end_of, crash, kill_rank, outlast_expel, spare_nodes
from .passing import any_length, any_node, isolate_machine, paused, reset_connections, store_down
from .repairing import SecondFault, pause_and_crash_other_holder, pause_and_return

LONGEST_AIM = 10  # Seconds. After that the fault strikes anyway.


@contextmanager
def following(n: Nemesis, ranks: list[int]):
    """Yields a function that gives each line that these ranks have recorded since it was last called, with its rank."""
    with ExitStack() as stack:
        records = {r: stack.enter_context((n.cluster.directory / f"rank-{r}.jsonl").open("rb")) for r in ranks}
        for record in records.values():
            record.seek(0, os.SEEK_END)
        yield lambda: (
            (rank, line)
            for rank, record in records.items()
            for line in record
            if line.startswith(b'{"') and line.endswith(b"\n")
        )


def _await_all_in(n: Nemesis, name: str) -> None:
    """Until every survivor's latest collective is this one."""
    with following(n, n.survivors) as news:
        latest, deadline = dict.fromkeys(n.survivors), time.monotonic() + LONGEST_AIM
        while set(latest.values()) != {name} and time.monotonic() < deadline:
            time.sleep(0.0002)
            for rank, line in news():
                if line.startswith(b'{"call"') and b'"op":"collective"' in line:
                    latest[rank] = json.loads(line)["name"]


def _aim_at_phase(n: Nemesis) -> None:
    """At the middle of an accumulate-only phase or, more often, at its end."""
    name, spread = n.random.choice([("accumulate_begin", 0.05), ("accumulate_end", 0.002), ("accumulate_end", 0.01)])
    _await_all_in(n, name)
    time.sleep(n.random.uniform(0, spread))


def kill_in_phase(n: Nemesis, count: int = 1):
    if nodes := spare_nodes(n, count):
        old = {node: n.cluster.processes_on([node]) for node in nodes}
        _aim_at_phase(n)
        for node in nodes:
            crash(n, "kill_in_phase", [node], old[node])
        await_end_of(n, nodes, sum(old.values(), []), n.shape.restart_agents)


def kill_two_in_phase(n: Nemesis):
    """If they hold the two copies of some partial sums, the blocks that those were for are lost."""
    kill_in_phase(n, 2)


def pause_in_phase(n: Nemesis):
    nodes = [any_node(n)]
    processes = n.cluster.processes_on(nodes)
    _aim_at_phase(n)
    with paused(n, "pause_in_phase", "silence", processes, nodes=nodes):
        time.sleep(any_length(n))


def stop_rank_at_phase_start(n: Nemesis):
    """Its neighbours may be waiting for a hot block's slot that it is taking. Half of the time it never wakes."""
    rank = n.random.choice(n.survivors)
    _await_all_in(n, "accumulate_begin")
    _await_accumulate(n, rank, "phase_add")
    with paused(n, "stop_at_phase_start", "stop_ranks", [n.cluster.ranks[rank]], ranks=[rank]):
        time.sleep(any_length(n))
        if n.random.random() < 0.5:
            kill_rank(n, rank)


def pause_in_pool(n: Nemesis):
    """With little memory, the new mirrors then need room for the pool's tallies too."""
    nodes = [any_node(n)]
    processes = n.cluster.processes_on(nodes)
    _await_all_in(n, "tasks_begin")
    time.sleep(n.random.uniform(0, n.random.choice([0.002, 0.05])))
    with paused(n, "pause_in_pool", "silence", processes, nodes=nodes):
        time.sleep(any_length(n))


def _trouble_in(n: Nemesis, kind: str, name: str, spread: float, crashes: int = 1) -> None:
    """Strikes soon after all have entered that collective. Further deaths strike while the first is made up for."""
    second, how = SecondFault(n), n.random.choice(["crash", "crash", "kill_rank", "pause"])
    node, ranks = any_node(n), n.random.sample(n.survivors, min(crashes, len(n.survivors)))
    _await_all_in(n, name)
    if name == "tasks_begin":
        _await_accumulate(n, ranks[0])
        node = n.random.choice([node, ranks[0] // n.shape.ranks_per_node])
    time.sleep(n.random.uniform(0, spread))
    if how == "pause":
        with paused(n, f"pause_{kind}", "silence", second.old[node], nodes=[node]):
            time.sleep(any_length(n))
    elif how == "crash":
        second.crash(f"crash_{kind}", node)
    else:
        kill_rank(n, ranks[0])
    for rank in ranks[1:]:
        _await_accumulate(n, rank)
        time.sleep(n.random.choice([0, n.random.uniform(0, 0.08)]))
        if rank not in n.failed:
            kill_rank(n, rank)
    second.await_end()


def trouble_in_pool(n: Nemesis):
    name, spread = n.random.choice([("tasks_begin", 0.002), ("tasks_begin", 0.05), ("tasks_end", 0.003)])
    _trouble_in(n, "in_pool", name, spread)


def deaths_in_pool(n: Nemesis):
    _trouble_in(n, "in_pool", "tasks_begin", 0.002, crashes=2)


def death_after_parking(n: Nemesis) -> None:
    """A node falls silent in a pool, so that fences park their sums for it. Another crashes before those can arrive."""
    ring, counters_home = sorted(n.nodes_up), min(n.survivors) // n.shape.ranks_per_node

    def after(node: int) -> int:
        """The likeliest mirror of its shards."""
        return next((other for other in ring if other > node), ring[0])

    # No claim ends while a holder of the counter is silent, and no parcel while its mirror is.
    second, silent = SecondFault(n), n.random.choice(sorted(set(ring) - {counters_home, after(counters_home)}) or ring)
    victims = [node for node in ring if node != silent and n.can_spare([node])]
    if not victims:
        return
    victim = n.random.choice([node for node in victims if after(node) != silent] or victims)
    only_sums = n.cluster.directory / "only-sums"
    only_sums.touch()
    _await_long_pool(n)
    with paused(n, "pause_for_parking", "hamper", second.old[silent], nodes=[silent]):
        time.sleep(n.random.uniform(0.3, 0.8) * n.shape.lease)
        second.crash("death_after_parking", victim)
        only_sums.unlink()
        time.sleep(n.random.uniform(0, 1.5) * n.shape.lease)
    second.await_end()


def _await_long_pool(n: Nemesis) -> None:
    """Until one has begun whose threads get several tasks each."""
    with following(n, [min(n.survivors)]) as news:
        deadline = time.monotonic() + LONGEST_AIM
        while time.monotonic() < deadline:
            time.sleep(0.0002)
            if any(b'"count"' in line and b'"pool"' in line and json.loads(line)["count"] >= 56 for _, line in news()):
                return


def cut_in_pool(n: Nemesis):
    """The tasks on the machine that is cut off run on, and their calls time out."""
    _await_all_in(n, "tasks_begin")
    _await_accumulate(n, n.random.choice(n.survivors))
    isolate_machine(n)


def hold_up_failover(n: Nemesis):
    """A node with a mutex stops in a pool while the store is down. Locks and tasks time out, and then it fails over."""
    with_mutex = {rank // n.shape.ranks_per_node for rank in (0, 1, len(n.cluster.ranks) - 1)} & set(n.nodes_up)
    node, second = n.random.choice(sorted(with_mutex or n.nodes_up)), SecondFault(n)
    with ExitStack() as pause:
        with store_down(n, "lose_etcd", range(3)):
            _await_all_in(n, "tasks_begin")
            _await_accumulate(n, n.random.choice(n.survivors))
            pause.enter_context(paused(n, "hold_up_failover", "hamper", second.old[node], nodes=[node]))
            time.sleep(min(1.5 * n.shape.timeout, 0.25 * n.shape.expel))
        time.sleep(n.random.uniform(0, 1.5) * n.shape.lease)
        if n.random.random() < 0.3:
            second.crash("crash_after_held_failover", node)
    second.await_end()


def moves_under_task(n: Nemesis):
    """A rank stops in a pool and keeps it open while memory moves. Then it dies, and what it added must be known."""
    rank = n.random.choice(n.survivors)
    home = rank // n.shape.ranks_per_node
    meanwhile = n.random.choice([pause_and_crash_other_holder, pause_and_return])
    if not n.can_spare([home]):
        return
    _await_all_in(n, "tasks_begin")
    _await_accumulate(n, rank)
    with paused(n, "moves_under_task", "stop_ranks", [n.cluster.ranks[rank]], ranks=[rank]):
        second = meanwhile(n, n.random.choice([home, any_node(n)]))
        if rank not in n.failed:
            kill_rank(n, rank)
    second.await_end()


def _await_accumulate(n: Nemesis, rank: int, op: str = "task_add") -> None:
    with following(n, [rank]) as news:
        left, deadline = n.random.randint(2, 5), time.monotonic() + 0.3
        while left > 0 and time.monotonic() < deadline:
            time.sleep(0.0002)
            left -= sum(f'"op":"{op}"'.encode() in line for _, line in news())


def kill_in_access(n: Nemesis):
    """A rank dies with stores in an open access. Half of the time a second fault strikes at once."""
    rank, second = n.random.choice(n.survivors), SecondFault(n)
    home, request = rank // n.shape.ranks_per_node, n.cluster.directory / f"rank-{rank}.linger"
    if not n.can_spare([home]):
        return
    request.touch()
    wait_until(lambda: not request.exists(), LONGEST_AIM)
    kill_rank(n, rank, "kill_in_access")
    if n.random.random() < 0.5:
        time.sleep(n.random.uniform(0, n.random.choice([0.002, 0.05])))
        second.any("after_access", [home, any_node(n)])
    second.await_end()


def trouble_in_save(n: Nemesis):
    _trouble_in(n, "in_save", n.random.choice(["save", "save", "restore"]), 0.01)


def expel_in_save(n: Nemesis):
    """Its ranks wake in the middle of a save that the others have long replaced."""
    nodes = [any_node(n)]
    pause = paused(n, "expel_in_save", "silence", n.cluster.processes_on(nodes), nodes=nodes)
    _await_all_in(n, "save")
    outlast_expel(n, nodes, pause)


def trouble_at_unseal(n: Nemesis):
    """Gets of the sealed segment are under way then, and their blocks are about to be rewritten."""
    nodes, pause = [any_node(n)], n.random.random() < 0.6
    processes = n.cluster.processes_on(nodes)
    _await_all_in(n, "allreduce")  # The collective before it.
    time.sleep(n.random.uniform(0, 0.002))
    if pause:
        with paused(n, "pause_at_unseal", "silence", processes, nodes=nodes):
            time.sleep(any_length(n))
    else:
        reset_connections(n)
