"""Faults that are aimed at one moment of the job, and the one that leaves it a single node."""

import json
import os
import time
from contextlib import ExitStack

from ..nemesis import Nemesis
from .deaths import await_end_of, crash, spare_nodes
from .passing import any_length, any_node, paused

LONGEST_AIM = 3  # Seconds. After that the fault strikes anyway.


def _await_all_in(n: Nemesis, name: str) -> None:
    """Follows the records until every survivor's latest collective is this one."""
    with ExitStack() as stack:
        records = [stack.enter_context((n.cluster.directory / f"rank-{r}.jsonl").open("rb")) for r in n.survivors]
        for record in records:
            record.seek(0, os.SEEK_END)
        latest, deadline = dict.fromkeys(records), time.monotonic() + LONGEST_AIM
        while set(latest.values()) != {name} and time.monotonic() < deadline:
            time.sleep(0.0002)
            for record in records:
                for line in record:
                    if line.startswith(b'{"call"') and line.endswith(b"\n") and b'"op":"collective"' in line:
                        latest[record] = json.loads(line)["name"]


def _aim_at_phase(n: Nemesis) -> None:
    """At the middle of an accumulate-only phase or, more often, at its end."""
    name, spread = n.random.choice([("accumulate_begin", 0.05), ("accumulate_end", 0.002), ("accumulate_end", 0.01)])
    _await_all_in(n, name)
    time.sleep(n.random.uniform(0, spread))


def kill_in_phase(n: Nemesis):
    if nodes := spare_nodes(n):
        old = n.cluster.processes_on(nodes)
        _aim_at_phase(n)
        crash(n, "kill_in_phase", nodes, old)
        await_end_of(n, nodes, old, n.shape.restart_agents)


def pause_in_phase(n: Nemesis):
    nodes = [any_node(n)]
    processes = n.cluster.processes_on(nodes)
    _aim_at_phase(n)
    with paused(n, "pause_in_phase", "silence", processes, nodes=nodes):
        time.sleep(any_length(n))


def leave_one_node(n: Nemesis):
    """Crashes the others one by one, each after the last one's repair. It must be a job's last fault."""
    spared = n.random.choice(n.survivors) // n.shape.ranks_per_node
    for node in sorted(set(n.nodes_up) - {spared}):
        n.await_recovery()
        old = n.cluster.processes_on([node])
        crash(n, "leave_one_node", [node], old)
        await_end_of(n, [node], old, restarted=False)
    n.await_rounds("the last node to go on alone")
    n.log(note="alone")
    n.await_rounds("the last node to go on alone")
