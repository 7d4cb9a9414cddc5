"""Two ranks. Rank 1 is killed at 10 s, which is reported at 11 s, and its next life is counted from 20 s on."""

import copy
import unittest
from collections import defaultdict

from ..arrivals import rules
from ..checker.history import SECOND, History, Settings

OLD, NEW = 1, 1001


class Arrivals(unittest.TestCase):
    def setUp(self):
        self.records = defaultdict(list)
        self.faults = [{"note": "doomed", "ranks": [1], "joining": False, "from": 10 * SECOND, "t": 10 * SECOND}]
        for life, born in ((0, 0), (OLD, 0), (NEW, 12)):
            self.call(life, "catch_up", born)
        for life in (0, NEW):
            self.note(life, "end", 99, how="finished")
        self.collective(1, "allreduce", [0, OLD], values=[1, 1, 0])

    def call(self, life, op, start, status="OK", **fields):
        record = self.records[life]
        record.append({"call": len(record), "op": op, "t": start * SECOND, **fields})
        record.append({"return": len(record) - 1, "status": status, "t": (start + 0.1) * SECOND})

    def note(self, life, kind, time, **fields):
        self.records[life].append({"note": kind, "t": time * SECOND, **fields})

    def collective(self, start, name, lives, status="OK", failed=(), step=1, values=()):
        for life in lives:
            self.call(life, "collective", start, status, name=name, step=step, failed=[*failed], values=[*values])

    def report(self):
        self.collective(11, "free", [0], "RANKS_FAILED", failed=[1])

    def come_back(self):
        self.report()
        self.collective(20, "admit", [0, NEW], step=2)

    def write(self, life, start, version, flush=False):
        self.call(life, "write", start, target=0, version=version)
        if flush:
            self.call(life, "flush", start + 0.2, target=0, version=version)

    def read(self, life, start, stamp, *counts):
        self.call(life, "read", start, target=0, writer=1, oldest=stamp, newest=stamp, counts=[*counts])

    def claim(self, life, start, task, in_hand=1):
        self.call(life, "next", start, step=1, task=task, in_hand=in_hand)

    def breaks(self, *expected):
        found = rules.judge(History(copy.deepcopy(self.records), self.faults, Settings()))
        self.assertEqual({violation.rule for violation in found}, set(expected), "\n".join(map(str, found)))

    def test_an_accumulate_may_not_land_once_the_shard_has_served_the_newcomer(self):
        self.write(OLD, 9, 1)
        self.read(0, 13, 1, 0)
        self.read(0, 14, 1, 1)
        self.breaks()
        self.read(NEW, 12.5, 1, 0)
        self.breaks("late-write")

    def inherit(self, counts, shared, flagged=(), status="OK"):
        """Task 0 is confirmed and task 1 is under way. Rank 0 has the words 0, 2, 5 and 7 of the two."""
        self.claim(OLD, 2, 0)
        self.call(OLD, "next", 3, step=1, task=1, in_hand=1, confirms=[0])
        read = {"counts": [*counts.items()], "shared": shared, "flagged": [*flagged]}
        self.call(NEW, "inherit", 13, status, step=1, target=0, holders=[0, 1], **read)

    def test_an_heir_may_lack_only_what_was_not_confirmed(self):
        self.inherit({0: 1, 2: 1, 5: 1}, 2, flagged=[5])
        self.breaks()

    def test_an_heir_has_the_terms_of_a_finished_task(self):
        self.inherit({0: 1, 5: 1}, 2)
        self.breaks("flushed")

    def test_an_heir_has_no_term_twice(self):
        self.inherit({0: 1, 2: 2}, 2)
        self.breaks("exactly-once")

    def test_an_heir_sees_no_flag_before_its_term(self):
        self.inherit({0: 1, 2: 1}, 2, flagged=[5])
        self.breaks("order")

    def test_an_heir_sees_no_sum_before_an_earlier_one(self):
        self.inherit({0: 1, 2: 1}, 3)
        self.breaks("order")

    def test_an_heir_is_refused_an_output_only_once_its_pool_ends(self):
        self.inherit({}, 0, status="STATE")
        self.breaks("status")
        self.collective(4, "end", [0, OLD])
        self.breaks()

    def test_heirs_must_come_and_the_job_must_fail(self):
        self.faults += [{"note": "all_died", "t": 11 * SECOND}, {"note": "exits", "codes": [1, 0], "t": 20 * SECOND}]
        self.breaks("progress", "exit")

    def test_a_put_may_not_land_after_the_report(self):
        self.write(OLD, 9, 1)
        self.read(0, 13, 0)
        self.read(0, 14, 1)
        self.breaks()
        self.report()
        self.breaks("late-write")

    def test_a_put_may_not_land_on_the_newcomers(self):
        self.write(OLD, 9, 1)
        self.write(NEW, 21, 1, flush=True)
        self.read(0, 22, (1 << 32) + 1, 0, 1)
        self.breaks()
        self.read(0, 23, 1, 0, 1)
        self.breaks("late-write")

    def test_a_newcomers_accumulate_is_no_repeat_of_an_earlier_one(self):
        self.write(OLD, 5, 1, flush=True)
        self.write(NEW, 21, 1, flush=True)
        self.read(0, 22, (1 << 32) + 1, 1, 0)
        self.breaks("flushed")

    def test_a_newcomer_finds_what_its_rank_had_put(self):
        self.write(OLD, 5, 1, flush=True)
        self.read(NEW, 13, 0, 1)
        self.breaks("flushed")

    def test_a_get_gives_only_what_was_put(self):
        self.read(0, 5, 7)
        self.breaks("invented")

    def test_an_early_write_is_refused_and_adds_nothing(self):
        self.call(NEW, "trespass", 13, "STATE")
        self.breaks()
        self.read(0, 14, 0, 0, 1)
        self.breaks("exactly-once")
        self.call(NEW, "trespass", 13)
        self.breaks("exactly-once", "status")

    def test_nothing_may_be_lost(self):
        self.call(0, "flush", 11, "LOST")
        self.breaks("status")

    def test_all_count_a_newcomer_from_the_same_collective(self):
        self.report()
        self.collective(20, "admit", [0], failed=[1], step=2)
        self.collective(20, "admit", [NEW], step=2)
        self.breaks("agreement")

    def test_a_rank_counts_only_if_it_has_entered(self):
        self.report()
        self.collective(20, "admit", [0], step=2)
        self.breaks("counted")

    def test_a_newcomer_counts_from_the_end_of_its_pool(self):
        self.report()
        self.collective(20, "begin", [0, NEW], failed=[1], step=2)
        self.breaks()
        self.collective(21, "end", [0, NEW], failed=[1], step=2)
        self.breaks("counted")

    def test_an_allreduce_has_the_newcomers_value(self):
        self.come_back()
        self.collective(21, "allreduce", [0, NEW], step=2, values=[1, 2, 0])
        self.breaks()
        self.collective(22, "allreduce", [0, NEW], step=3, values=[1, 1, 0])
        self.breaks("allreduce")

    def test_a_death_is_reported_though_its_rank_is_filled(self):
        self.collective(20, "end", [0, NEW], step=2)
        self.breaks("unreported")

    def test_a_group_of_all_ranks_reports_a_death_in_the_jobs_place(self):
        clean = copy.deepcopy(self.records)
        cases = [
            ([0, 1], "RANKS_FAILED", "OK", ()),
            ([0, 1], "RANKS_FAILED", "RANKS_FAILED", ["old-news"]),
            ([0, 1], "OK", "RANKS_FAILED", ["unreported", "old-news"]),
            ([0], "OK", "RANKS_FAILED", ()),
            ([0], "RANKS_FAILED", "OK", ["unreported"]),
        ]
        for members, of_group, of_job, broken in cases:
            self.records = copy.deepcopy(clean)
            self.call(0, "meet", 11, of_group, step=2, members=members, values=[1, 0])
            self.collective(12, "allreduce", [0], of_job, failed=[1], step=2, values=[1, 0, 0])
            self.breaks(*broken)

    def test_an_old_death_is_no_news(self):
        self.come_back()
        self.collective(21, "begin", [0, NEW], "RANKS_FAILED", step=2)
        self.breaks("old-news")

    def test_a_newcomer_that_never_counted_is_reported_at_most_once(self):
        self.report()
        self.note(NEW, "end", 13, how="fated")
        self.collective(20, "end", [0], "RANKS_FAILED", failed=[1], step=2)
        self.breaks()
        self.collective(21, "free", [0], "RANKS_FAILED", failed=[1], step=2)
        self.breaks("old-news")

    def test_a_newcomer_that_made_no_call_did_not_die_of_an_earlier_fault(self):
        self.report()
        self.faults += [{"fault": 1, "kind": "any", "effect": "restart", "t": 0}, {"healed": 1, "t": 12 * SECOND}]
        self.note(2001, "end", 13, how="fated")
        self.collective(20, "admit", [0], "RANKS_FAILED", failed=[1], step=2)
        self.breaks()

    def test_an_earlier_death_does_not_excuse_the_newcomers(self):
        self.come_back()
        self.collective(21, "begin", [0], "RANKS_FAILED", failed=[1], step=2)
        self.breaks("needless-failure")

    def test_a_newcomer_has_the_others_segments(self):
        self.note(0, "entry", 11, step=2, segments=[5], newcomer=False)
        self.note(NEW, "entry", 13, step=2, segments=[4], newcomer=True)
        self.breaks("entry")

    def test_a_newcomer_has_the_latest_step(self):
        self.note(0, "entry", 0.5, step=1, segments=[4], newcomer=False)
        self.note(NEW, "entry", 13, step=1, segments=[4], newcomer=True)
        self.breaks("entry")

    def test_no_mutex_passes_to_a_newcomer(self):
        self.note(NEW, "entered", 21, found=OLD, taken_over=True)
        self.breaks()
        self.note(NEW, "entered", 22, found=OLD, taken_over=False)
        self.breaks("mutex")

    def test_a_newcomers_mutex_is_not_taken_for_that_of_the_dead(self):
        self.note(0, "entered", 21, found=NEW, taken_over=True)
        self.breaks("mutex")

    def test_nobody_enters_under_a_holder(self):
        self.note(NEW, "left", 21, found=OLD)
        self.breaks("mutex")

    def test_every_term_counts_once(self):
        for wrong in ({"least": 0}, {"most": 2}, {"shared": 9}):
            self.setUp()
            self.note(0, "sums", 21, **{"least": 1, "most": 1, "shared": 8, "terms": 8} | wrong)
            self.breaks("task-once")

    def test_only_the_tasks_of_the_dead_are_repeated(self):
        self.claim(OLD, 9, 5)
        self.claim(NEW, 13, 5)
        self.breaks()
        self.claim(0, 14, 5)
        self.breaks("task-repeat")

    def test_a_death_costs_only_the_tasks_that_were_open(self):
        for task, expected in enumerate([(), (), ("task-repeat",)]):
            self.claim(OLD, 5 + task, task, in_hand=2)
            self.claim(NEW, 13 + task, task, in_hand=2)
            self.breaks(*expected)

    def test_ranks_must_come_back_and_launchers_end_well(self):
        self.faults += [{"note": "stuck", "for": "a newcomer"}, {"note": "exits", "codes": [0, 1]}]
        self.breaks("progress", "exit")

    def test_a_signal_comes_after_its_data_and_never_goes_back(self):
        self.call(OLD, "send", 2, stamp=1)
        self.call(0, "receive", 3, sender=1, above=0, seen=1)
        self.call(0, "open", 4, sender=1, signal=1, oldest=1)
        self.breaks()
        clean = copy.deepcopy(self.records)
        for op, fields in (("open", {"signal": 1, "oldest": 0}), ("receive", {"seen": 0}), ("receive", {"seen": 2})):
            self.records = copy.deepcopy(clean)
            self.call(0, op, 5, sender=1, above=-1, **fields)
            self.breaks("signal")

    def test_a_newcomer_at_work_is_no_dead_sender(self):
        self.come_back()
        self.call(0, "receive", 15, "DEAD_RANK", sender=1, above=0, seen=0)
        self.breaks()
        self.call(NEW, "send", 14, stamp=1 << 32)
        self.breaks("dead-sender")

    def test_a_group_counts_the_living_and_tells_of_the_dead(self):
        clean = copy.deepcopy(self.records)
        cases = [
            (5, "OK", [1, 1], ()),
            (5, "RANKS_FAILED", [1, 0], ["group", "needless-failure"]),
            (5, "OK", [1, 2], ["group", "allreduce"]),
            (10, "RANKS_FAILED", [1, 0], ()),
            (10, "OK", [1, 0], ["group", "unreported"]),
        ]
        for start, status, values, broken in cases:
            self.records = copy.deepcopy(clean)
            self.call(0, "meet", start, status, step=1, members=[0, 1], values=values)
            self.call(OLD, "meet", 4, "TIMEOUT", step=1, members=[0, 1], values=[0, 1])
            self.breaks(*broken)
