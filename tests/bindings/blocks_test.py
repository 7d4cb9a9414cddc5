"""A block owns its bytes. Every rank runs the same tests in the same order. Name one class on the command line."""
import contextlib
import gc
import itertools
import logging
import os
import random
import signal
import threading
import time
import unittest
import warnings
import weakref
from concurrent.futures import ThreadPoolExecutor

import ferry
import numpy as np
from ferry import survival
from numpy.testing import assert_array_equal


def message():
    """Orders the ranks' work as a file or MPI would: the package sees nothing of it."""
    assert ferry._c.lib["ferry_barrier"]() == 0


class Ownership(unittest.TestCase):
    """On one or two nodes, with four ranks in all."""

    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session())
        logging.getLogger("ferry").addHandler(logging.NullHandler())
        cls.me, cls.next = ferry.rank(), (ferry.rank() + 1) % 4

    def parts(self, shape, dtype=np.int64):
        """Pairs of one that this rank opens and one that another does, on every path."""
        for mirrored, step in itertools.product((True, False), (0, 1)):
            with ferry.alloc(shape, dtype, mirrored=mirrored) as segment:
                yield segment[(self.me + step) % 4], segment[(self.next + step) % 4]

    def conflict(self):
        return self.assertRaisesRegex(ferry.Conflict, r"get\(\).*accumulate\(\)")

    def test_the_array_is_plain(self):
        with ferry.zeros(8) as a, ferry.alloc(2) as segment:
            for write, snapshot in (False, False), (True, False), (False, True):
                with a.local_tiles(write, snapshot=snapshot) as [(_, tile)], \
                        segment[self.me][0].access(write, snapshot=snapshot) as element:
                    for array in tile, element:
                        self.assertEqual((type(array), array.flags.writeable), (np.ndarray, write))
                for array in tile, element:
                    self.assertRaises(ValueError, array.fill, 1)

    def test_any_write_of_another_rank_is_kept_and_reported(self):
        writes = [lambda x: x.put(5), lambda x: x.fill(5), lambda x: x.accumulate(5), lambda x: x.fetch_add(5)]
        stores = [None, lambda x: None, lambda x: x.fill(0), lambda x: x.fill(7), lambda x: x[:1].fill(7)]
        for (mine, theirs), order in ((pair, order) for pair in self.parts(2) for order in (ferry.barrier, message)):
            for write, store in itertools.product(writes, stores):
                mine.fill(0)
                with self.conflict(), mine.access(write=bool(store)) as array:
                    order()
                    write(theirs[1])
                    order()
                    if store:
                        store(array)
                assert_array_equal(mine, [0, 5])
                ferry.barrier()

    def test_a_store_in_place_is_reported(self):
        with ferry.alloc(1, mirrored=False) as segment:
            with self.conflict(), segment[self.me].access(write=True):
                message()
                segment[self.me ^ 1].in_place()[0] = 5
                message()

    def test_a_write_that_a_collective_ordered_is_reported_though_it_is_undone(self):
        for mine, theirs in self.parts(1):
            with self.conflict(), mine.access(), self.assertLogs("ferry"):
                for term in 1, -1:
                    ferry.barrier()
                    theirs.accumulate(term)
                    ferry.barrier()

    def test_a_put_of_old_values_hides_no_sum(self):
        for mine, theirs in self.parts(1):
            for write in False, True:
                with self.conflict(), mine.access(write) as array:
                    message()
                    theirs.accumulate(1)
                    message()
                    mine.put(array + 10)
                ferry.barrier()

    def test_a_rank_that_waits_for_a_flag_under_its_block_gets_it(self):
        for mine, theirs in self.parts(2):
            with self.conflict(), mine.access(write=True) as array:
                array[0] = 1
                message()
                theirs[1].put(1)
                while not mine[1].get():
                    pass

    def test_blocks_under_a_mutex_count_only_if_they_begin_under_it(self):
        with ferry.alloc(2, np.int64) as segment:
            mutex, count, conflicts = segment[0][0], segment[0][1:], 0
            with contextlib.ExitStack() as stack:
                array = stack.enter_context(count.access(write=True))
                ferry.barrier()
                with mutex.locked():
                    array += 1
                    try:
                        stack.close()
                    except ferry.Conflict:
                        conflicts += 1
            self.assertEqual(ferry.allreduce(conflicts), 3)
            with mutex.locked(), count.access(write=True) as array:
                array += 1
            ferry.barrier()
            assert_array_equal(count, [5])

    def test_a_waiter_for_a_mutex_in_the_block_is_no_writer(self):
        uses = "read", "look", "store", "get", "meddle"
        for mirrored, owner, use in itertools.product((True, False), (0, 3), uses):
            with ferry.alloc(3, np.int64, mirrored=mirrored) as segment:
                record, mutex = segment[owner], segment[owner][0]
                if self.me == 0:
                    with mutex.locked():
                        with (self.conflict() if use == "meddle" else contextlib.nullcontext(),
                              record.access(write=use != "read") as array):
                            message()
                            message()
                            if use not in ("read", "look"):
                                array[1] = 5
                            if use == "get":
                                record.get()
                        self.assertNotEqual(mutex.get() >> 56 & 7, 0, "the block has wiped the mark")
                else:
                    message()
                    while self.me == 2 and mutex.get() >> 56 & 7 == 0:
                        time.sleep(0.001)
                    if self.me == 2 and use == "meddle":
                        record[2].put(7)
                        ferry.fence()
                    with ThreadPoolExecutor(1) as threads:
                        if self.me == 1:
                            waiter = threads.submit(lambda: (mutex.lock(), mutex.unlock()))
                        message()
                    if self.me == 1:
                        waiter.result()
                ferry.barrier()
                assert_array_equal(record, [0, 5 * (use in ("store", "get")), 7 * (use == "meddle")])

    def test_data_that_looks_like_a_mutex_has_no_mark(self):
        for mine, theirs in self.parts(2, np.uint64):
            mine[0].put(0x88 << 56)
            ferry.barrier()
            with self.conflict(), mine.access(write=True) as array:
                array[1] = 1
                message()
                theirs[0].put(0x89 << 56)
                ferry.fence()
                message()

    def test_a_snapshot_owns_nothing(self):
        with ferry.array(np.arange(8)) as a, ferry.alloc(1) as segment:
            with a.local_tiles(snapshot=True) as [(index, tile)], segment[self.me].access(snapshot=True) as array:
                ferry.barrier()
                a.accumulate(..., 1)
                segment[self.next].put(1)
                ferry.barrier()
                assert_array_equal(tile, np.arange(8)[index])
                assert_array_equal(array, [0])
            assert_array_equal(a, np.arange(8) + 4)
            for block in a.local_tiles, segment[self.me].access:
                self.assertRaisesRegex(ValueError, "snapshot", block(write=True, snapshot=True).__enter__)

    def test_a_block_that_only_reads_outlasts_its_segment(self):
        segment = ferry.alloc(1)
        with segment[self.next].access() as array:
            segment.free()
        assert_array_equal(array, [0])

    def test_a_block_may_end_while_another_thread_frees_its_segment(self):
        def read(view):
            with view.access():
                is_open.set()
                time.sleep(random.uniform(0, 0.003))

        with ThreadPoolExecutor() as threads:
            for mirrored, step in [*itertools.product((True, False), (0, 2))] * 6:
                segment, is_open = ferry.alloc(2_000_000, mirrored=mirrored), threading.Event()
                segment[self.me].fill(1)
                ferry.barrier()
                reading = threads.submit(read, segment[(self.me + step) % 4])
                is_open.wait()
                message()
                segment.free()
                reading.result()

    def test_a_block_still_owns_its_bytes_after_a_free_that_was_refused(self):
        with ferry.alloc(2) as segment, self.conflict(), segment[self.me][0].access():
            with segment[self.me][1].access(write=True):
                self.assertRaises(ferry.StateError, segment.free)
            segment[self.next][0].put(5)
            message()

    def test_neither_a_free_nor_a_phase_hides_an_earlier_write(self):
        for call in ferry.Segment.free, ferry.Segment.accumulate_begin:
            segment = ferry.alloc(1)
            with self.conflict(), segment[self.me].access():
                message()
                segment[self.next].put(5)
                message()
                call(segment)
        segment.free()

    def test_a_conflict_hides_no_order_to_stop_and_no_loss(self):
        cases = [(error, type(error)) for error in (KeyboardInterrupt(), SystemExit(3), ferry.Lost(), ferry.GaveUp())]
        with ferry.alloc(1) as segment:
            for error, expected in *cases, (SystemExit(0), ferry.Conflict), (ValueError(), ferry.Conflict):
                is_logged = contextlib.nullcontext() if expected is ferry.Conflict else self.assertLogs("ferry")
                with is_logged, self.assertRaises(expected), segment[self.me].access(write=True):
                    message()
                    segment[self.next].accumulate(1)
                    message()
                    raise error

    def test_a_store_goes_ahead_of_atomics_only_once(self):
        with ferry.alloc(1, np.int64) as segment:
            with self.conflict(), segment[self.me].access(write=True) as array:
                array[0] = 100
                tickets = []
                for rank in self.me, self.next, self.me, self.next:
                    tickets.append(segment[rank][0].fetch_add(1))
                    message()
            self.assertEqual(tickets, [100, 101, 102, 103])
            assert_array_equal(segment[self.me], [104])

    def test_a_second_block_on_the_same_bytes_is_refused_unless_both_only_read(self):
        with ferry.array(np.arange(8)) as a:
            for first, second in (True, True), (True, False), (False, True):
                with a.local_tiles(first) as [(_, tile)]:
                    self.assertRaisesRegex(ferry.StateError, "open already", a.local_tiles(second).__enter__)
                    if first:
                        tile += 1
                    with a.local_tiles(snapshot=True) as [(_, seen)]:
                        assert_array_equal(seen, tile)
            with a.local_tiles(), a.local_tiles():
                pass
            assert_array_equal(a, np.arange(8) + 2)

    def test_the_ranks_own_calls_act_as_on_one_array(self):
        chance, size = random.Random(self.me), 100_000  # Several pieces.
        for mine, _ in self.parts(size):
            model = np.zeros(size, np.int64)
            for write in [True, True, False] * 3:
                with mine[7:-7].access(write) as array:
                    for _ in range(30):
                        start, value = chance.choice([0, 7, 8, 32_760, chance.randrange(size)]), chance.randrange(3)
                        some = slice(start, start + chance.choice([1, 20, size]), chance.choice([1, 1, 3]))
                        match chance.randrange(6):
                            case 0 if write:
                                array[some] = model[7:-7][some] = value
                            case 1:
                                chance.choice([mine[some].put, mine[some].fill])(value)
                                model[some] = value
                            case 2:
                                mine[some].accumulate(value)
                                model[some] += value
                            case 3:
                                self.assertEqual(mine[start].fetch_add(value), model[start])
                                model[start] += value
                            case 4:
                                self.assertEqual(mine[start].compare_swap(value, 2), model[start])
                                model[start] = 2 if model[start] == value else model[start]
                            case _:
                                assert_array_equal(mine[some], model[some])
                        assert_array_equal(array, model[7:-7])
                assert_array_equal(mine, model)

    def test_the_ranks_own_rounded_sums_are_no_conflict(self):
        terms = np.random.default_rng(self.me).random((50, 5000))
        for sums in "serial", "relaxed", "exact":
            with ferry.alloc(5000, sums=sums) as segment:
                with segment[self.next].access(write=True) as array:
                    array[::2] = 1
                    for term in terms:
                        segment[self.next].accumulate(term, 0.3)
                assert_array_equal(segment[self.next], array)

    def test_a_conflict_hides_no_inexact_sum(self):
        for store in 0, 1:
            with ferry.alloc(1, sums="exact", quantum=1) as segment:
                with self.conflict(), segment[self.me].access(write=True) as array:
                    array[0] = store
                    message()
                    segment[self.next].accumulate(3 * 2.0**51)
                    message()
                    segment[self.me].accumulate(3 * 2.0**51)
                self.assertRaises(ferry.Inexact, ferry.fence)
                with contextlib.suppress(ferry.Inexact):
                    ferry.barrier()

    def test_a_sum_among_stores_that_are_not_put_is_judged_without_them(self):
        large = 3 * 2.0**51  # Two of these are out of range.
        for mirrored, step, term, has_conflict in itertools.product((True, False), (0, 1), (large, 2), (True, False)):
            with ferry.alloc(2, sums="exact", quantum=1, mirrored=mirrored) as segment:
                mine, theirs = segment[(self.me + step) % 4], segment[(self.next + step) % 4]
                mine[0] = large + 1
                with self.conflict() if has_conflict else contextlib.nullcontext(), mine.access(write=True) as array:
                    array[0] = 0
                    message()
                    if has_conflict:
                        theirs[1] = 1  # The sum looks only at its own element, so the end finds this.
                    message()
                    mine[0].accumulate(term)
                    if has_conflict:
                        mine[1].get()  # The end then puts nothing, and the sum may still be on its way.
                if has_conflict and term == large:
                    self.assertRaises(ferry.Inexact, ferry.fence)
                ferry.barrier()
                self.assertEqual(mine[0].get(), (large + 1) * has_conflict + term)

    def test_all_ranks_hear_of_an_inexact_sum_that_a_later_conflict_leaves_in_a_tile(self):
        large = 3 * 2.0**51
        with ferry.zeros(8, sums="exact", quantum=1) as a:
            a.fill(large + 1)
            with self.conflict(), a.local_tiles(write=True) as [(_, tile)]:
                tile[...] = 0
                if self.me == 0:
                    a.accumulate(0, large)
                ferry.barrier()
                if self.me == 3:
                    a[1] = 5
            self.assertRaises(ferry.Inexact, ferry.barrier)
            self.assertEqual(a.get(0), 2 * large)

    def test_tiles_that_were_cleared_and_added_to_raise_whatever_they_held(self):
        with ferry.array([0.0, 5, 0, 5] * 2) as a:
            with self.conflict(), a.local_tiles(write=True) as [(_, tile)]:
                tile[...] = 0
                ferry.barrier()
                a.accumulate(..., 1)
                ferry.barrier()
            assert_array_equal(a, [4, 9, 4, 9] * 2)

    def test_all_ranks_raise_for_one_write_to_a_tile_however_late(self):
        for write in False, True:
            with ferry.zeros(8) as a:
                with self.conflict(), a.local_tiles(write) as [(_, tile)]:
                    if write:
                        tile[0] = 0
                    if self.me == 3:
                        time.sleep(0.2)
                        a[0] = 5
                self.assertEqual(a.sum(), 5)

    def test_a_store_of_the_old_value_after_a_message_raises(self):
        with ferry.zeros(8) as a:
            with self.conflict(), a.local_tiles(write=True) as [(_, tile)]:
                if self.me == 3:
                    a[0] = 5
                message()
                tile[0] = 0
            self.assertEqual(a[0], 5)

    def test_a_write_that_leaves_the_same_bytes_comes_before_the_block(self):
        for mine, theirs in self.parts(2):
            with mine.access(write=True) as array:
                array[0] += 7
                message()
                for term in 1, -1:
                    theirs.accumulate(term)
                    message()
            assert_array_equal(mine, [7, 0])

    def test_a_worse_error_comes_before_a_conflict(self):
        with ferry.zeros(8) as a, self.assertRaises(ferry.Lost), a.local_tiles():
            a.accumulate(..., 1)
            if self.me == 0:
                raise ferry.Lost()

    def test_collectives_inside_a_block_see_its_stores(self):
        with ferry.zeros((6, 6), tile=(2, 3)) as a:
            with a.local_tiles(write=True) as tiles:
                for _, tile in tiles:
                    tile += 1
                self.assertEqual(a.sum(), 36)
                a *= 3
                for _, tile in tiles:
                    tile += 1
            assert_array_equal(a, np.full((6, 6), 4))

    def test_a_copy_is_freed_at_the_end_without_the_collector(self):
        def copy_of(block, array_in):
            with block as opened:
                return weakref.ref(array_in(opened))

        gc.disable()
        self.addCleanup(gc.enable)
        with ferry.zeros(8) as a, ferry.alloc(2) as segment:
            for options in {}, {"write": True}, {"snapshot": True}:
                self.assertIsNone(copy_of(a.local_tiles(**options), lambda tiles: tiles[0][1].base)())
                self.assertIsNone(copy_of(segment[self.me].access(**options), lambda array: array)())


