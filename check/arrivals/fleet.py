"""A job on the rig's machines, with one place to spare, so that a machine and its replacement can run at once."""

import json
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rig.delay import Delay
from rig.job import Job, Setup
from rig.machine import Machine
from rig.network import INTERFACE, Link
from rig.processes import wait_until

from ..nemesis.nemesis import PATIENCE, Stuck
from .lives import rank_of

LEASE, EXPEL = 1, 8  # Seconds.
_PID_FILE = "/dev/shm/pids.json"  # Each machine has its own.


@dataclass
class Shape:
    machines: int
    first_machines: int  # If they are fewer, the job may grow.
    nodes: int
    ranks_per_node: int
    zones: int
    etcd: bool
    new_addresses: bool
    settings: dict[str, str]

    @staticmethod
    def drawn(seed: int) -> "Shape":
        dice = random.Random(f"fleet {seed}")
        zones = 3 if seed % 3 == 0 else 1
        machines, nodes, ranks = dice.choice([(6, 1, 1), (6, 1, 2)] if zones > 1 else [(4, 1, 2), (5, 1, 2), (4, 2, 1)])
        choices = {"TIMEOUT": ["1500ms", "6s"], "TALLIES": ["2", "8", "1536"], "LANES": ["1", "2", "3"]}
        choices |= {"LEASE": [f"{LEASE}s"], "EXPEL": [f"{EXPEL}s"], "LOG": ["info"]}
        settings = {f"FERRY_{name}": dice.choice(values) for name, values in choices.items()}
        settings["FERRY_GIVE_UP"] = "5min"
        etcd, new_addresses = dice.random() < 0.4, dice.random() < 0.5
        return Shape(machines, machines - seed % 2, nodes, ranks, zones, etcd, new_addresses, settings)


class Fleet(Job):
    """Job's methods take places on the network. Those that are added here take the machines' numbers in the job."""

    def __init__(self, seed: int, build: Path, records: Path, delay: Delay = Delay(), has_heirs: bool = False) -> None:
        self.shape = shape = Shape.drawn(seed)
        program = ["ferry-check-arrivals", str(records), "--seed", str(seed)] + ["--heirs"] * has_heirs
        shape.settings |= {"FERRY_STAGING": "1MiB"} if has_heirs else {}  # So that late sums are soon held.
        setup = Setup(build / "bin", program, [Link(2000, 4 << 20)] * (shape.machines + 1), shape.first_machines)
        setup.etcd, setup.new_addresses, setup.settings = shape.etcd, shape.new_addresses, shape.settings
        setup.one_kernel, setup.delay = True, delay
        super().__init__(setup)
        self.records, self.random = records, random.Random(seed)
        self.places = list(range(shape.machines + 1))  # By number. The last is the spare one.
        self.present = list(range(shape.first_machines))  # The numbers that have had a machine.
        self.restarts: Counter[int] = Counter()  # The most that any rank of a machine has had since its boot.
        self._has_begun = False
        self.log(note="settings", seed=seed, shape=vars(shape) | vars(delay), records_kept=True)

    def _command(self, machine: int) -> list[object]:
        shape, number = self.shape, self.places.index(machine)
        may_grow = shape.first_machines < shape.machines
        command: list[object] = [self.ferry, "run", "--survive", "--restart-agents", "--pid-file", _PID_FILE]
        command += ["--job", self.name, "--interface", INTERFACE, *self._store]
        command += ["--machine", number] * (number < shape.machines)  # A spare takes any that is free.
        command += ["--machines", f"{shape.first_machines}..{shape.machines}" if may_grow else shape.machines]
        command += ["--nodes", shape.nodes, "--ranks-per-node", shape.ranks_per_node]
        command += ["--rejoin"] * (self._has_begun and not may_grow)
        command += ["--zone", f"z{number % shape.zones}"] * (shape.zones > 1)
        return [*command, "--", *self.setup.program]

    def log(self, **fields: object) -> None:
        with (self.records / "faults.jsonl").open("a") as file:
            print(json.dumps(fields | {"t": time.monotonic_ns()}), file=file)

    def keep_output(self) -> None:
        with (self.records / "machines.log").open("a") as file:
            file.writelines(f"{time.monotonic():.1f} place {place}: {line}\n" for place, line in self.new_output())

    def machine(self, number: int) -> Machine:
        return self.machines[self.places[number]]

    def ranks_on(self, numbers: Iterable[int]) -> list[int]:
        each = self.shape.nodes * self.shape.ranks_per_node
        return [number * each + i for number in numbers for i in range(each)]

    def arrive(self, numbers: Iterable[int]) -> None:
        self._has_begun = True
        for number in numbers:
            del self.restarts[number]
            self.boot([self.places[number]])

    def kill_process(self, rank: int, its_agent: bool = False) -> None:
        """The ids are those of the machine's own processes, among which there is no stranger."""
        node, seat = divmod(rank, self.shape.ranks_per_node)
        machine = self.machine(node // self.shape.nodes)
        entry = next(each for each in json.loads(machine.ask("cat", _PID_FILE))["nodes"] if each["node"] == node)
        if (pid := entry["agent"] if its_agent else entry["ranks"][seat]) > 1:
            machine.ask("sh", "-c", f"kill -KILL {pid}")

    def lives_of(self, rank: int) -> int:
        return sum(rank_of(int(path.stem.split("-")[1])) == rank for path in self.records.glob("rank-*.jsonl"))

    def expect(self, what: str, condition: Callable[[], object]) -> None:
        def is_over() -> object:
            self.keep_output()
            return condition()

        if not wait_until(is_over, EXPEL + PATIENCE):
            self.log(note="stuck", **{"for": what}, status=[self.ask(place, "status") for place in self.machines])
            raise Stuck

    def _step_of(self, rank: int) -> int:
        with suppress(FileNotFoundError):
            return int((self.records / f"rank-{rank}.progress").read_text())
        return 0

    def await_steps(self, numbers: Iterable[int]) -> None:
        """Until all their ranks have finished a step that has not begun yet."""
        ranks = self.ranks_on(numbers)
        goal = max(map(self._step_of, self.ranks_on(self.present))) + 2
        self.expect(f"ranks {ranks} to reach step {goal}", lambda: min(map(self._step_of, ranks)) >= goal)

    def await_safety(self) -> None:
        """Until `ferry status` says that the job outlives any machine, or any zone if it has several."""

        def is_safe() -> bool:
            status: Any = json.loads(self.ask(self.places[self.random.choice(self.present)], "status", "--json") or "0")
            if not status or not status["outlives"]:
                return False
            up = sum(node["state"] == "up" for node in status["nodes"])
            wanted = "zone" if self.shape.zones > 1 else "machine"
            return bool(up == len(self.present) * self.shape.nodes and status["outlives"]["any"] == wanted)

        self.expect("the job to be safe again", is_safe)
