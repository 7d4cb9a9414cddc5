"""Real jobs, from the build that RIG_BUILD names."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
import uuid
from contextlib import closing, suppress
from pathlib import Path

from rig.network import Link, Network, why_not
from rig.processes import wait_until

ROOT = Path(__file__).resolve().parents[2]
RIG = [ROOT / "scripts/rig", "--build", os.environ.get("RIG_BUILD", ROOT / "build")]


def commands_with(mark):
    for file in Path("/proc").glob("[0-9]*/environ"):
        with suppress(OSError):
            if mark.encode() in file.read_bytes():
                yield file.with_name("cmdline").read_bytes()


@unittest.skipIf(why_not(), why_not())
class Runs(unittest.TestCase):
    def run_rig(self, words):
        with tempfile.TemporaryDirectory() as out:
            ran = subprocess.run([*RIG, "--out", out, *words.split()], capture_output=True, text=True)
            self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
            return json.loads(Path(out, "run-1-of-1.json").read_text())

    def test_a_power_cut_is_silent_and_the_machine_comes_back(self):
        run = self.run_rig(
            "--machines 4 --mbit 100,200 --etcd --set FERRY_EXPEL=4s --at 1:cut:3 --at 6:arrive:3"
            " -- halcyon --mib-per-rank 2 --seconds 10"
        )
        cut, arrival = run["events"]
        self.assertEqual(run["program"]["verified"], "yes")
        self.assertGreater(cut["noticed_s"], 0.5)
        self.assertAlmostEqual(cut["lost_mib"], 2 * 2 * 2 * 2, delta=1)
        self.assertGreater(arrival["joined_s"], 0)
        self.assertEqual([machine["lives"] for machine in run["machines"]], [1, 1, 1, 2])
        for machine in run["machines"]:
            self.assertTrue(0 < machine["out_%"] < 105, machine)

    def test_a_queue_passes_packets_that_come_as_one_and_together_exceed_it(self):
        send = """import socket
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_UDP, 103, 1400)  # UDP_SEGMENT
s.sendto(bytes(60000), ("10.214.0.2", 9))"""
        with tempfile.TemporaryDirectory() as out, closing(Network(2, Path(out, "log"))) as network:
            network.cap(0, Link.holding(0.02, 10, 1500))
            network.machines[0].ip("neighbour add 10.214.0.2 lladdr 02:00:00:00:00:02 dev eth0")
            network.machines[0].run(sys.executable, "-c", send)

            def sent():
                return json.loads(network.machines[0].run("tc", "-s", "-j", "qdisc", "show", "dev", "eth0").stdout)

            self.assertTrue(wait_until(lambda: sent()[0]["bytes"] > 20000, 10), sent())

    def test_small_packets_overflow_a_link_that_counts_packets(self):
        send = """import socket
for _ in range(200):
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", ("10.214.0.2", 9))"""
        with tempfile.TemporaryDirectory() as out, closing(Network(2, Path(out, "log"))) as network:
            network.cap(0, Link(0.001, 1 << 20, burst_kib=64, packet_cost=8000, queue_packets=50))
            network.machines[0].ip("neighbour add 10.214.0.2 lladdr 02:00:00:00:00:02 dev eth0")
            network.machines[0].run(sys.executable, "-c", send)
            self.assertTrue(130 < network.overflows(0) < 170, network.overflows(0))

    def test_a_full_link_that_is_slowed_goes_on_carrying(self):
        run = self.run_rig("--machines 3 --mbit 200 --at 1:link=40:2 -- halcyon --mib-per-rank 2 --seconds 4")
        sent = [sample["sent"] for sample in run["samples"] if sample["machine"] == 2 and sample["at"] > 2]
        self.assertGreater(sent[-1] - sent[0], 1e6)
        self.assertEqual(run["job"]["expelled"], 0)

    def test_a_warned_machine_leaves_without_a_failover(self):
        run = self.run_rig("--machines 4 --mbit 200 --at 1:warn:3 -- halcyon --mib-per-rank 1 --seconds 6")
        self.assertEqual(run["job"]["failovers"], 0)
        self.assertLess(run["events"][0]["left_s"], 30)

    def test_a_failed_program_and_an_unmet_expectation_fail_the_run(self):
        for words, complaint in ("-- false", "ended with status"), ("--expect lease_s>9 -- true", "but it was 1"):
            ran = subprocess.run([*RIG, "--machines", "2", *words.split()], capture_output=True, text=True)
            self.assertEqual(ran.returncode, 1, ran.stderr)
            self.assertIn(complaint, ran.stdout)

    def test_nothing_outlives_a_rig_that_is_killed(self):
        mark = uuid.uuid4().hex
        with tempfile.TemporaryDirectory() as out:
            # Each rank leaves a daemon behind, and notes the routes that it has.
            rank = f"setsid sleep 600 & cd {out}; ip route >.$(hostname) && mv .$(hostname) $(hostname); sleep 600"
            command = [*RIG, "--machines", "2", "--ranks-per-node", "1", "--", "sh", "-c", rank]
            with subprocess.Popen(command, env=os.environ | {"RIG_MARK": mark}, stdout=subprocess.DEVNULL) as rig:
                try:
                    self.assertTrue(wait_until(lambda: len(list(Path(out).glob("machine?"))) == 2, 60))
                    words = b"\0".join(commands_with(mark))
                finally:
                    rig.kill()
            self.assertEqual(Path(out, "machine1").read_text().split()[:3], ["10.214.0.0/16", "dev", "eth0"])
            self.assertEqual(len(Path(out, "machine1").read_text().splitlines()), 1)
        folder = Path(words.decode().split("--meet-in\0")[1].split("\0")[0])
        self.assertTrue(wait_until(lambda: not folder.exists() and not list(commands_with(mark)), 30))
