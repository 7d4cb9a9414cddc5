"""Real jobs, from the build that RIG_BUILD names."""

import json
import os
import subprocess
import tempfile
import unittest
import uuid
from contextlib import suppress
from pathlib import Path

from rig.network import why_not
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
            self.assertEqual(Path(out, "machine1").read_text().split()[:3], ["10.214.0.0/24", "dev", "eth0"])
            self.assertEqual(len(Path(out, "machine1").read_text().splitlines()), 1)
        folder = Path(words.decode().split("--meet-in\0")[1].split("\0")[0])
        self.assertTrue(wait_until(lambda: not folder.exists() and not list(commands_with(mark)), 30))
