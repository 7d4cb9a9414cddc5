"""One job of the client, on one launcher or on several emulated machines."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from rig.delay import Delay
from rig.network import INTERFACE
from rig.processes import scratch, spawn, wait_until

from .network import Etcd, Network
from .processes import Process

EXPOSED = 24 << 20  # By each rank, in a job with little memory.
LONGEST_COMMAND = 60  # Seconds.
WRAPPER = ["sh", "-c", 'timeout 3600 "$@"; true', "wrapper"]  # timeout starts a process group of its own.
# It finds no etcd, and a folder's permissions hold for it.
IN_FOLDER = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search", "env", "PATH=/nowhere"]
DEAFENER = ["env", "--ignore-signal=TERM"]


@dataclass
class Shape:
    machines: int  # 0 is a single launcher on loopback, which holds the view itself.
    nodes_per_launcher: int
    ranks_per_node: int
    lease: float
    timeout: float
    expel: float
    mirror_width: int
    restart_agents: bool
    unmirrored: bool
    pace_us: int
    direct_gets: bool
    phase_nodes: int
    cache: bool
    lanes: int  # 0 leaves the choice to ferry.
    long_accesses: bool = False
    wrapped: bool = False  # Ranks are started through WRAPPER.
    fullness: float = 0  # The share of FERRY_MEMORY that segments and mirrors take; 0 sets no limit.
    bulk_mib: int = 0  # Of data on each rank, so that repairs last.
    pack: str = "auto"
    own_log: bool = False  # The machines meet in a folder, and run etcd themselves.
    ignores_warnings: bool = False  # Ranks work on after SIGTERM.
    large_machines: bool = False  # Each has several nodes, and the job ends on one of them.
    nested_accesses: bool = False
    unmirrored_input: bool = False  # Of tasks.
    exact_partial_sums: bool = True
    relayed_store: bool = False  # So that it can be slowed.
    own_clocks: bool = False  # Each machine has been up for another time, and one that rejoins has just booted.
    log_in_folder: bool = False  # With own_log: the machines have no etcd.
    blocks: bool = False  # That own their bytes, as Python's do.
    guesses: bool = False  # In large gets, as libarmci's have them.
    watched_pools: bool = False  # All of them, and the other threads rest in most.
    delay_ms: float = 0  # Added to each round trip between machines.
    jitter_ms: float = 0

    @property
    def launchers(self) -> int:
        return max(1, self.machines)

    @property
    def nodes(self) -> int:
        return self.launchers * self.nodes_per_launcher


class Cluster(ExitStack):
    def __init__(self, shape: Shape, seed: int, build: Path, directory: Path):
        super().__init__()
        self.shape, self.seed, self.build, self.directory = shape, seed, build, directory
        self.network = self.etcd = None
        self.launchers, self.ranks = {}, {}
        self._agents = {}
        self._name = f"check-{seed}-{os.getpid()}"

    def start(self) -> bool:
        # In memory, since a save waits for its disk without limit, and other jobs' records keep that busy.
        self._saves = self.enter_context(scratch("/dev/shm"))
        if self.shape.machines:
            delay = Delay(self.shape.delay_ms, self.shape.jitter_ms)
            self.network = Network(self.shape.machines, self.directory / "network.log", delay=delay)
            self.callback(self.network.close)
        if self.shape.own_log:
            (self.directory / "meeting").mkdir()
        elif self.shape.machines:
            self.etcd = Etcd(self.network.hub, self.directory, self.shape.relayed_store)
            self.callback(self.etcd.close)
            if not wait_until(self.etcd.healthy, 60):
                raise RuntimeError(f"etcd did not start: see {self.directory}")
        self.callback(self._kill_all)
        for machine in range(self.shape.launchers):
            self.launch(machine)
        if not wait_until(lambda: all(self._entry(node) for node in range(self.shape.nodes)), 60):
            return False
        pids = [pid for node in range(self.shape.nodes) for pid in self._entry(node)["ranks"]]
        if self.shape.wrapped:  # Those are the wrappers.
            if not wait_until(lambda: all(map(self._own_pid, range(len(pids)))), 60):
                return False
            pids = map(self._own_pid, range(len(pids)))
        self.ranks = {rank: Process(pid) for rank, pid in enumerate(pids)}
        return True

    def launch(self, machine: int, rejoin: bool = False) -> None:
        shape = self.shape
        self._pid_file(machine).unlink(missing_ok=True)
        command = [self.build / "bin/ferry", "run", "--survive", "--pid-file", self._pid_file(machine)]
        command += ["--nodes", shape.nodes_per_launcher, "--ranks-per-node", shape.ranks_per_node]
        command += ["--restart-agents"] * shape.restart_agents + ["--rejoin"] * rejoin
        command = IN_FOLDER * shape.log_in_folder + command
        if shape.own_clocks:
            shift = (1 if rejoin else 500 ** (machine % 4)) - int(time.clock_gettime(time.CLOCK_BOOTTIME))
            command = ["unshare", "--time", "--boottime", shift, *command]
        if self.network:
            command = self.network.machines[machine].enter + command
            command += ["--job", self._name, "--machine", machine, "--machines", shape.machines]
            command += ["--interface", INTERFACE] + ["--meet-in", self.directory / "meeting"] * shape.own_log
        if self.etcd:
            command += self.etcd.options()
        command += ["--", *WRAPPER * shape.wrapped, *DEAFENER * shape.ignores_warnings, *self.client()]
        settings = {
            f"FERRY_{name.upper()}": f"{round(1000 * getattr(shape, name))}ms" for name in ("lease", "timeout", "expel")
        }
        settings |= {"FERRY_MIRROR_WIDTH": str(shape.mirror_width), "FERRY_LOG": "info"}
        settings |= {"FERRY_DIRECT_GETS": str(4096 * shape.direct_gets), "FERRY_PHASE_NODES": str(shape.phase_nodes)}
        settings |= {"FERRY_OPEN_ETCD": "on"}
        settings |= {"FERRY_PHASE_EXACT": "on"} if shape.exact_partial_sums else {}
        settings |= {"FERRY_LANES": str(shape.lanes)} | ({} if shape.cache else {"FERRY_CACHE": "0B"})
        settings |= {"FERRY_PACK": shape.pack, "FERRY_GIVE_UP": "5min"}
        if shape.fullness:
            settings["FERRY_MEMORY"] = f"{round(2 * shape.ranks_per_node * EXPOSED / shape.fullness / 1024)}KiB"
        self.launchers[machine] = spawn(
            command, self.directory / f"machine-{machine}.log", env=settings | dict(os.environ)
        )

    def client(self) -> list:
        shape = self.shape
        command = [self.build / "bin/ferry-check-client", self.directory]
        command += ["--monotonic", "--seed", self.seed] + ["--long-accesses"] * shape.long_accesses
        command += ["--seconds", 3600, "--pace-us", shape.pace_us] + ["--no-unmirrored"] * (not shape.unmirrored)
        command += ["--nested-accesses"] * shape.nested_accesses + ["--unmirrored-input"] * shape.unmirrored_input
        command += ["--blocks"] * shape.blocks + ["--watched-pools"] * shape.watched_pools
        command += ["--guesses"] * shape.guesses
        command += ["--keep-ms", round(1000 * shape.timeout) + 5000, "--bulk-mib", shape.bulk_mib]
        return command + (["--expose-bytes", EXPOSED] if shape.fullness else ["--saves", self._saves])

    def _pid_file(self, machine: int) -> Path:
        return self.directory / f"pids-{machine}.json"

    def _own_pid(self, rank: int) -> int | None:
        with suppress(FileNotFoundError, ValueError), (self.directory / f"rank-{rank}.jsonl").open() as record:
            return json.loads(record.readline())["pid"]

    def _entry(self, node: int) -> dict | None:
        with suppress(FileNotFoundError):
            entries = json.loads(self._pid_file(self.machine_of(node)).read_text())["nodes"]
            return next((entry for entry in entries if entry["node"] == node and entry["port"]), None)

    def agent(self, node: int) -> Process | None:
        """The node's present agent, if it runs."""
        if (entry := self._entry(node)) and entry["agent"] > 0:
            identity = (node, entry["agent"], entry["port"])  # Process ids are used again within a minute.
            if identity not in self._agents:
                self._agents[identity] = Process(entry["agent"])
            if self._agents[identity].alive():
                return self._agents[identity]
        return None

    def pid_files(self) -> dict[str, str]:
        """What the launchers say of their processes."""
        files = {}
        for path in self.directory.glob("pids-*"):
            with suppress(FileNotFoundError):
                files[path.name] = path.read_text()
        return files

    def launcher(self, machine: int) -> Process:
        return Process(self.launchers[machine].pid)

    def port(self, node: int) -> int:
        return self._entry(node)["port"]

    def kill_group(self, node: int) -> None:
        """The wrappers die first, so that the group is empty when the agent's death is noticed."""
        entry = self._entry(node)
        os.killpg(entry["group"], signal.SIGSTOP)
        for rank, wrapper in zip(self.ranks_on([node]), entry["ranks"]):
            if self.ranks[rank].alive():
                Process(wrapper).signal(signal.SIGKILL)
        time.sleep(0.005)
        with suppress(ProcessLookupError):
            os.killpg(entry["group"], signal.SIGKILL)

    def ask(self, verb: str, *arguments) -> subprocess.CompletedProcess:
        """Runs a command of `ferry` on the job."""
        name = self._name if self.network else f"local-{self.launchers[0].pid}"
        command = [self.build / "bin/ferry", verb, name, *map(str, arguments)]
        if self.network:
            command = [*self.network.hub.enter, *command]
        if self.etcd and verb == "drain":
            command += self.etcd.options()
        return subprocess.run(["timeout", str(LONGEST_COMMAND), *command], capture_output=True)

    def status(self) -> dict | None:
        """What `ferry status` says of the job."""
        answer = self.ask("status", "--json")
        return json.loads(answer.stdout) if answer.returncode == 0 else None

    def machine_of(self, node: int) -> int:
        return node // self.shape.nodes_per_launcher

    def nodes_on(self, machine: int) -> list[int]:
        return [node for node in range(self.shape.nodes) if self.machine_of(node) == machine]

    def ranks_on(self, nodes: list[int]) -> list[int]:
        return [rank for rank in self.ranks if rank // self.shape.ranks_per_node in nodes]

    def processes_on(self, nodes: list[int]) -> list[Process]:
        """Agents first."""
        return [*filter(None, map(self.agent, nodes)), *(self.ranks[rank] for rank in self.ranks_on(nodes))]

    def progress(self, rank: int) -> dict:
        with suppress(FileNotFoundError):
            return json.loads((self.directory / f"rank-{rank}.progress").read_text())
        return {"round": 0, "shards_at_risk": 0}

    def _kill_all(self):
        for launcher in self.launchers.values():
            launcher.kill()
            launcher.wait()
        for process in self.processes_on(list(range(self.shape.nodes))):
            process.signal(signal.SIGKILL)
