"""No failure may feed on itself."""

import os
import subprocess
import unittest
from pathlib import Path

from rig.network import why_not

ROOT = Path(__file__).resolve().parents[2]
RIG = [ROOT / "scripts/rig", "--build", os.environ.get("RIG_BUILD", ROOT / "build")]


@unittest.skipIf(why_not(), why_not())
class Overload(unittest.TestCase):
    def test_a_slow_link_costs_a_machine_of_many_nodes_only_time(self):
        words = (
            "--machines 4 --nodes 8 --ranks-per-node 1 --mbit 200 --set FERRY_EXPEL=6s --at 1:link=10:3"
            " --expect expelled==0 --expect failovers==0 --expect dials<2500"
            " -- halcyon --mib-per-rank 1 --seconds 4 --prefetch 15"
        )
        ran = subprocess.run([*RIG, *words.split()], capture_output=True, text=True)
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
