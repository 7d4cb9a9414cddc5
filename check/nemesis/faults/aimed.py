"""Faults that are aimed at one moment of the job."""

import json
import os
import time
from contextlib import ExitStack, contextmanager

from ..nemesis import Nemesis
from .deaths import await_end_of, crash, spare_nodes
from .passing import any_length, any_node, paused, reset_connections

LONGEST_AIM = 3  # Seconds. After that the fault strikes anyway.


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
    """If they hold the two copies of some partial sums, the whole segment is lost."""
    kill_in_phase(n, 2)


def pause_in_phase(n: Nemesis):
    nodes = [any_node(n)]
    processes = n.cluster.processes_on(nodes)
    _aim_at_phase(n)
    with paused(n, "pause_in_phase", "silence", processes, nodes=nodes):
        time.sleep(any_length(n))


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
