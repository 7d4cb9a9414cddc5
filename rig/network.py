"""Machines as network namespaces on one bridge. Nothing here touches the host's network, and no route leads to it."""

import json
import math
import os
import re
import shutil
import subprocess
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from pathlib import Path

from .delay import Delay, start_lines
from .processes import spawn, wait_until

INTERFACE = "eth0"
STORE_ADDRESS = "10.214.0.250"
MOST_MACHINES = 249
_MACHINES_ON_A_LINE = 4  # Fewer lines wake less often, but each has only one core.
_SOURCE = "ip saddr & 255.255.0.255 =="  # The first address of the machine that sent a packet.

End = int | str  # A machine, or "store".
Paths = Collection[tuple[End, End]]  # Each is from its first end to its second.


def why_not(delay: Delay = Delay()) -> str | None:
    """What keeps this machine from emulating several."""
    if os.geteuid() != 0:
        return "network namespaces need root"
    if missing := [tool for tool in ("ip", "tc", "nft", "etcd", "etcdctl", "nsenter") if not shutil.which(tool)]:
        return f"{', '.join(missing)} must be installed"
    if subprocess.run(["unshare", "--net", "nft", "add", "table", "probe"], capture_output=True).returncode != 0:
        return "this system does not allow network namespaces with nftables"
    return delay.why_not()


@dataclass(frozen=True)
class Link:
    """It carries so much each way, and drops what overflows its queue."""

    mbit: float
    queue_bytes: int
    burst_kib: int = 256
    packet_cost: int = 0  # Each packet takes as long as so many bytes more, as in a tunnel that a processor drives.
    queue_packets: int = 0  # Unless 0, this bounds the queue in place of its bytes.

    @staticmethod
    def holding(seconds: float, mbit: float, mtu: int, packet_cost: int = 0, queue_packets: int = 0) -> "Link":
        """TCP hands over many packets as one, and only what exceeds a burst is split. So a burst must fit the queue."""
        queue_bytes = max(round(seconds * mbit * 125e3), 4 * mtu)
        return Link(mbit, queue_bytes, min(256, queue_bytes // 2048), packet_cost, queue_packets)

    def at_speed(self, mbit: float, mtu: int) -> "Link":
        return Link.holding(self.queue_bytes / self.mbit / 125e3, mbit, mtu, self.packet_cost, self.queue_packets)


class Namespace:
    """It has no name, and so vanishes with its last process."""

    def __init__(self, log: Path) -> None:
        self._holder = spawn(["unshare", "--net", "sleep", "infinity"], log)
        self.pid = self._holder.pid
        self.path = f"/proc/{self.pid}/ns/net"
        if not wait_until(lambda: os.readlink(self.path) != os.readlink("/proc/self/ns/net"), 20, 0.005):
            raise RuntimeError("cannot make a network namespace")
        self.enter = ["nsenter", "--target", str(self.pid), "--net"]

    def run(self, *command: str, script: str = "", check: bool = True) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.enter, *command], input=script, text=True, check=check, capture_output=True)

    def ip(self, *commands: str) -> None:
        self.run("ip", "-batch", "-", script="\n".join(commands))

    def close(self) -> None:
        self._holder.kill()
        self._holder.wait()


