"""A pool of two tasks, which ranks 0 and 1 run."""

import copy

from ..checker.waiting import check_deadlines
from .story import RANKS, SECOND, History, Settings, Story


class Pools(Story):
    def setUp(self):
        super().setUp()
        self.collective(1, name="tasks_begin", pool=1, count=2)
        self.next(0, 2, 0)
        self.next(1, 2, 1)

    def next(self, rank, start, task, status="OK", end=None):
        self.call(rank, "tasks_next", start, end or start + 0.1, status, pool=1, thread=0, task=task)

    def end(self, status="OK", failed=(), least="11", most="11", invalid=0, claimed=2, repeated=0):
        for rank in set(RANKS) - set(failed):
            if status != "TASK":
                self.next(rank, 8, -1, end=9)
            self.rank_notes(rank, "pool_report", 9, pool=1, claimed=claimed, repeated=repeated)
        self.collective(10, index=1, name="tasks_end", pool=1, status=status, failed=failed)
        self.call(2, "pool_read", 11, 12, pool=1, every=1, first_task=0, least=least, most=most, invalid=invalid)

    def test_each_task_counts(self):
        self.end(least="10")
        self.breaks("task-once")

    def test_none_counts_twice_in_any_word(self):
        self.end(most="21")
        self.breaks("task-once")

    def test_a_get_that_timed_out_is_no_reason_to_repeat_a_task(self):
        self.fault("hamper", 2, 4, nodes=[3])
        self.call(0, "task_get", 2.5, 4, "UNREACHABLE", pool=1, thread=0, task=0)
        self.next(0, 5, 0)
        self.end()
        self.breaks("task-handout")

    def rules_of_a_late_get(self, segment):
        self.call(0, "task_get", 2.5, 30, pool=1, thread=0, task=0, segment=segment, target=3)
        history = History(copy.deepcopy(self.records), self.faults, Settings(lease=2 * SECOND))
        return {violation.rule for violation in check_deadlines(history)}

    def test_a_late_get_has_no_excuse(self):
        self.assertEqual(self.rules_of_a_late_get("mirrored"), {"task-deadline"})
        self.fault("blackout", 2, 70, nodes=[*RANKS])
        self.assertEqual(self.rules_of_a_late_get("mirrored"), {"task-deadline"})
        self.assertEqual(self.rules_of_a_late_get("unmirrored"), {"task-deadline"})

    def watch(self):
        for record in self.records.values():
            for line in record:
                if line.get("pool") == 1 and "count" in line:
                    line["watched"] = True

    def test_a_watched_get_that_failed_must_fail_its_pool(self):
        self.watch()
        self.fault("hamper", 2, 4, nodes=[3])
        self.call(0, "task_get", 2.5, 4, "UNREACHABLE", pool=1, thread=0, task=0, watched=True)
        self.end()
        self.breaks("task-error")

    def test_a_watched_pool_fails_only_after_some_call_has(self):
        self.watch()
        self.fault("hamper", 2, 4, nodes=[3])
        self.call(0, "task_add", 5, 6, "TASK", pool=1, task=0, watched=True)
        self.fail_the_pool()
        self.breaks("task-error")
        self.call(0, "flush", 2.5, 4, "TIMEOUT", target=3)
        self.breaks()

    def fail_the_pool(self):
        for rank in RANKS:
            self.next(rank, 8, -1, "TASK")
        self.end("TASK")

    def test_so_must_a_call_of_a_thread_without_a_task(self):
        self.watch()
        self.end()
        self.call(0, "get", 9.5, 9.6, "BOUNDS", expect="BOUNDS")
        self.breaks()
        self.call(0, "get", 3, 3.1, "BOUNDS", expect="BOUNDS")
        self.breaks("task-error")

    def test_a_loss_that_marks_a_rank_is_the_pools_error(self):
        self.watch()
        self.fail_the_pool()
        self.crash(3, 2)
        self.call(0, "get", 3, 3.1, "LOST", segment="unmirrored", target=3)
        self.breaks("task-error")
        self.call(0, "get", 2.5, 2.6, "BOUNDS", expect="BOUNDS")
        self.breaks()

    def test_a_marked_rank_may_still_get(self):
        self.watch()
        self.fail_the_pool()
        self.call(0, "get", 2.5, 2.6, "BOUNDS", expect="BOUNDS")
        self.call(0, "task_get", 3, 3.1, "TASK", pool=1, thread=0, task=0, watched=True)
        self.breaks("status")

    def test_a_failure_after_its_own_ranks_loop_is_no_reason(self):
        self.watch()
        self.next(3, 8, -1, "TASK", end=9.9)
        self.fail_the_pool()
        self.call(0, "get", 9.5, 9.6, "BOUNDS", expect="BOUNDS")
        self.breaks("task-error")

    def test_a_watched_task_sits_out_timeouts_until_its_rank_is_marked(self):
        self.watch()
        self.fault("hamper", 2, 4, nodes=[3])
        self.call(0, "task_get", 2.5, 4, "UNREACHABLE", pool=1, thread=0, task=0, watched=True)
        self.fail_the_pool()
        self.breaks("task-error")
        self.call(0, "flush", 2.2, 3.7, "TIMEOUT", target=3)
        self.breaks()

    def test_but_only_while_a_fault_explains_them(self):
        self.call(0, "task_get", 2.5, 60, pool=1, thread=0, task=0, watched=True)
        self.fault("blackout", 2, 10, nodes=[*RANKS])
        history = History(copy.deepcopy(self.records), self.faults, Settings())
        self.assertEqual([violation.rule for violation in check_deadlines(history)], ["needless-timeout"])
        self.fault("blackout", 11, 59, nodes=[*RANKS])
        self.assertEqual([*check_deadlines(History(self.records, self.faults, Settings()))], [])

    def test_nothing_else_is_added(self):
        self.end(invalid=1)
        self.breaks("task-once")

    def test_a_failed_rank_s_task_is_run_again_and_counts_once(self):
        self.crash(0, 3)
        self.next(2, 5, 0)
        self.end("RANKS_FAILED", failed=[0], repeated=1)
        self.breaks()
        self.records[2][-2]["most"] = "21"
        self.breaks("task-once")

    def test_but_not_one_that_it_had_finished(self):
        self.next(0, 2.5, 1)
        self.records[1] = self.records[1][:-2]
        self.crash(0, 3)
        self.next(2, 5, 0)
        self.next(3, 5, 1)
        self.end("RANKS_FAILED", failed=[0], repeated=2)
        self.breaks("task-handout")

    def test_a_pause_costs_no_task(self):
        self.fault("hamper", 3, 6, nodes=[0])
        self.next(2, 5, 0)
        self.end(repeated=1)
        self.breaks("task-handout", "task-report")

    def test_one_that_is_given_back_is_run_again(self):
        self.call(0, "give_back", 3, 3.1, pool=1, thread=0)
        self.next(2, 5, 0)
        self.end(repeated=1)
        self.breaks()

    def test_nobody_is_dismissed_while_a_task_runs(self):
        self.next(2, 3, -1)
        self.end()
        self.breaks("task-handout")

    def test_a_claim_gives_no_warning(self):
        self.faults = None
        self.next(2, 3, -1, "UNPROTECTED")
        self.end()
        self.breaks("task-handout")

    def test_all_tasks_are_claimed_unless_a_rank_stops(self):
        self.records[1] = self.records[1][:-2]
        self.end(least="10", most="10", claimed=1)
        self.breaks("task-once", "task-report", "task-handout")
        self.call(0, "stop", 3, 3.1, pool=1, thread=0)
        self.breaks()

    def test_the_error_needs_three_runs_in_vain(self):
        self.crash(0, 3)
        self.next(2, 4, 0)
        self.call(2, "give_back", 5, 5.1, pool=1, thread=0)
        self.end("TASK", failed=[0])
        self.breaks("task-error")
        self.next(3, 6, 0)
        self.call(3, "give_back", 7, 7.1, pool=1, thread=0)
        self.breaks()

    def test_or_two_deaths_under_one_task_that_leave_one_rank(self):
        self.crash(0, 3)
        self.next(2, 4, 0)
        self.crash(2, 5)
        self.crash(3, 6)
        self.end("TASK", failed=[0, 2, 3])
        self.breaks()

    def test_a_run_that_was_given_back_was_at_no_death(self):
        self.call(0, "give_back", 2.5, 2.6, pool=1, thread=0)
        self.crash(0, 3)
        self.next(2, 4, 0)
        self.crash(2, 5)
        self.crash(3, 6)
        self.end("TASK", failed=[0, 2, 3])
        self.breaks("given-back")

    def test_but_not_two_that_leave_two_nodes(self):
        self.crash(0, 3)
        self.next(2, 4, 0)
        self.crash(2, 5)
        self.end("TASK", failed=[0, 2])
        self.breaks("task-error")

    def test_deaths_under_different_tasks_count_if_they_leave_one_rank(self):
        for node in 0, 1, 3:
            self.crash(node, 3)
        self.end("TASK", failed=[0, 1, 3])
        self.breaks()

    def test_but_not_if_they_leave_two(self):
        for node in 0, 1:
            self.crash(node, 3)
        self.end("TASK", failed=[0, 1])
        self.breaks("task-error")

    def test_a_death_counts_no_more_once_its_task_is_finished(self):
        for node in 0, 1, 3:
            self.crash(node, 3)
        self.next(2, 4, 0)
        self.end("TASK", failed=[0, 1, 3])
        self.breaks()
        self.next(2, 5, 1)
        self.breaks("task-error")

    def test_a_loss_that_it_tells_at_its_end_excuses_no_earlier_flush(self):
        self.crash(3, 3)
        self.write(0, 7, version=1, segment="unmirrored")
        self.call(0, "flush", 8.5, 8.6, target=3)
        self.end("RANKS_FAILED", failed=[3])
        self.breaks("silent-loss")
        for rank in range(3):
            next(line for line in self.records[rank] if line.get("status") == "RANKS_FAILED")["status"] = "LOST"
        self.breaks("silent-loss")

    def test_an_end_that_blames_a_task_has_not_told_of_it(self):
        self.crash(3, 3)
        self.write(0, 4, version=1, segment="unmirrored")
        for time in (4, 5, 6):
            self.call(1, "give_back", time, time + 0.1, pool=1, thread=0)
            self.next(1, time + 0.5, *((1,) if time < 6 else (-1, "TASK")))
        self.next(0, 5, -1, "TASK", end=7)
        self.call(0, "flush", 7.5, 7.6, target=3)
        self.end("TASK", failed=[3])
        self.breaks("silent-loss")

    def test_three_failed_ranks_are_three_runs_only_if_they_may_have_had_one_task(self):
        for node in (0, 2, 3):
            self.crash(node, 3)
        self.collective(10, index=1, name="tasks_end", pool=1, status="TASK", failed=[0, 2, 3])
        self.breaks("task-error")
        for rank in (2, 3):
            self.call(rank, "tasks_next", 2.5, None, pool=1, thread=0)
        self.breaks()

    def test_a_claim_gives_the_error_only_if_the_end_does(self):
        self.next(2, 3, -1, "TASK")
        self.end()
        self.breaks("task-error")

    def test_nobody_is_dismissed_from_a_pool_that_ends_in_the_error(self):
        self.test_the_error_needs_three_runs_in_vain()
        self.next(1, 8, -1)
        self.breaks("task-error")
