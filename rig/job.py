"""One job of ferry on emulated machines."""

import os
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path

from .delay import Delay
from .etcd import Etcd
from .machine import Machine
from .network import INTERFACE, Link, Network
from .processes import scratch, wait_until

_KILLED = "unshare: sigprocmask"  # What it says when its child gets SIGKILL.


@dataclass
class Setup:
    programs: Path  # The folder with `ferry`, which is also searched first for the program.
    program: list[str]
    links: list[Link]  # One for each machine that the job may have.
    first_machines: int = 0  # If it starts on fewer.
    nodes: int = 1  # On each machine.
    ranks_per_node: int = 2
    mtu: int = 9000
    delay: Delay = Delay()
    zones: int = 1
    cores: int = 0  # Of each machine. With 0, they all share all.
    one_kernel: bool = False  # ferry sees that they share cores and memory, and takes fewer threads.
    etcd: bool = False  # An operator's own, in place of the job's.
    new_addresses: bool = False  # For each boot of a machine, as in a cloud.
    settings: dict[str, str] = field(default_factory=dict)
    options: list[str] = field(default_factory=list)  # More for `ferry run`, in which {zone} is the machine's.

    @property
    def starters(self) -> range:
        return range(self.first_machines or len(self.links))

    @property
    def is_halcyon(self) -> bool:
        return Path(self.program[0]).name == "halcyon"

    def zone_of(self, machine: int) -> str:
        return f"z{machine % self.zones}"

    def environment(self) -> dict[str, str]:
        path = f"{self.programs.resolve()}:{os.environ['PATH']}"
        return dict(os.environ) | {"FERRY_OPEN_ETCD": "on"} | self.settings | {"PATH": path}


class Job(ExitStack):
    """Use it in a `with`, and from one thread. Nothing of it outlasts either."""

    def __init__(self, setup: Setup) -> None:
        super().__init__()
        self.setup, self.ferry = setup, setup.programs.resolve() / "ferry"
        self.name = f"rig-{os.getpid()}"
        self.machines: dict[int, Machine] = {}  # The latest life of each that has had one.
        self._read: dict[Machine, tuple[int, int]] = {}  # Each life's number, and how much of its log has been read.
        self._boots = 0

    def start(self) -> None:
        self.folder = self.enter_context(scratch("/tmp"))
        network = Network(len(self.setup.links), self.folder / "network.log", self.setup.mtu, self.setup.delay)
        self.network = self.enter_context(closing(network))
        for machine, link in enumerate(self.setup.links):
            self.network.cap(machine, link)
        self._store = ["--meet-in", str(self.folder)]
        if self.setup.etcd:
            etcd = self.enter_context(closing(Etcd(self.network.hub, self.folder)))
            if not wait_until(etcd.healthy, 60):
                raise RuntimeError("etcd did not start")
            self._store = etcd.options()
        self.callback(lambda: self.kill(self.machines))
        self.boot(self.setup.starters)

    def boot(self, machines: Iterable[int]) -> None:
        """Those that have run before must be off. They come with --rejoin, unless the job may grow."""
        machines = list(machines)
        for machine in machines:
            command = self._command(machine)
            if machine in self.machines:
                self.machines[machine].close()
                self.network.renew(machine, self._boots % 256 * self.setup.new_addresses)
            self._boots += 1
            files, network = self.folder / f"boot-{self._boots}", self.network.machines[machine]
            name, env = f"machine{machine}", self.setup.environment()
            self.machines[machine] = Machine(name, network, command, files, env, self.setup.one_kernel)
            self._read[self.machines[machine]] = machine, 0
        for machine in machines:
            self.machines[machine].await_boot()

    def _command(self, machine: int) -> list[object]:
        setup, command = self.setup, list[object]()
        if setup.cores:
            ours = sorted(os.sched_getaffinity(0))
            cores = (ours[(machine * setup.cores + i) % len(ours)] for i in range(setup.cores))
            command += ["taskset", "--cpu-list", ",".join(map(str, cores))]
        count = f"{setup.first_machines}..{len(setup.links)}" if setup.first_machines else len(setup.links)
        command += [self.ferry, "run", "--survive", "--job", self.name, "--machine", machine, "--machines", count]
        command += ["--nodes", setup.nodes, "--ranks-per-node", setup.ranks_per_node, "--interface", INTERFACE]
        command += self._store + ["--rejoin"] * (machine in self.machines and not setup.first_machines)
        command += [option.replace("{zone}", setup.zone_of(machine)) for option in setup.options]
        return [*command, "--", *setup.program]

    def kill(self, machines: Iterable[int]) -> None:
        """All their processes die, and their kernels close the connections."""
        victims = [self.machines[machine] for machine in machines]
        for victim in victims:
            victim.kill()
        for victim in victims:
            victim.close()

    def cut_power(self, machines: Iterable[int]) -> None:
        machines = list(machines)
        self.network.unplug(machines)
        self.kill(machines)

    def ask(self, machine: int, verb: str, *arguments: object) -> str:
        """What a command of `ferry` says of the job there."""
        return self.machines[machine].ask(self.ferry, verb, self.name, *arguments)

    def new_output(self) -> Iterator[tuple[int, str]]:
        """The lines that have been printed since the last call, each with its machine."""
        for life, (machine, done) in list(self._read.items()):
            with life.log.open("rb") as log:
                log.seek(done)
                text = log.read()
            if life.status() is None:
                text = text[: text.rfind(b"\n") + 1]
            self._read[life] = machine, done + len(text)
            if life is not self.machines[machine]:
                del self._read[life]
            lines = text.decode(errors="replace").splitlines()
            yield from ((machine, line) for line in lines if not line.startswith(_KILLED))

    def output(self) -> str:
        """All that the machines' latest lives have printed."""
        return "".join(life.log.read_text(errors="replace") for life in self.machines.values())

    def wait(self, seconds: float) -> list[int | None]:
        """Each launcher's status, or None for one that still runs then."""
        wait_until(lambda: None not in (life.status() for life in self.machines.values()), seconds)
        return [life.status() for life in self.machines.values()]
