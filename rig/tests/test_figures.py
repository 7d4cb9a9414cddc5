import unittest
from pathlib import Path

from rig.figures import Figures
from rig.job import Setup
from rig.meter import Sample
from rig.network import Link
from rig.record import Life, Record
from rig.schedule import Event


def life(machine, mbit, ended):
    """It sends 5 MB/s and has 30 MB. From 10 s until 13 s it waits, and from 11 s its shards are at risk."""

    def sample(at):
        stalled = min(max(at - 10, 0), 3)
        return Sample(
            at, sent=5e6 * at, received=0, dials=100 * stalled, timeouts=0, aborts=0, operations=1000 * (at - stalled),
            failovers=4 * (at >= 11), failed_ranks=2 * (at >= 16), at_risk=4 * (11 <= at < 13), astray=0, nodes_up=1,
            mirrored_bytes=30e6, wait=stalled if at <= 13 else 0,
        )  # fmt: skip

    return Life(machine, 0, [sample(tick / 4) for tick in range(4 * ended + 1)], [(0, mbit)], ended=ended)


class OfALoss(unittest.TestCase):
    def setUp(self):
        lives = [life(0, 80, 20), life(1, 160, 20), life(2, 80, 10)]
        setup = Setup(Path(), ["program"], [Link(80, 1)] * 3)
        self.figures = Figures(Record(setup, 1.0, 0, 20, lives, [(10, Event(10, "cut", (2,)))], loads=[0]))

    def test_the_floor_is_a_lease_and_the_lost_copies_over_the_other_links(self):
        self.assertAlmostEqual(self.figures.job["floor_s"], 1 + 60 / (10 + 20))

    def test_its_moments_are_counted_from_the_loss(self):
        names = "stall_s", "noticed_s", "repaired_s", "work_lost_s", "ranks_failed_s", "rate_after"
        self.assertEqual([self.figures.events[0][name] for name in names], [3, 1, 3, 3, 6, 2000])

    def test_a_machine_counts_only_while_it_is_there(self):
        self.assertEqual([row["out_%"] for row in self.figures.machines], [50, 25, 50])
        self.assertEqual([row["most_dials_s"] for row in self.figures.machines], [100, 100, 0])
        self.assertEqual([row["extra_dials"] for row in self.figures.machines], [300, 300, 0])
        self.assertAlmostEqual(self.figures.job["share_%"], 100 * 250 / 700)
        self.assertAlmostEqual(self.figures.job["machine_rate"], 44000 / 50)
