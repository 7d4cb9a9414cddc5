"""stalled_connections.py BIN: one machine's connections carry nothing for longer than a lease, as when they back off on
a full link, and datagrams still pass. No shard may move. Strangers' datagrams are sent meanwhile."""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from rig.etcd import Etcd
from rig.network import INTERFACE, Network, why_not
from rig.processes import spawn, wait_until

MACHINES, PORT, STALL_SECONDS = 4, 7000, 3
STRANGER = f"""
import os, socket
for size in range(400):
    socket.socket(type=socket.SOCK_DGRAM).sendto(os.urandom(size), ("{Network.address(1)}", {PORT}))
"""


def main(programs: Path, folder: Path, stack: ExitStack):
    log, secret = folder / "log", folder / "secret"
    secret.touch(0o600)
    secret.write_text(os.urandom(16).hex())
    network = stack.enter_context(closing(Network(MACHINES, log)))
    etcd = stack.enter_context(closing(Etcd(network.hub, folder)))
    assert wait_until(etcd.healthy, 60), "etcd did not start"

    os.environ["FERRY_OPEN_ETCD"] = "on"
    launchers = [
        spawn([*machine.enter, programs / "ferry", "run", "--survive", "--job=stalled", f"--machine={i}",
               f"--machines={MACHINES}", "--nodes=1", "--ranks-per-node=2", f"--etcd={','.join(etcd.urls)}",
               f"--secret-file={secret}", f"--interface={INTERFACE}", f"--port={PORT}", "--",
               programs / "halcyon", "--mib-per-rank=2", "--seconds=5"], log)
        for i, machine in enumerate(network.machines)]  # fmt: skip
    assert wait_until(lambda: "iteration 1" in log.read_text(), 60), log.read_text()

    others = ", ".join(network.address(i) for i in range(MACHINES) if i != 1)
    rule = f"type filter hook input priority 0; ip saddr {{ {others} }} ip protocol tcp drop;"
    network.machines[1].run("nft", "-f", "-", script=f"table ip stall {{ chain input {{ {rule} }}; }}\n")
    stranger = subprocess.Popen([*network.hub.enter, sys.executable, "-c", STRANGER])
    time.sleep(STALL_SECONDS)
    network.machines[1].run("nft", "delete", "table", "ip", "stall")

    statuses = [process.wait(120) for process in (stranger, *launchers)]
    print(printed := log.read_text())
    assert not any(statuses) and " failovers=0 " in printed and "verified=yes" in printed


if __name__ == "__main__":
    if reason := why_not():
        print(reason)
        sys.exit(77)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        main(Path(sys.argv[1]), Path(folder), stack)