class Network:
    def __init__(self, machines: int, log: Path, mtu: int = 1500, delay: Delay = Delay()) -> None:
        self._log, self._mtu, self.hub = log, mtu, Namespace(log)
        self._links: dict[int, Link] = {}
        self._overflowed: Counter[int] = Counter()  # In queues that have been removed.
        self._tables: dict[End, dict[str, str]] = defaultdict(dict)  # The script that made each, by name.
        # A bridge would otherwise take the address of one of its ports.
        self.hub.ip("link set lo up", "link add name hub address 02:00:00:00:00:fa type bridge")
        self.hub.ip(f"address add {STORE_ADDRESS}/16 dev hub", "link set hub type bridge ageing_time 100000000")
        self._line_count = math.ceil(machines / _MACHINES_ON_A_LINE)
        self._lines = start_lines(self.hub.enter, self._line_count, delay, log) if delay else None
        if delay:
            for line in (f"line{number}" for number in range(self._line_count)):
                self.hub.ip(
                    f"link set {line} mtu {mtu} txqueuelen 20000 addrgenmode none master hub",
                    f"link set {line} type bridge_slave learning off flood off mcast_flood off bcast_flood off",
                    f"link set {line} up",
                )
            self._divert("hub", "egress", 0)  # What the store sends.
        self.machines = [self._plug_in(machine) for machine in range(machines)]
        self.hub.ip("link set hub up")

    @staticmethod
    def address(end: End) -> str:
        return STORE_ADDRESS if isinstance(end, str) else f"10.214.0.{end + 1}"

    def _plug_in(self, machine: int, subnet: int = 0) -> Namespace:
        namespace, port, mtu = Namespace(self._log), f"port{machine}", f"mtu {self._mtu}"
        ethernet = f"02:00:00:00:00:{machine + 1:02x}"
        peer = f"name {INTERFACE} {mtu} address {ethernet} netns {namespace.pid}"
        self.hub.ip(
            f"link add name {port} {mtu} type veth peer {peer}",
            f"link set {port} master hub up",
            f"link set {port} type bridge_slave flood off",  # Or all links would carry what is sent to the dead.
        )
        if self._lines:
            self._divert(port, "ingress", machine % self._line_count)
            self.hub.run("bridge", "fdb", "replace", ethernet, "dev", port, "master", "static")  # It cannot learn that.
        address = self.address(machine).replace(".0.", f".{subnet}.")
        namespace.ip("link set lo up", f"address add {address}/16 dev {INTERFACE}", f"link set {INTERFACE} up")
        return namespace

    def _divert(self, device: str, direction: str, line: int) -> None:
        """Its IP packets reach the bridge through that line: after the sender's queue, and before the receiver's."""
        action = f"u32 match u32 0 0 action mirred egress redirect dev line{line}"
        script = f"qdisc add dev {device} clsact\nfilter add dev {device} {direction} protocol ip {action}\n"
        self.hub.run("tc", "-batch", "-", script=script)

    def unplug(self, machines: Iterable[int]) -> None:
        """All at once. Nothing tells the others."""
        self.hub.ip(*(f"link set port{machine} down" for machine in machines))

    def renew(self, machine: int, subnet: int = 0) -> None:
        """As after a boot: the same link and faults, but no sockets, and counters at zero.

        `subnet` is the third number of its address.
        """
        self.hub.ip(f"link delete port{machine}")
        self.machines[machine].close()
        del self._overflowed[machine]
        self.machines[machine] = self._plug_in(machine, subnet)
        if machine in self._links:
            self.cap(machine, self._links[machine])
        for script in self._tables[machine].values():
            self.machines[machine].run("nft", "-f", "-", script=script)

    def _sides(self, machine: int) -> list[tuple[Namespace, str]]:
        return [(self.machines[machine], INTERFACE), (self.hub, f"port{machine}")]

    def cap(self, machine: int, link: Link) -> None:
        if machine in self._links and link.burst_kib < self._links[machine].burst_kib:
            self.uncap(machine)  # What is queued and exceeds the new burst would block the link for ever.
        self._links[machine] = link
        bucket = f"tbf rate {link.mbit}mbit burst {link.burst_kib}kb limit {link.queue_bytes}"
        for namespace, device in self._sides(machine):
            namespace.run(*f"tc qdisc replace dev {device} root handle 1: {bucket} overhead {link.packet_cost}".split())
            if link.queue_packets:
                namespace.run(*f"tc qdisc replace dev {device} parent 1:1 pfifo limit {link.queue_packets}".split())

    def uncap(self, machine: int) -> None:
        self._overflowed[machine] = self.overflows(machine)
        del self._links[machine]
        for namespace, device in self._sides(machine):
            namespace.run("tc", "qdisc", "del", "dev", device, "root")

    def overflows(self, machine: int) -> int:
        """The packets that its link's two queues have dropped."""
        shown = (side.run("tc", "-s", "-j", "qdisc", "show", "dev", device) for side, device in self._sides(machine))
        return self._overflowed[machine] + sum(int(json.loads(one.stdout)[0]["drops"]) for one in shown)

    def add_rules(self, end: End, table: str, chains: str, replace: bool = False) -> None:
        script = f"table ip {table}\ndelete table ip {table}\n" * replace + f"table ip {table} {{ {chains}; }}\n"
        self._at(end).run("nft", "-f", "-", script=script)
        self._tables[end][table] = self._tables[end].get(table, "") + script

    def lose(self, machine: int, percent: float) -> None:
        """Of what it sends to the others. They drop it on arrival, since TCP knows of a drop on its own machine."""
        last = round(percent * 10) - 1  # nftables refuses a bound that its numbers cannot reach.
        rule = f"{_SOURCE} {self.address(machine)} numgen random mod 1000 <= {last} drop; "
        for other in set(range(len(self.machines))) - {machine}:
            self.add_rules(other, f"loss{machine}", input_chain(rule if last >= 0 else ""), replace=True)

    def cut(self, name: str, links: Paths, only: tuple[str, ...] = ("",), resets: bool = False) -> None:
        """Silently drops what each link's first end sends to its second.

        That is every packet, of any protocol, unless `only` narrows it to those that match one of its nftables tests.
        With `resets`, TCP is answered as by a port on which nobody listens.
        """
        reject = "meta l4proto tcp reject with tcp reset; " * resets
        spare = "tcp flags & rst == rst accept; " * resets
        for end in {to for _, to in links}:
            sources = ", ".join(self.address(a) for a, to in links if to == end)
            rules = "".join(f"{_SOURCE} {{ {sources} }} {test} goto lose; " for test in only)
            lose = f"chain lose {{ meta l4proto tcp counter; meta l4proto udp counter; {spare}{reject}drop; }}"
            self.add_rules(end, name, f"{lose}; {input_chain(rules)}")

    def heal(self, name: str, links: Paths) -> Counter[str]:
        """Returns how many packets of each protocol the table of that name had counted."""
        dropped: Counter[str] = Counter()
        for end in {to for _, to in links}:
            listing = self._at(end).run("sh", "-c", f"nft list table ip {name} && nft delete table ip {name}").stdout
            del self._tables[end][name]
            dropped.update({kind: int(n) for kind, n in re.findall(r"(tcp|udp) counter packets (\d+)", listing)})
        return dropped

    def _at(self, end: End) -> Namespace:
        return self.hub if isinstance(end, str) else self.machines[end]

    def close(self) -> None:
        if self._lines:
            self._lines.kill()
            self._lines.wait()
        for namespace in (self.hub, *self.machines):
            namespace.close()


def input_chain(rules: str) -> str:
    return f"chain input {{ type filter hook input priority 0; {rules}}}"
