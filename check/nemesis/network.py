"""Machines as network namespaces on one bridge, and three etcd members. Nothing here touches the host's network."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from .processes import spawn, wait_until

INTERFACE = "eth0"
STORE_ADDRESS = "10.214.0.250"


def why_not() -> str | None:
    """What keeps this machine from emulating several."""
    if os.geteuid() != 0:
        return "network namespaces need root"
    if missing := [tool for tool in ("ip", "tc", "nft", "etcd", "etcdctl", "nsenter") if not shutil.which(tool)]:
        return f"{', '.join(missing)} must be installed"
    if subprocess.run(["unshare", "--net", "nft", "add", "table", "probe"], capture_output=True).returncode != 0:
        return "this system does not allow network namespaces with nftables"
    return None


class Namespace:
    """It has no name, and so vanishes with its last process."""

    def __init__(self, log: Path):
        self._holder = spawn(["unshare", "--net", "sleep", "infinity"], log)
        self.pid = self._holder.pid
        if not wait_until(lambda: os.readlink(f"/proc/{self.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 20):
            raise RuntimeError("cannot make a network namespace")
        self.enter = ["nsenter", "--target", str(self.pid), "--net"]

    def run(self, *command: str, script: str = "", check: bool = True) -> subprocess.CompletedProcess:
        return subprocess.run([*self.enter, *command], input=script, text=True, check=check, capture_output=True)

    def close(self):
        self._holder.kill()
        self._holder.wait()


class Network:
    def __init__(self, machines: int, log: Path):
        self._log, self.hub = log, Namespace(log)
        self.machines = [Namespace(log) for _ in range(machines)]
        script = ["link set lo up", "link add name hub type bridge", f"address add {STORE_ADDRESS}/24 dev hub"]
        # A bridge would otherwise take the address of one of its ports.
        script += ["link set hub address 02:00:00:00:00:fa", "link set hub up"]
        for i, machine in enumerate(self.machines):
            script += [f"link add name port{i} type veth peer name {INTERFACE} netns {machine.pid}"]
            script += [f"link set port{i} master hub up"]
        self.hub.run("ip", "-batch", "-", script="\n".join(script))
        for i, machine in enumerate(self.machines):
            script = ["link set lo up", f"address add {self.address(i)}/24 dev {INTERFACE}", f"link set {INTERFACE} up"]
            machine.run("ip", "-batch", "-", script="\n".join(script))

    @staticmethod
    def address(machine: int) -> str:
        return f"10.214.0.{machine + 1}"

    def cut(self, name: str, links: set[tuple], only: tuple[str, ...] = ("",), resets: bool = False) -> None:
        """Silently drops what each link's first end sends to its second. An end is a machine, or "store".

        That is every packet, of any protocol, unless `only` narrows it to those that match one of its nftables tests.
        With `resets`, TCP is answered as by a port on which nobody listens.
        """
        reject = "meta l4proto tcp reject with tcp reset; " * resets
        spare = "tcp flags & rst == rst accept; " * resets
        for end in {to for _, to in links}:
            sources = ", ".join(STORE_ADDRESS if a == "store" else self.address(a) for a, to in links if to == end)
            rules = "".join(f"ip saddr {{ {sources} }} {test} goto lose; " for test in only)
            lose = f"chain lose {{ meta l4proto tcp counter; meta l4proto udp counter; {spare}{reject}drop; }}"
            chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
            self._at(end).run("nft", "-f", "-", script=f"table ip {name} {{ {lose}; {chain}; }}\n")

    def damage(self, name: str, links: set[tuple], offsets: list[int], one_in: int) -> None:
        """Overwrites the byte at each of these offsets in some of the packets. TCP's checksum does not notice."""
        for end in {to for _, to in links}:
            sources = ", ".join(self.address(a) for a, to in links if to == end)
            rules = "".join(
                f"ip saddr {{ {sources} }} meta l4proto {protocol} @ih,{8 * offset},8 != 0x55 "
                f"numgen random mod {one_in} == 0 @ih,{8 * offset},8 set 0x55 goto count; "
                for offset in offsets
                for protocol in ("tcp", "udp")
            )
            count = "chain count { meta l4proto tcp counter; meta l4proto udp counter; }"
            chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
            self._at(end).run("nft", "-f", "-", script=f"table ip {name} {{ {count}; {chain}; }}\n")

    @contextmanager
    def throttled(self, machine: int, mbit: int):
        """The machine's link carries only so much, each way, and drops what overflows its queue."""
        ends = [(self.machines[machine], INTERFACE), (self.hub, f"port{machine}")]
        for namespace, device in ends:
            namespace.run(*f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 128kb latency 50ms".split())
        yield
        for namespace, device in ends:
            namespace.run("tc", "qdisc", "del", "dev", device, "root")

    @contextmanager
    def holding(self, machine: int):
        """What is sent to the machine stays in a queue, until the block ends."""

        def pace(verb, rate):
            self.hub.run(*f"tc qdisc {verb} dev port{machine} root tbf rate {rate} burst 128kb limit 64mb".split())

        pace("add", "80bit")
        yield
        pace("change", "10gbit")
        time.sleep(0.3)
        self.hub.run("tc", "qdisc", "del", "dev", f"port{machine}", "root")

    @contextmanager
    def echoing(self, machine: int):
        """The machine is sent its datagrams again and again."""
        command = [sys.executable, "-P", Path(__file__).with_name("echo.py"), f"port{machine}"]
        echo = spawn([*self.hub.enter, *command], self._log)
        yield
        echo.kill()
        echo.wait()

    def heal(self, name: str, links: set[tuple]) -> Counter:
        """Returns how many packets of each protocol were dropped, or damaged."""
        dropped = Counter()
        for end in {to for _, to in links}:
            listing = self._at(end).run("sh", "-c", f"nft list table ip {name} && nft delete table ip {name}").stdout
            dropped.update(
                {name: int(count) for name, count in re.findall(r"(tcp|udp) counter packets (\d+)", listing)}
            )
        return dropped

    def _at(self, end) -> Namespace:
        return self.hub if end == "store" else self.machines[end]

    def close(self):
        for namespace in (self.hub, *self.machines):
            namespace.close()


class Etcd:
    MEMBERS = range(3)

    def __init__(self, hub: Namespace, logs: Path, relayed: bool = False):
        self._hub, self._logs, self._relay = hub, logs, None
        # In memory, since other jobs' records keep the disk busy. Only processes are killed here, never the machine.
        self._data = tempfile.TemporaryDirectory(prefix="ferry-check-", dir="/dev/shm")
        ports = [2379 + 10 * i for i in self.MEMBERS]
        self.urls = self._listens = [f"http://{STORE_ADDRESS}:{port}" for port in ports]
        if relayed:
            self._listens = [f"http://127.0.0.1:{port}" for port in ports]
            relay = [sys.executable, "-P", Path(__file__).with_name("relay.py"), logs / "lag", STORE_ADDRESS, *ports]
            self._relay = spawn([*hub.enter, *relay], logs / "relay.log")
        self._peers = [f"http://127.0.0.1:{2380 + 10 * i}" for i in self.MEMBERS]
        self.members = {}
        for i in self.MEMBERS:
            self.start(i)

    def start(self, i: int) -> None:
        flags = {
            "name": f"member{i}",
            "data-dir": f"{self._data.name}/{i}",
            "listen-client-urls": self._listens[i],
            "advertise-client-urls": self.urls[i],
            "listen-peer-urls": self._peers[i],
            "initial-advertise-peer-urls": self._peers[i],
            "initial-cluster": ",".join(f"member{j}={url}" for j, url in enumerate(self._peers)),
        }
        command = [*self._hub.enter, "etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
        self.members[i] = spawn(
            command, self._logs / f"etcd-{i}.log", env={"PATH": os.environ["PATH"], "GOMAXPROCS": "2"}
        )

    @contextmanager
    def slowed(self, seconds: float):
        """Each answer takes so long, if this etcd is relayed."""
        (self._logs / "lag").write_text(str(seconds))
        yield
        (self._logs / "lag").unlink()

    def healthy(self) -> bool:
        return self._etcdctl("endpoint", "health").returncode == 0

    def keys(self) -> list[str]:
        return self._etcdctl("get", "--prefix", "--keys-only", "").stdout.split()

    def delete_keys(self) -> None:
        self._etcdctl("del", "--prefix", "")

    def back_up(self) -> None:
        for member in self.members.values():
            member.send_signal(SIGSTOP)
        shutil.rmtree(f"{self._data.name}/backup", ignore_errors=True)
        for i, member in self.members.items():
            shutil.copytree(f"{self._data.name}/{i}", f"{self._data.name}/backup/{i}")
        for member in self.members.values():
            member.send_signal(SIGCONT)

    def restart_empty(self) -> None:
        self._restart(lambda i: None)

    def restart_from_backup(self) -> None:
        self._restart(lambda i: os.rename(f"{self._data.name}/backup/{i}", f"{self._data.name}/{i}"))

    def _restart(self, fill_disk) -> None:
        for i, member in self.members.items():
            member.kill()
            member.wait()
            shutil.rmtree(f"{self._data.name}/{i}")
        for i in self.MEMBERS:
            fill_disk(i)
            self.start(i)

    def _etcdctl(self, *command: str):
        return self._hub.run("etcdctl", "--endpoints", ",".join(self.urls), *command, check=False)

    def close(self):
        for process in filter(None, [*self.members.values(), self._relay]):
            process.kill()
            process.wait()
        self._data.cleanup()
