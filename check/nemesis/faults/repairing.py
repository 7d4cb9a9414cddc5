"""A second fault while memory is being copied: after a pause, after a crash, and on a node's return."""

import time
from contextlib import ExitStack

from ..nemesis import Nemesis
from .deaths import await_end_of, crash, kill_rank, spare_nodes
from .passing import any_node, paused, reset_connections


def _await_repair(n: Nemesis, seconds: float, stage: float | None = None) -> dict | None:
    """Until some shard's repair has come as far as chance wants it. The record keeps how far that was."""
    stage, deadline = stage or max(0, n.random.uniform(-0.2, 0.7)), time.monotonic() + seconds
    shard, seen = None, False
    while shard is None and time.monotonic() < deadline:
        repairs = [shard for shard in n.note_shards() or () if shard["state"] == "repairing"]
        shard = next((s for s in repairs if s.get("sent_bytes", 0) >= stage * s.get("total_bytes", 1)), None)
        if seen and not repairs:
            break
        seen = bool(repairs)
    n.log(note="aimed", shard=shard)
    return shard


class SecondFault:
    """Strikes a node, and keeps what must be awaited once the first fault is over too."""

    def __init__(self, n: Nemesis):
        self.n, self.crashed = n, []
        self.old = {node: n.cluster.processes_on([node]) for node in n.nodes_up}

    def crash(self, kind: str, node: int) -> None:
        if node in self.old and node not in self.crashed and self.n.can_spare([node, *self.crashed]):
            crash(self.n, kind, [node], self.old[node])
            self.crashed.append(node)

    def any(self, kind: str, nodes: list[int | None]) -> None:
        n = self.n
        node = n.random.choice(nodes or [None])
        how = n.random.choice(["crash", "crash", "pause", "pause", "kill_rank", "reset"])
        ranks = sorted(set(n.cluster.ranks_on([node])) - n.failed)
        if how == "reset" or node not in self.old or node in self.crashed:
            reset_connections(n, 0.3)
        elif how == "pause":
            with paused(n, f"pause_{kind}", "hamper", self.old[node], nodes=[node]):
                time.sleep(n.random.uniform(0.5, 2) * n.shape.lease)
        elif how == "kill_rank" and ranks:
            kill_rank(n, ranks[0])
        else:
            self.crash(f"crash_{kind}", node)

    def await_end(self) -> None:
        if self.crashed:
            old = [process for node in self.crashed for process in self.old[node]]
            await_end_of(self.n, self.crashed, old, self.n.shape.restart_agents)


def _pause_holder(n: Nemesis, node: int):
    """A rank that is stopped already stays so."""
    processes = [process for process in n.cluster.processes_on([node]) if not process.stopped()]
    return paused(n, "pause_node", "hamper", processes, nodes=[node])


def pause_and_crash_other_holder(n: Nemesis, node: int) -> SecondFault:
    second = SecondFault(n)
    with _pause_holder(n, node):
        if shard := _await_repair(n, n.shape.lease + 2):
            second.crash("crash_other_holder", shard["primary"])
        time.sleep(n.random.uniform(0, 2) * n.shape.lease)
    time.sleep(n.shape.lease)
    return second


def pause_and_return(n: Nemesis, node: int) -> SecondFault:
    with _pause_holder(n, node):
        time.sleep(n.shape.lease + 1)
    time.sleep(n.shape.lease + 1)
    return SecondFault(n)


def crash_other_holder(n: Nemesis):
    """One holder is paused, and the other crashes before the new mirror is whole. Nothing may be lost."""
    pause_and_crash_other_holder(n, any_node(n)).await_end()


def trouble_after_pause(n: Nemesis):
    """The paused node may also wake in the middle of the repair, just before the second fault."""
    node, second = any_node(n), SecondFault(n)
    with ExitStack() as pause:
        pause.enter_context(_pause_holder(n, node))
        shard = _await_repair(n, n.shape.lease + 2)
        if n.random.random() < 0.3:
            pause.close()
        if shard:
            second.any("in_repair", [holder for holder in (shard["primary"], shard["mirror"]) if holder != node])
        time.sleep(n.random.uniform(0, 1) * n.shape.lease)
    second.await_end()


def trouble_after_crash(n: Nemesis):
    """Memory may be lost only if the second crash is that of the node with the whole copy."""
    if nodes := spare_nodes(n):
        second = SecondFault(n)
        second.crash("kill_node", nodes[0])
        if shard := _await_repair(n, n.shape.lease + 2):
            second.any("in_repair", [shard["primary"], shard["mirror"], shard["mirror"]])
        second.await_end()


def crash_source_of_repair(n: Nemesis):
    """That loses the memory, so no write to it may have been confirmed since the first crash."""
    if nodes := spare_nodes(n):
        second = SecondFault(n)
        second.crash("kill_node", nodes[0])
        if shard := _await_repair(n, n.shape.lease + 2, stage=0.3):
            second.crash("crash_source_of_repair", shard["primary"])
        second.await_end()


def trouble_in_return(n: Nemesis):
    """The repairs have ended, and the node that was paused is taking its memory back."""
    node, second = any_node(n), SecondFault(n)
    with _pause_holder(n, node):
        time.sleep(n.shape.lease + 2)
        holders = [shard[role] for shard in n.note_shards() or () for role in ("primary", "mirror")]
    time.sleep(n.random.uniform(0, 1) * n.random.choice([0.3, 1.5]))
    second.any("in_return", [node, *holders[:2]])
    second.await_end()


def quiet_return(n: Nemesis):
    """The ranks keep still, so the node that returns has next to nothing to fetch."""
    homes = [node for node in n.nodes_up if set(n.cluster.ranks_on([node])) - n.failed]
    node, ranks = n.random.choice(homes), n.survivors
    if n.note_shards() != [] or n.vacating or n.shape.long_accesses:
        return
    hushes = [n.cluster.directory / f"rank-{rank}.hush" for rank in ranks]
    with n.fault("hush_ranks", "stop_ranks", ranks=ranks) as struck:
        for hush in hushes:
            hush.touch()
        struck()
        time.sleep(1)
        began = time.monotonic_ns()
        with paused(n, "pause_agent", "silence", [n.cluster.agent(node)], nodes=[node]):
            time.sleep(n.shape.lease + 2)
        n.await_homecoming(node)
        time.sleep(1)  # For its mirrors, and for the ranks to note what it has received.
        held = 2 * n.shape.ranks_per_node * n.shape.bulk_mib << 20
        n.log(note="quiet_return", node=node, held=held, **{"from": began})
        for hush in hushes:
            hush.unlink()
