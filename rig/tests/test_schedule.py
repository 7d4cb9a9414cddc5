import unittest
from collections import Counter
from pathlib import Path

from rig import schedule
from rig.job import Setup
from rig.network import Link

EIGHT = Setup(Path(), ["halcyon"], [Link(500, 1 << 20)] * 8, zones=3)


def planned(*texts, setup=EIGHT):
    return schedule.in_order([schedule.given(text, setup) for text in texts], setup)


class Schedules(unittest.TestCase):
    def test_machines_are_named_by_number_range_or_zone(self):
        events = planned("9:arrive:1, 4", "2.5s:cut:z1", "3:link=100:5-7")
        self.assertEqual(
            [(event.at, str(event)) for event in events], [(2.5, "cut 1,4,7"), (3, "link=100 5,6,7"), (9, "arrive 1,4")]
        )

    def test_what_cannot_happen_is_refused(self):
        for texts in (
            ["1:cut:8"], ["1:cut:z3"], ["1:cut:3-2"], ["cut:3"], ["1:burn:3"], ["1:cut=2:3"], ["1:link:3"],
            ["1:link=0:3"], ["1:starve=101:3"], ["1:arrive:3"], ["1:cut:3", "2:warn:3"], ["1:heal:3"],
        ):  # fmt: skip
            with self.subTest(texts), self.assertRaises(ValueError):
                planned(*texts)

    def test_a_job_that_grows_lacks_its_later_machines_at_first(self):
        growing = Setup(Path(), ["halcyon"], EIGHT.links, first_machines=4)
        self.assertEqual(len(planned("5:arrive:4-7", "9:cut:6", setup=growing)), 2)
        with self.assertRaises(ValueError):
            planned("1:cut:6", setup=growing)

    def test_a_wandering_spell_leaves_each_machine_as_it_was_when_it_strikes_another(self):
        uneven = Setup(Path(), ["halcyon"], [Link(mbit, 1 << 20) for mbit in (200, 300, 400)])
        for kind, usual in ("link", [200, 300, 400]), ("starve", [0, 0, 0]):
            events = schedule.in_order(schedule.wandering(f"5:{kind}=50:7", uneven, 1), uneven)
            state, struck = list(usual), {}
            for event in events:
                state[event.machines[0]] = event.value
                struck[event.at] = [machine for machine in range(3) if state[machine] != usual[machine]]
            self.assertEqual(list(struck), [0, 5, 10, 15, 20, 25, 30])
            turns = [machine for (machine,) in struck.values()]
            self.assertEqual(sorted(turns[:3]), [0, 1, 2])
            self.assertEqual(turns[3:], turns[:4])
            self.assertEqual({(event.kind, event.value) for event in events[::2]}, {(kind, 50)})

    def test_only_what_can_be_undone_wanders(self):
        for text in "5:cut:3", "5:link=50", "0:link=50:3", "5:link=50:0", "5:link=0:3", "5:starve=101:3", "x:lose=1:3":
            with self.subTest(text), self.assertRaises(ValueError):
                schedule.wandering(text, EIGHT, 1)

    def test_sixteen_drawn_losses_replace_each_of_eight_machines_twice(self):
        def draw(seed):
            return schedule.in_order(schedule.drawn(EIGHT, seed, 16, ["warn", "cut"], 3, 2), EIGHT)

        self.assertEqual(Counter(event.kind for event in draw(1)), {"warn": 8, "cut": 8, "arrive": 16})
        self.assertEqual(Counter(event.machines for event in draw(1)), {(machine,): 4 for machine in range(8)})
        self.assertEqual(draw(1), draw(1))
        self.assertNotEqual(draw(1), draw(2))
