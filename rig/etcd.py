"""Three members of etcd on the bridge itself, behind no link, as an operator's own etcd would be."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

from .network import STORE_ADDRESS, Namespace
from .processes import scratch, spawn


class Etcd:
    MEMBERS = range(3)
    PORTS = [2379 + 10 * i for i in MEMBERS]

    def __init__(self, hub: Namespace, logs: Path, listen: str = STORE_ADDRESS) -> None:
        self._hub, self._logs, self._listen, self._exits = hub, logs, listen, ExitStack()
        # In memory, since other jobs' records keep the disk busy. Only processes are killed here, never the machine.
        self._data = self._exits.enter_context(scratch("/dev/shm"))
        self.urls = [f"http://{STORE_ADDRESS}:{port}" for port in self.PORTS]
        self.members: dict[int, subprocess.Popen[bytes]] = {}
        for i in self.MEMBERS:
            self.start(i)

    def start(self, i: int) -> None:
        peers = [f"http://127.0.0.1:{port + 1}" for port in self.PORTS]
        flags = {
            "name": f"member{i}",
            "data-dir": f"{self._data}/{i}",
            "listen-client-urls": f"http://{self._listen}:{self.PORTS[i]}",
            "advertise-client-urls": self.urls[i],
            "listen-peer-urls": peers[i],
            "initial-advertise-peer-urls": peers[i],
            "initial-cluster": ",".join(f"member{j}={url}" for j, url in enumerate(peers)),
        }
        command = [*self._hub.enter, "etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
        self.members[i] = spawn(command, self._logs / f"etcd-{i}.log", {"PATH": os.environ["PATH"], "GOMAXPROCS": "2"})

    def options(self) -> list[str]:
        """Those with which `ferry` finds it, and the job's secret."""
        secret = self._logs / "secret"
        if not secret.exists():
            secret.touch(0o600)
            secret.write_text(os.urandom(32).hex())
        return ["--secret-file", str(secret), "--etcd", ",".join(self.urls)]

    def healthy(self) -> bool:
        return self._etcdctl("endpoint", "health").returncode == 0

    def _etcdctl(self, *command: str) -> subprocess.CompletedProcess[str]:
        return self._hub.run("etcdctl", "--endpoints", ",".join(self.urls), *command, check=False)

    def close(self) -> None:
        for member in self.members.values():
            member.kill()
            member.wait()
        self._exits.close()
