"""What every fault shares: the list of faults, who is still alive, and waiting for the job to recover."""

import fcntl
import json
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from rig.processes import wait_until

from ..checker.history import SECOND, Settings
from .cluster import Cluster

PATIENCE = 45  # Seconds for a job to recover, beyond FERRY_EXPEL.
AGENTS_END_WITHIN = 5  # Seconds after their job.


class Stuck(Exception):
    pass


class Nemesis:
    def __init__(self, cluster: Cluster):
        self.cluster, self.shape = cluster, cluster.shape
        self.random = random.Random(cluster.seed)
        self.count = 0
        self.failed: set[int] = set()  # Ranks.
        self.vacating: set[int] = set()  # Nodes, when `ferry status` was last asked.
        self.slow: list[int] = []
        self.evictions: dict[int, int] = {}  # Of each of those.
        self.in_force: dict[int, tuple[str, list[int]]] = {}  # The effect and the nodes of each fault, by its number.
        self.orders = ThreadPoolExecutor(1)  # For commands that are not waited for. They run in turn.
        self.times = Settings(*(getattr(self.shape, name) * SECOND for name in ("lease", "timeout", "expel")))
        times = {name: getattr(self.times, name) for name in ("lease", "timeout", "expel")}
        facts = {"records_kept": True, "little_memory": self.shape.fullness > 0}
        facts["nodes_per_machine"] = self.shape.nodes_per_launcher if self.shape.machines else 1
        self.log(note="settings", seed=cluster.seed, shape=vars(self.shape), **facts, **times)

    def log(self, **fields) -> None:
        with (self.cluster.directory / "faults.jsonl").open("a") as file:
            print(json.dumps(fields | {"t": fields.get("t", time.monotonic_ns())}), file=file)

    @contextmanager
    def fault(self, kind: str, effect: str, **victims):
        """Yields a function, to be called once the fault is in force. It has healed when the block ends."""
        self.count += 1
        number = self.count
        self.log(fault=number, kind=kind, effect=effect, **victims)
        self.in_force[number] = effect, victims.get("nodes", [])
        yield lambda: self.log(struck=number)
        del self.in_force[number]
        self.log(healed=number)

    @contextmanager
    def between_watched_pools(self) -> Iterator[None]:
        """Waits for the end of one that is open. Pools that begin meanwhile are unwatched (client/watch_permit.h)."""
        with (self.cluster.directory / "all-are-heard").open("a") as lock:

            def is_taken() -> bool:
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    return False
                return True

            self.expect("a watched pool to end", is_taken)
            yield

    @property
    def survivors(self) -> list[int]:
        return [rank for rank in self.cluster.ranks if rank not in self.failed]

    @property
    def nodes_up(self) -> list[int]:
        return [node for node in range(self.shape.nodes) if self.cluster.agent(node)]

    def can_spare(self, nodes: list[int]) -> bool:
        """Two nodes with ranks must remain, on two machines if there are any: one that is alone expels itself."""
        rest = {rank // self.shape.ranks_per_node for rank in self.survivors} - set(nodes)
        return len(set(map(self.cluster.machine_of, rest)) if self.shape.machines else rest) >= 2

    def expect(self, what: str, condition) -> None:
        """Gives up early if a rank that should live has gone, since the records then tell why."""

        def over():
            return condition() or not all(self.cluster.ranks[rank].alive() for rank in self.survivors)

        if not (wait_until(over, self.shape.expel + PATIENCE) and condition()):
            self.give_up(what)

    def give_up(self, what: str):
        progress = {rank: self.cluster.progress(rank) for rank in self.survivors}
        gone = [rank for rank in self.survivors if not self.cluster.ranks[rank].alive()]
        what += f", and ranks {gone} have exited" if gone else ""
        self.log(note="stuck", **{"for": what}, progress=progress, pid_files=self.cluster.pid_files())
        raise Stuck

    def await_rounds(self, what: str, also=lambda progress: True) -> None:
        """Two more rounds, so that one was run from its start. A round writes to every shard and fences."""
        goals = {rank: self.cluster.progress(rank)["round"] + 2 for rank in self.survivors}

        def reached(rank):
            progress = self.cluster.progress(rank)
            return progress["round"] >= goals[rank] and also(progress)

        self.expect(what, lambda: all(map(reached, goals)))

    def await_recovery(self) -> None:
        self.await_rounds("the job to go on and finish its repairs", lambda progress: progress["shards_at_risk"] == 0)
        self.log(note="repaired")
        self.note_shards()

    def note_shards(self) -> list[dict] | None:
        """Records the shards that `ferry status` lists: those that are not at home with a mirror."""
        asked = time.monotonic_ns()
        if status := self.cluster.status():
            self.vacating = {entry["node"] for entry in status["nodes"] if entry.get("vacating")}
            self.slow = [entry["node"] for entry in status["nodes"] if "slow" in entry]
            self.evictions = {entry["node"]: entry["slow"]["evictions"] for entry in status["nodes"] if "slow" in entry}
            self.log(note="shards", listed=status["shards"], slow=self.slow, **{"from": asked})
            return status["shards"]
        return None

    def await_homecoming(self, node: int) -> None:
        """Records which of the node's own shards are still elsewhere when they should be back."""

        def away():
            own = [shard for shard in self.note_shards() or () if shard["home"] == node and shard["state"] != "lost"]
            return [] if node in self.slow else [shard["rank"] for shard in own if shard["primary"] != node]

        wait_until(lambda: not away(), PATIENCE)
        self.log(note="homecoming", node=node, away=away())

    def finish(self) -> None:
        (self.cluster.directory / "stop").touch()
        launchers, processes = self.cluster.launchers, self.cluster.processes_on(self.nodes_up)
        if not wait_until(
            lambda: None not in [each.poll() for each in launchers.values()], self.shape.expel + PATIENCE
        ):
            self.give_up(f"launchers {[i for i, each in launchers.items() if each.poll() is None]} to exit")
        for machine, launcher in launchers.items():
            self.log(note="exit", code=launcher.returncode, ranks=self.cluster.ranks_on(self.cluster.nodes_on(machine)))
        if not wait_until(lambda: not any(process.alive() for process in processes), AGENTS_END_WITHIN):
            self.give_up("the job's processes to end with it")
        if self.cluster.etcd and not wait_until(lambda: not self.cluster.etcd.keys(), PATIENCE):
            self.give_up("the job to remove its keys from etcd")
        if any(path.is_file() for path in (self.cluster.directory / "meeting").rglob("*")):
            self.give_up("the job to clear up its meeting")
