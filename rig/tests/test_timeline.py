import unittest

from rig import timeline


def machine(number, clock, tasks_end, launched=0):
    """Its clock shows `clock` when the first machine is launched. It waits for gets once its first 5 s are over."""

    def line(rank, end):
        moments = {"start": (1, 2), "allocate": (2, 3), "fill": (3, 4), "tasks": (5, end), "check": (40, 41)}
        words = [f"{phase}_from={clock + a} {phase}_done={clock + b}" for phase, (a, b) in moments.items()]
        spent = dict.fromkeys(sum(timeline.USES.values(), []), 0) | {"compute": 4, "accumulate": 1, "gets": end - 10}
        words += [f"in_{use}={seconds}" for use, seconds in (spent | {"others": 25 - end}).items()]
        return f"halcyon: rank={rank} tasks=100 in_pools=20 without_core=1 {' '.join(words)}"

    lines = [line(0, 10), "halcyon: node=0 phase=end", line(1, tasks_end), "halcyon: rank=2 tasks=1 tasks_done=99"]
    return timeline.Machine(number, clock + launched, timeline.ranks_in(lines), {"mbit": 500 - number})


class OfTenMachines(unittest.TestCase):
    machines = [machine(n, clock=1000 * n, tasks_end=25 if n == 3 else 10 + n, launched=n / 10) for n in range(10)]

    def test_a_machine_ends_with_its_last_rank_whatever_its_clock_shows(self):
        rows = {row["phase"]: list(row.values())[1:] for row in timeline.phases(self.machines)}
        self.assertEqual(list(rows), ["start", "allocate", "fill", "tasks", "check"])
        self.assertEqual(rows["tasks"], ["5.000", "15.000", "19.000", "25.000", "6.000", 3])

    def test_shares_are_of_all_ranks_time(self):
        self.assertEqual([row["%"] for row in timeline.shares(self.machines)], [20, 5, 75, 0])

    def test_the_last_machine_stands_beside_the_median(self):
        rows = {row["last_in"]: row for row in timeline.last_machines(self.machines)}
        self.assertEqual([rows["tasks"][name] for name in ("machine", "late_s", "mbit")], [3, "10.000", 497])
        self.assertEqual((rows["tasks"]["gets_%"], rows["(median)"]["gets_%"]), (37.5, 13.75))

    def test_machines_without_times_are_named(self):
        lost = timeline.Machine(10, 0, [], {})
        self.assertRegex(timeline.describe([*self.machines, lost], {}), r"Left out.*: 10\.$")
        self.assertEqual(timeline.describe([lost], {}), "")
