"""Loops of tasks that are left, shared by threads, or watched. Every rank runs the same tests in the same order."""
import contextlib
import ctypes
import threading
import unittest

import ferry
import numpy as np


class Bar:
    def __init__(self, total):
        self.total, self.count, self.closed = total, 0, False

    def update(self, steps):
        assert steps >= 0 and not self.closed
        self.count += steps

    def close(self):
        self.closed = True


def in_threads(count, work):
    threads = [threading.Thread(target=work, daemon=True) for _ in range(count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(60)
        assert not thread.is_alive()


class Pools(unittest.TestCase):
    def setUp(self):
        self.total = ferry.zeros(1, "int64")

    def pool_in_which_rank_1_starts(self, count):
        self.started = ferry.zeros(1, "int64")
        pool = ferry.tasks(count, outputs=[self.total])
        while ferry.rank() != 1 and self.started[0] == 0:
            pass
        return pool

    def test_threads_that_run_ahead_count_each_task_once(self):
        pool = ferry.tasks(500, outputs=[self.total]).run_ahead(4)
        with self.assertRaisesRegex(ferry.Error, "0 to 1024"):
            pool.run_ahead(1025)
        in_threads(3, lambda: [self.total.accumulate(0, task) for task in pool])
        self.assertEqual(self.total[0], sum(range(500)))

    def test_an_accumulate_after_the_loop_was_left_is_no_part_of_its_task(self):
        for leaves_by_raising in False, True:
            pool = self.pool_in_which_rank_1_starts(100)
            if ferry.rank() == 1:
                with contextlib.suppress(KeyError):
                    for _ in enumerate(pool):
                        self.started.accumulate(0, 1)
                        if leaves_by_raising:
                            raise KeyError
                        break
                self.assertRaises(ferry.StateError, self.total.accumulate, 0, 1000)
            for _ in pool:
                self.total.accumulate(0, 1)
        self.assertEqual(self.total[0], 200)

    def test_a_loop_that_was_left_unnoticed_is_reported(self):
        pool = self.pool_in_which_rank_1_starts(100)
        if ferry.rank() == 1:
            kept = iter(pool)
            next(kept)
            self.started.accumulate(0, 1)
            self.assertRaises(ferry.StateError, next, iter(pool))
            self.assertRaises(ferry.StateError, pool.close)
        else:
            for _ in pool:
                pass

    def test_threads_leave_together_and_see_the_sums(self):
        seen = []

        def work():
            for _ in pool:
                self.total.accumulate(0, 1)
            seen.append(self.total[0] >= 20 * (number + 1))

        for number in range(100):
            pool = ferry.tasks(20, outputs=[self.total])
            in_threads(8, work)
        self.assertEqual(seen, [True] * 800)

    def test_threads_that_break_hold_up_nobody(self):
        pool = ferry.tasks(10_000, outputs=[self.total])
        quitters = threading.Semaphore(2)

        def work():
            for _ in pool:
                self.total.accumulate(0, 1)
                if ferry.rank() == 0 and quitters.acquire(blocking=False):
                    break

        in_threads(4, work)
        self.assertEqual(self.total[0], 10_000)

    def test_a_thread_that_exits_with_a_kept_iterator_holds_up_nobody(self):
        pool = ferry.tasks(100, outputs=[self.total])
        kept = iter(pool)
        in_threads(1, lambda: ferry.rank() == 0 and next(kept, None))
        for _ in pool:
            self.total.accumulate(0, 1)
        self.assertEqual(self.total[0], 100)

    def test_a_warning_at_the_start_comes_at_the_end_and_leaves_no_pool_open(self):
        sums = ferry.zeros(1, sums="exact")
        sums.accumulate(0, 1e12)
        with self.assertRaises(ferry.Inexact):
            for _ in ferry.tasks(5, outputs=[sums, self.total]):
                self.total.accumulate(0, 10)
        for _ in ferry.tasks(5, outputs=[self.total]):
            self.total.accumulate(0, 1)
        self.assertEqual(self.total[0], 55)

    def test_a_run_may_add_from_any_layout(self):
        terms = np.arange(24).reshape(2, 3, 4)
        scratch = np.zeros((4, 5, 6), "int64")
        scratch[:2, :3, :4] = terms
        layouts = [scratch[:2, :3, :4], np.asfortranarray(terms), np.flip(np.flip(terms).copy())]
        cube, segment = ferry.zeros(terms.shape, "int64"), ferry.alloc(terms.shape, "int64")
        pool = ferry.tasks(1, outputs=[cube, segment])
        for run, layout in enumerate(layouts if ferry.rank() == 0 else []):
            for _ in pool:
                cube.accumulate(..., layout)
                if run == 1:
                    segment[1].accumulate_at(tuple(np.indices(terms.shape).transpose(0, 3, 2, 1)), layout.T)
                else:
                    segment[1].accumulate(layout)
                if run < 2:
                    break
        pool.close()
        np.testing.assert_array_equal(cube[...], terms)
        np.testing.assert_array_equal(segment[1].get(), terms)

    def test_only_errors_of_compiled_code_fail_the_pool_unless_it_is_unwatched(self):
        compiled = ctypes.CDLL(ferry._c.lib._name)

        def run(flush, unwatched=False):
            pool = ferry.tasks(1, outputs=[self.total])
            if unwatched:
                pool.unwatch()
            for _ in pool:
                flush(ferry.size())
                with contextlib.suppress(ferry.TaskError):
                    self.total.accumulate(0, 1)

        run(lambda rank: self.assertRaises(ferry.ArgumentError, ferry.flush, rank))
        run(compiled.ferry_flush, unwatched=True)
        self.assertRaisesRegex(ferry.TaskError, "ferry_tasks_unwatch", run, compiled.ferry_flush)
        self.assertEqual(self.total[0], 2)

    def test_a_stale_request_that_is_dropped_fails_no_pool(self):
        for _ in ferry.tasks(1, outputs=[self.total]):
            request = ferry.Request(None, returns=False)
            request._handle.id = 2**40  # Like one that is left of an earlier job.
            del request
            self.total.accumulate(0, 1)
        self.assertEqual(self.total[0], 1)

    def test_one_bar_shows_the_whole_job(self):
        bars = []
        for _ in ferry.tasks(300, progress=lambda total: bars.append(Bar(total)) or bars[0]):
            pass
        self.assertEqual([vars(bar) for bar in bars], [dict(total=300, count=300, closed=True)] * (ferry.rank() == 0))


if __name__ == "__main__":
    with ferry.session():
        unittest.main(failfast=True)
