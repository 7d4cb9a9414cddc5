"""Signals, lists of requests and the try-lock in Python. Each class runs in a job of three nodes."""

import contextlib
import os
import signal
import time
import unittest

import ferry
import numpy as np


class InJob(unittest.TestCase):
    def setUp(self):
        self.me, self.next = ferry.rank(), (ferry.rank() + 1) % ferry.size()
        self.data, self.flags = ferry.alloc((4, 4)), ferry.alloc(2, np.int64)


class Calls(InJob):
    def test_a_column_comes_before_its_signal(self):
        for step in (1, 2):
            self.data[self.next][:, step].put_signal([1, 2, 3, step], self.flags[self.next][0], 5, add=step == 2)
            self.assertGreaterEqual(self.flags[self.me][0].wait_until(">=", 5 * step), 5 * step)
            self.assertEqual(list(self.data[self.me][:, step].get()), [1, 2, 3, step])

    def test_a_wait_lasts_its_timeout(self):
        for timeout in (0, 0.3):
            began = time.monotonic()
            with self.assertRaisesRegex(ferry.Timeout, "is still 0"):
                self.flags[self.me][0].wait_until("!=", 0, timeout=timeout)
            self.assertGreaterEqual(time.monotonic() - began, timeout)

    def test_ctrl_c_ends_a_wait(self):
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            self.flags[self.me][0].wait_until("==", 1)

    def test_misuse_is_named_and_changes_nothing(self):
        row, flags = self.data[self.me][0], self.flags[self.me]
        for words, call in [("one int64", lambda: row.put_signal(1, 1)),
                            ("one int64", lambda: row.put_signal(1, self.data[self.me][1, 0])),
                            ("one element", lambda: row.put_signal(1, flags)),
                            ("on the rank", lambda: row.put_signal(1, self.flags[self.next][0])),
                            ("does not fit", lambda: row.put_signal(1, flags[0], 2**63)),
                            ("broadcast", lambda: row.put_signal([1, 2], flags[0])),
                            ("one of ==", lambda: flags[0].wait_until("=>", 1)),
                            ("FERRY_INT64", lambda: row[0].wait_until("==", 1)),
                            ("no rank 9", lambda: flags[0].wait_until("==", 1, sender=9)),
                            ("no rank -1", lambda: flags[0].wait_until("==", 1, sender=-1)),
                            ("0 or more", lambda: flags[0].wait_until("==", 1, timeout=-1)),
                            ("wait=False", lambda: ferry.wait_all([None]))]:
            self.assertRaisesRegex((TypeError, ValueError, OverflowError), words, call)
        ferry.barrier()
        self.assertFalse(row.get().any() or flags.get().any())

    def test_each_request_is_given_once_with_its_result(self):
        self.flags[self.me][0].put(self.me + 1)
        ferry.barrier()
        requests = [part[0].get(wait=False) for part in self.flags]
        given = [(index, requests[index].wait()) for index in iter(lambda: ferry.wait_any(requests), None)]
        self.assertEqual(sorted(given), [(0, 1), (1, 2), (2, 3)])
        self.assertEqual(ferry.wait_all([*requests, self.flags[self.next][1].fetch_add(wait=False)]), [1, 2, 3, 0])
        self.assertEqual((ferry.wait_all([]), ferry.wait_any([])), ([], None))

    def test_a_request_that_is_listed_twice_is_refused_wherever_its_data_is(self):
        for part in self.flags:
            request = part[0].get(wait=False)
            for wait in ferry.wait_any, ferry.wait_all:
                self.assertRaisesRegex(ferry.ArgumentError, "in the list twice", wait, [request, request])
            self.assertEqual(ferry.wait_any([request]), 0)

    def test_one_try_takes_the_mutex(self):
        taken = self.flags[0][0].try_lock()
        self.assertEqual(ferry.allreduce(int(taken)), 1)


class Death(InJob):
    def test_a_waiter_hears_of_it(self):
        ferry.barrier()
        if self.me == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        with self.assertRaisesRegex(ferry.DeadRank, "rank 2 is dead"):
            self.flags[self.me][0].wait_until("==", 1, sender=2 if self.me else None)
        self.assertEqual((ferry.dead_ranks(), ferry.failed_ranks()), ([2], []))
        with contextlib.suppress(ferry.RanksFailed):
            ferry.barrier()
        print("heard of", ferry.dead_ranks(), flush=True)


if __name__ == "__main__":
    with ferry.session():
        if not unittest.main(exit=False, failfast=True).result.wasSuccessful():
            raise SystemExit(1)
