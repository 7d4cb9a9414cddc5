"""Reads a machine's kernel counters and `ferry metrics` five times a second, without using its link."""

import ctypes
import os
import re
import socket
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from .machine import Machine
from .network import INTERFACE

INTERVAL = 0.2
_PORT = 9099
_CLONE_NEWNET = 0x40000000
_SERIES = re.compile(r"^ferry_(calls_total|fail\w+|shards|exposed_bytes|node_up|longest_\w+)\{(.*)\} (\S+)$", re.M)
_ONLY = {"calls_total": 'call="(get|put|accumulate|atomic)"', "exposed_bytes": 'state="mirrored"'}


class Sample(NamedTuple):
    at: float
    # Counted from its boot:
    sent: int
    received: int
    dials: int
    timeouts: int
    aborts: int
    operations: int
    # As its view of the job has them:
    failovers: int
    failed_ranks: int
    at_risk: int  # Shards without two copies.
    astray: int  # Those, and shards that are not at home.
    # Of its nodes:
    nodes_up: int
    mirrored_bytes: int
    wait: float  # The longest that a rank is in.
    packets: int = 0  # Sent since its boot.


def _kernel() -> dict[str, int]:
    """Of the calling thread's network namespace."""
    folder = Path("/proc/thread-self/net")
    rows = [line.split() for name in ("snmp", "netstat") for line in (folder / name).read_text().splitlines()]
    counters = {name: int(n) for names, ns in zip(rows[::2], rows[1::2]) for name, n in zip(names[1:], ns[1:])}
    link = (folder / "dev").read_text().split(f"{INTERFACE}:")[1].split()
    return counters | {"received": int(link[0]), "sent": int(link[8]), "packets": int(link[9])}


def _ferry() -> dict[str, list[float]]:
    """Empty while no agent runs."""
    page = b""
    with socket.socket() as call, suppress(OSError):
        call.settimeout(10)
        call.connect(("127.0.0.1", _PORT))
        call.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        page = call.makefile("rb").read()
    series: dict[str, list[float]] = defaultdict(list)
    for name, labels, value in _SERIES.findall(page.decode()):
        if re.search(_ONLY.get(name, ""), labels):
            series[name].append(float(value))
        if name == "shards" and 'state="moved"' not in labels:
            series["at_risk"].append(float(value))
    return series


class Meter:
    def __init__(self, machine: Machine, ferry: Path) -> None:
        self.samples: list[Sample] = []
        self._machine, self._ferry, self._stopping = machine, ferry, threading.Event()
        self._network = os.open(machine.network.path, os.O_RDONLY)
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(self._network, _CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "setns")
        os.close(self._network)
        serve = self._machine.inside(self._ferry, "metrics", "--port", _PORT)  # It ends with the machine.
        with subprocess.Popen(serve, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            own_dials = operations = 0
            while not self._stopping.wait(INTERVAL):
                series, at = _ferry(), time.monotonic()
                own_dials += 1
                if not series or self._stopping.is_set():
                    continue
                net, total = _kernel(), {name: int(sum(values)) for name, values in series.items()}
                operations = max(operations, total.get("calls_total", 0))  # A node that ends takes its count along.
                self.samples.append(
                    Sample(
                        at,
                        net["sent"],
                        net["received"],
                        net["ActiveOpens"] - own_dials,
                        net["TCPTimeouts"],
                        net["TCPAbortOnTimeout"],
                        operations,
                        total["failovers_total"],
                        total["failed_ranks"],
                        total["at_risk"],
                        total["shards"],
                        total.get("node_up", 0),
                        total["exposed_bytes"],
                        max(series["longest_wait_seconds"], default=0),
                        net["packets"],
                    )
                )

    def stop(self) -> None:
        self._stopping.set()