class LossAndConflict(unittest.TestCase):
    """On two nodes of one rank."""

    def test_the_loss_is_raised(self):
        with ferry.session():
            segment = ferry.alloc(4, mirrored=False)
            same_part, two_parts = contextlib.ExitStack(), contextlib.ExitStack()  # As local_tiles() ends its parts.
            if ferry.rank() == 0:
                same_part.enter_context(segment[1][0].access(write=True))[...] = 1
                two_parts.enter_context(segment[0][0].access())
                two_parts.enter_context(segment[1][1].access())
            ferry.barrier()
            if ferry.rank() == 1:
                for part in segment:
                    part[0].put(5)
            ferry.barrier()
            if ferry.agree(True) and ferry.rank() == 1:
                os.killpg(0, signal.SIGKILL)
            with contextlib.suppress(ferry.Lost):
                survival.collective(ferry.barrier)
            self.assertRaises(ferry.Lost, segment[1].get)
            self.assertRaises(ferry.Lost, two_parts.close)
            self.assertRaises(ferry.Lost, same_part.close)
            print("the loss came first")


class Failover(unittest.TestCase):
    """On four nodes of one rank. Node 3 fails while all work on memory that it serves, or mirrors."""

    def check(self, is_fatal):
        def fail():
            with private[3][3].access(write=True) as array:
                array += 1
                time.sleep(random.uniform(0.2, 0.4))
                if is_fatal:
                    os.killpg(0, signal.SIGKILL)
                group = os.getpgrp()
                if os.fork() == 0:  # It leaves the node, to pause it for some leases.
                    os.setpgid(0, 0)
                    os.killpg(group, signal.SIGSTOP)
                    time.sleep(2.5)
                    os.killpg(group, signal.SIGCONT)
                    os._exit(0)
                os.wait()

        def work(holder):
            """A conflict in memory that nobody shares would be a put that was taken for another's."""
            while time.monotonic() < deadline:
                with private[holder][me].access(write=True) as array:
                    array += 1
                rounds[holder] += 1
                with contextlib.suppress(ferry.Conflict):
                    with shared[holder].access(write=True) as array:
                        array += 1
                    counts[holder] += 1
                shared[holder].accumulate(1)
                counts[holder] += 1

        warnings.simplefilter("ignore")
        with ferry.session(carry_on=True):
            me, rounds, counts = ferry.rank(), np.zeros(4, np.int64), np.zeros(4, np.int64)
            private, shared = ferry.alloc((4, 200_000), np.int64), ferry.alloc(1000, np.int64)
            deadline = time.monotonic() + 4
            threads = [threading.Thread(target=work, args=[holder]) for holder in range(4) if me != 3]
            errors = []
            threading.excepthook = lambda raised: errors.append(raised.exc_value)
            if me == 3:
                fail()
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            self.assertEqual(errors, [])
            totals = survival.collective(ferry.allreduce, counts)
            self.assertEqual(ferry.failed_ranks(), [3] * is_fatal)
            assert_array_equal(private[3][3], int(not is_fatal))
            for holder in range(4) if me != 3 else ():
                self.assertGreater(rounds[holder], 0)
                assert_array_equal(private[holder][me], rounds[holder])
                assert_array_equal(shared[holder], totals[holder])
            if ferry.agree(True) and me == 0:
                print("every block counted once")

    def test_a_crash(self):
        self.check(is_fatal=True)

    def test_a_pause(self):
        self.check(is_fatal=False)


if __name__ == "__main__":
    unittest.main(failfast=True)
