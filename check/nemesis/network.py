"""The faults that the check adds to the rig's network and its etcd."""

import json
import os
import shutil
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import rig.etcd
import rig.network
from rig.network import STORE_ADDRESS, Link, Namespace, input_chain
from rig.processes import spawn


class Network(rig.network.Network):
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
            self.add_rules(end, name, f"{count}; {input_chain(rules)}")

    def bytes_sent(self) -> int:
        """By all machines."""
        devices = json.loads(self.hub.run("ip", "-s", "-j", "link").stdout)
        return sum(device["stats64"]["rx"]["bytes"] for device in devices if device["ifname"].startswith("port"))

    @contextmanager
    def throttled(self, machine: int, mbit: int):
        """The machine's link carries only so much, each way, and drops what overflows its queue."""
        self.cap(machine, Link(mbit, queue_bytes=mbit * 125 * 50 + (128 << 10), burst_kib=128))  # 50 ms, and a burst.
        yield
        self.uncap(machine)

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


class Etcd(rig.etcd.Etcd):
    def __init__(self, hub: Namespace, logs: Path, relayed: bool = False):
        self._relay = None
        if relayed:
            relay = [sys.executable, "-P", Path(__file__).with_name("relay.py"), logs / "lag", STORE_ADDRESS]
            self._relay = spawn([*hub.enter, *relay, *self.PORTS], logs / "relay.log")
        super().__init__(hub, logs, "127.0.0.1" if relayed else STORE_ADDRESS)

    @contextmanager
    def slowed(self, seconds: float):
        """Each answer takes so long, if this etcd is relayed."""
        (self._logs / "lag").write_text(str(seconds))
        yield
        (self._logs / "lag").unlink()

    def keys(self) -> list[str]:
        return self._etcdctl("get", "--prefix", "--keys-only", "").stdout.split()

    def delete_keys(self) -> None:
        self._etcdctl("del", "--prefix", "")

    def back_up(self) -> None:
        for member in self.members.values():
            member.send_signal(SIGSTOP)
        shutil.rmtree(f"{self._data}/backup", ignore_errors=True)
        for i, member in self.members.items():
            shutil.copytree(f"{self._data}/{i}", f"{self._data}/backup/{i}")
        for member in self.members.values():
            member.send_signal(SIGCONT)

    def restart_empty(self) -> None:
        self._restart(lambda i: None)

    def restart_from_backup(self) -> None:
        self._restart(lambda i: os.rename(f"{self._data}/backup/{i}", f"{self._data}/{i}"))

    def _restart(self, fill_disk) -> None:
        for i, member in self.members.items():
            member.kill()
            member.wait()
            shutil.rmtree(f"{self._data}/{i}")
        for i in self.MEMBERS:
            fill_disk(i)
            self.start(i)

    def close(self):
        if self._relay:
            self._relay.kill()
            self._relay.wait()
        super().close()
