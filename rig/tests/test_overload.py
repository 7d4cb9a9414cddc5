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
    def test_a_silent_machine_is_not_dialled_for_each_pair_of_nodes(self):
        words = (
            "--machines 4 --nodes 8 --ranks-per-node 1 --mbit 200 --set FERRY_EXPEL=8s --at 1:cut:3"
            " --expect expelled==0 --expect dials<5000 -- halcyon --mib-per-rank 1 --seconds 4"
        )
        ran = subprocess.run([*RIG, *words.split()], capture_output=True, text=True)
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
