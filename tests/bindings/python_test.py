"""Every rank runs the same tests in the same order. Name one class on the command line."""
import contextlib
import copy
import ctypes
import inspect
import itertools
import logging
import os
import pathlib
import shutil
import signal
import sys
import threading
import time
import unittest
from unittest import mock

import ferry
import numpy as np
from ferry import survival
from numpy.testing import assert_array_equal


def is_interrupted(call, is_due):
    """Raises in the call as a signal's handler would, before the first bytecode for whose frame is_due() holds."""
    def interrupt(frame, event, _):
        frame.f_trace_opcodes = True
        if event == "opcode" and is_due(frame):
            raise KeyboardInterrupt
        return interrupt

    try:
        sys.settrace(interrupt)
        call()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)
    return False


def after_steps(steps, *files):
    count = itertools.count()
    return lambda frame: frame.f_code.co_filename.endswith(files) and next(count) == steps


def after_saying(*words):
    """Once a call of the library has left a message with these words."""
    return lambda _: all(word.encode() in ferry._c.lib.ferry_last_error() for word in words)


class Interface(unittest.TestCase):
    """On two nodes of two ranks. Each rank writes to the next, so both paths are taken."""

    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session())
        cls.me, cls.next = ferry.rank(), (ferry.rank() + 1) % 4

    def test_job(self):
        self.assertEqual((ferry.size(), ferry.node_of(3), ferry.failed_ranks()), (4, 1, []))
        self.assertEqual(ferry.allreduce(self.me), 6)
        assert_array_equal(ferry.allreduce([self.me, -1.5 * self.me], "max"), [3, 0])
        self.assertEqual(ferry.node_counters()["failovers"], 0)

    def test_views_behave_as_in_numpy(self):
        for dtype in np.int32, np.int64, np.float32, np.float64, np.complex64, np.complex128:
            with ferry.alloc((4, 5, 6), dtype) as segment:
                remote, model = segment[self.next], np.zeros((4, 5, 6), dtype)
                for index in np.s_[...], np.s_[1], np.s_[1:3, ::2, 1:], np.s_[..., -1], np.s_[2, 3, 4], np.s_[3:3]:
                    values = np.arange(model[index].size).reshape(model[index].shape[::-1]).T
                    remote[index] = values
                    remote[index].accumulate(2, scale=3)
                    model[index] = values + 6
                    assert_array_equal(remote[index].get(), model[index])
                    assert_array_equal(remote, model)

    def test_an_element_before_a_global_array_agrees_with_its_number(self):
        with ferry.alloc(1) as segment, ferry.array([1.0, 2.0]) as a:
            segment[self.me].put(5)
            ferry.barrier()
            with (segment[0][0] if self.me else 5.0) - a as difference:
                assert_array_equal(difference.get(), [4, 3])

    def test_a_global_array_takes_the_quantum_that_a_segment_takes(self):
        quantum = ctypes.c_double(0.25)
        with ferry.alloc(1, sums="exact", quantum=quantum), ferry.zeros(1, sums="exact", quantum=quantum) as a:
            a.accumulate(..., 0.25)
            self.assertEqual(a.sum(), 0.25 * ferry.size())

    def test_rounded_values_and_others_come_back_from_an_array_with_a_quantum(self):
        values = np.sin(np.arange(20000.0)).reshape(2, -1).T
        rounded = ferry.rounded(values, 2**-10)
        assert_array_equal(rounded, np.rint(values * 1024) / 1024)
        for given in rounded, values:
            with ferry.array(given, quantum=2**-10) as a:
                a.seal()
                assert_array_equal(a.get(), given)
        self.assertRaisesRegex(ferry.ArgumentError, "power of two", ferry.rounded, values, 1e-10)
        self.assertRaisesRegex(ferry.ArgumentError, "floating-point", ferry.rounded, [1, 2], 1)

    def test_fill(self):
        for dtype in np.int8, np.int16, np.int32, np.float64, np.complex128, "S3":
            with ferry.alloc((4, 5, 6), dtype) as segment:
                remote, model = segment[self.next], np.zeros((4, 5, 6), dtype)
                indices = np.s_[...], np.s_[1:3], np.s_[1:3, ::2, 1:], np.s_[0, 0, 1:], np.s_[2, 3, 4], np.s_[3:3]
                for number, index in enumerate(indices):
                    value = np.asarray(111 * (number % 2) + number).astype(dtype)
                    remote[index].fill(value)
                    model[index] = value
                    assert_array_equal(remote.get(), model)

    def test_scattered_elements(self):
        with ferry.alloc((3, 4)) as segment:
            remote = segment[self.next][:, 1:]
            remote.put_at(([0, 2], [1, 2]), [5, 7])
            remote.accumulate_at(([2, 2], [2, 2]), 1, scale=0.5)
            assert_array_equal(segment[self.next].get_at(([2, 0, 1], [3, 2, 0])), [8, 5, 0])

    def test_sizes_may_differ(self):
        with ferry.alloc((self.me, 2)) as segment:
            self.assertEqual([part.shape for part in segment], [(0, 2), (1, 2), (2, 2), (3, 2)])
        with ferry.alloc(1, group=[self.me % 2, self.me % 2 + 2]) as segment:
            self.assertEqual(segment[self.me ^ 2].get(), 0)

    def test_requests(self):
        with ferry.alloc(100_000) as segment:
            remote = segment[self.next]
            remote.put(np.arange(100_000), wait=False).wait()
            remote.accumulate(1, wait=False)  # Dropping the request does not drop the write.
            ferry.flush(self.next)
            out = ferry.buffer(100_000)
            request = remote.get(out, wait=False)
            while not request.test():
                pass
            self.assertIs(request.wait(), out)
            assert_array_equal(out, np.arange(100_000) + 1)
            remote.get(wait=False).abandon()

    def test_atomics(self):
        for dtype in np.int32, np.int64:
            with ferry.alloc(2, dtype) as segment:
                word = segment[self.next][1]
                olds = [word.fetch_add(-5), word.swap(9), word.compare_swap(1, 2), word.compare_swap(9, 3)]
                self.assertEqual(olds + [word.fetch_add(wait=False).wait(), word.get()], [0, -5, 9, 9, 3, 4])

    def test_an_atomic_that_has_timed_out_waits_no_second_time(self):
        def late_fetch_add(*arguments):
            self.assertEqual(ferry._c.lib.ferry_fetch_add(*arguments), ferry.errors.OK)
            return ferry.errors.TIMEOUT

        with ferry.alloc(1, np.int64) as segment:
            with self.assertRaises(ferry.Timeout) as raised:
                segment[self.next][0]._atomic(late_fetch_add, [5], True)
            self.assertEqual([raised.exception.request.wait(), segment[self.next][0].get()], [0, 5])

    def test_mutex(self):
        with ferry.alloc(2, np.int64) as segment:
            mutex, count = segment[0][0], segment[0][1]
            for _ in range(10):
                with mutex.locked() as taken_over:
                    self.assertFalse(taken_over)
                    count.put(count.get() + 1)
            ferry.barrier()
            self.assertEqual(count.get(), 40)

    def test_direct_access(self):
        with ferry.alloc((2, 3)) as mirrored, ferry.alloc((2, 3), mirrored=False) as unmirrored:
            with mirrored[self.next][1].access(write=True) as row:
                row[:] = self.next
            unmirrored[self.me][:, 1].in_place()[:] = self.me
            ferry.barrier()
            with mirrored[self.me].access() as mine:
                assert_array_equal(mine, [[0] * 3, [self.me] * 3])
                self.assertFalse(mine.flags.writeable)
            assert_array_equal(unmirrored[self.next], [[0, self.next, 0]] * 2)

    def test_an_array_keeps_its_values_after_its_block(self):
        with ferry.alloc(512) as segment:
            remote = segment[self.next]
            with remote.access(write=True) as array:
                array[:] = 1
                view = array[1:]
            remote.fill(2)
            with remote.access() as later:
                assert_array_equal(later, 2)
            assert_array_equal(view, 1)
            self.assertRaises(ValueError, array.fill, 3)

    def test_a_block_keeps_its_values_while_its_segment_is_freed(self):
        def use():
            while not is_freed.is_set():
                flag[self.me].get()
                seen.update([array.min(), array.max()])
                is_used.set()

        with ferry.alloc(1) as flag:
            for turn in range(40):
                segment, seen = ferry.alloc(1 << 17, mirrored=turn % 2 == 0), set()
                is_used, is_freed = threading.Event(), threading.Event()
                segment[self.me].fill(3)
                ferry.barrier()
                with segment[(self.me + turn // 2) % 4].access() as array:
                    (thread := threading.Thread(target=use, daemon=True)).start()
                    is_used.wait()
                    segment.free()
                    is_freed.set()
                    thread.join()
                self.assertEqual(seen, {3})

    def test_a_tile_can_be_written_over_itself(self):
        for write in False, True:
            with ferry.array(np.arange(16), tile=(4,)) as a, ferry.array(np.arange(16), tile=(4,)) as b:
                if self.me == 0:
                    with a._part(0).access(write) as assigned, b._part(0).access(write) as added:
                        a[2:6] = assigned
                        b.accumulate(np.s_[2:6], added[::-1])
                        b.accumulate(np.s_[2:6], added)
                ferry.barrier()
                assert_array_equal(a[:7], [0, 1, 0, 1, 2, 3, 6])
                assert_array_equal(b[:7], [0, 1, 5, 6, 10, 10, 6])

    def test_a_tile_can_be_written_over_itself_through_a_pointer(self):
        with ferry.array(np.arange(16.0), tile=(4,)) as a:
            if self.me == 0:
                with a._part(0).access() as tile:
                    a[2:6] = np.ctypeslib.as_array(tile.ctypes.data_as(ctypes.POINTER(ctypes.c_double)), tile.shape)
            ferry.barrier()
            assert_array_equal(a[:7], [0, 1, 0, 1, 2, 3, 6])

    def test_a_block_without_memory_for_its_check_has_no_collective_refused(self):
        def look(*arguments, look=ferry._c.lib.ferry_block_check):
            return statuses.pop() if statuses else look(*arguments)

        statuses = [ferry.errors.status_of(ferry.NoMemory())] * (self.me == 0)
        with ferry.alloc(1, np.int64) as segment, self.assertRaises(ferry.Conflict), segment[self.me].access():
            ferry.barrier()
            segment[self.next].put(5)
            with mock.patch.object(ferry._c.lib, "ferry_block_check", look):
                ferry.barrier()
            ferry._c.lib["ferry_barrier"]()  # The package sees nothing of these, so no other check finds the 5.
            segment[self.next].put(0)
            ferry._c.lib["ferry_barrier"]()

    def test_an_array_in_place_keeps_its_values_after_its_segment(self):
        with ferry.alloc(100_000, mirrored=False) as segment:
            array = segment[self.me].in_place()
            array[:] = np.arange(100_000)
            segment[self.me][2::2].put(array[:49_999])
            model = np.arange(100_000)
            model[2::2] = np.arange(49_999)
            self.assertTrue(np.shares_memory(array, segment[self.me][7:].in_place()))
        with ferry.alloc(100_000, mirrored=False) as segment:
            segment[self.me].in_place()[:] = -1
            assert_array_equal(array, model)
            self.assertRaises(ValueError, array.fill, 3)

    def test_an_interruption_leaves_no_mutex_held_and_no_access_open(self):
        def interrupt(frame, event, _):
            """Python runs a signal's handler at the first bytecode after the call that it arrived in."""
            frame.f_trace_opcodes = True
            if event == "opcode" and has_happened():
                raise KeyboardInterrupt
            return interrupt

        def interrupted(block):
            with self.assertRaises(KeyboardInterrupt):
                sys.settrace(interrupt)
                with block():
                    self.fail()

        with ferry.alloc(1, np.int64) as segment:
            mine = segment[self.me]
            has_happened = mine.get
            for block in mine.locked, mine.lock:
                interrupted(block)
                self.assertEqual(mine.get(), 0)

            def has_happened():  # An atomic on half an access is refused.
                return ferry._c.lib.ferry_fetch_add(mine._address, 1, 0, np.empty(1).ctypes, None) != 0

            half = ferry.RemoteArray(mine._address, np.dtype(np.int32), (1,), (4,))
            interrupted(lambda: half.access(write=True))
            segment.seal()

    def test_a_block_that_was_interrupted_anywhere_has_ended(self):
        files = "blocks.py", "attempts.py", "remote.py"

        def update():
            with mutex.locked(), data.access(write=True) as array:
                array += 1

        with ferry.alloc(2, np.int64) as segment:
            mutex, data = segment[self.me][0], segment[self.me][1:]
            for steps in itertools.count():
                is_done = not is_interrupted(update, after_steps(steps, *files))
                self.assertEqual((mutex.get(), ferry.blocks.open_blocks), (0, {}))
                if is_done:
                    break
            segment.seal()  # An access that writes would have this refused.

    def test_a_loop_that_was_interrupted_anywhere_can_be_run_again(self):
        def loop():
            for task in pool:
                total.accumulate(task, 1)

        with ferry.zeros(8) as total:
            for steps in itertools.count(step=3):
                total.fill(0)
                pool = ferry.tasks(8, outputs=[total])
                is_due = after_steps(steps, "pool.py")
                is_done = not is_interrupted(loop, lambda frame: frame.f_code.co_name == "_next" and is_due(frame))
                loop()
                assert_array_equal(total, [1] * 8)
                if ferry.agree(is_done or steps > 150):
                    break

    def test_a_reading_that_was_interrupted_anywhere_has_no_holes(self):
        self.enterContext(mock.patch.object(ferry.reading, "WINDOW", 1))
        with ferry.zeros(3, tile=(1,)) as a:
            for steps in itertools.count(self.me, 4):
                a.fill(value := steps - self.me + 1)  # No earlier block, whose memory this one may get, has had that value.
                reading = a.get(wait=False)
                is_done = not is_interrupted(reading.wait, after_steps(steps, "reading.py", "tiling.py"))
                assert_array_equal(reading.wait(), [value] * 3)
                if ferry.agree(is_done):
                    break

    def test_an_interruption_hides_no_inexact_sum(self):
        with ferry.alloc(1, sums="exact", quantum=1) as segment:
            for name in "fence", "barrier":
                segment[self.me].accumulate(2.0**60)
                self.assertTrue(is_interrupted(getattr(ferry, name), after_saying("exact", name)))
                self.assertRaises(ferry.Inexact, ferry.barrier)

    def test_an_interruption_while_a_block_is_checked_hides_no_inexact_sum(self):
        with ferry.alloc(1, sums="exact", quantum=1) as sums, ferry.alloc(1) as data, data[self.me].access():
            sums[self.me].accumulate(2.0**60)
            self.assertTrue(is_interrupted(ferry.barrier, lambda frame: frame.f_code.co_name == "check_blocks"))
            self.assertRaises(ferry.Inexact, ferry.barrier)

    def test_an_interruption_hides_no_unfinished_pool(self):
        with ferry.zeros(1) as total:
            for go_on in list, lambda _: ferry.barrier():
                for _ in (pool := ferry.tasks(50, outputs=[total])):
                    break
                self.assertRaises(ferry.ArgumentError, ferry.flush, 99)  # It replaces the last message.
                self.assertTrue(is_interrupted(pool.close, after_saying("FERRY_ERR_TASK", "ferry_tasks_end")))
                self.assertRaises(ferry.TaskError, go_on, pool)
            self.addCleanup(shutil.rmtree, "python-unfinished-save", ignore_errors=True)
            self.assertRaises(ferry.NotSaved, total.save, "python-unfinished-save")

    def test_a_pools_failure_that_one_rank_hears_late_cuts_no_collective_in_half(self):
        with ferry.zeros(1) as total:
            for collective in lambda: total.fill(3), lambda: ferry.zeros(5).free(), lambda: list(ferry.tasks(2)):
                for _ in (pool := ferry.tasks(50, outputs=[total])):
                    break
                if self.me == 0:
                    self.assertRaises(ferry.ArgumentError, ferry.flush, 99)  # It replaces the last message.
                    self.assertTrue(is_interrupted(pool.close, after_saying("FERRY_ERR_TASK", "ferry_tasks_end")))
                self.assertRaises(ferry.TaskError, collective)
                collective()
            self.assertEqual(total[0], 3)
            self.addCleanup(shutil.rmtree, "python-late-save", ignore_errors=True)
            self.assertRaises(ferry.NotSaved, total.save, "python-late-save")

    def test_errors(self):
        with ferry.alloc(4, np.int64) as segment:
            self.assertRaisesRegex(ferry.ArgumentError, "99", lambda: segment[99])
            remote = segment[self.next]
            self.assertRaises(IndexError, lambda: remote[4])
            self.assertRaises(TypeError, remote.put, 0.5)
            self.assertRaises(ValueError, remote.get, np.empty(3, np.int64))
            for seal in segment.seal, segment.seal_firmly:
                seal()
                self.assertRaises(ferry.StateError, remote.put, 1)
                segment.unseal()
            segment.accumulate_begin()
            self.assertRaises(ferry.StateError, remote.get)
            segment.accumulate_end()
            remote.put(1)
        self.assertRaises(ferry.ArgumentError, remote.get)
        self.assertRaises(MemoryError, ferry.alloc, 2**43)

    def test_a_waiting_call_releases_the_gil(self):
        """Rank 0's barrier cannot end before its main thread has written a flag, which needs the GIL."""
        with ferry.alloc(1, np.int64) as flag:
            if self.me == 0:
                waiter = threading.Thread(target=ferry.barrier)
                waiter.start()
                waiter.join(0.1)
                flag[0].swap(1)
                waiter.join()
            else:
                while flag[0].fetch_add(0) == 0:
                    pass
                ferry.barrier()


class Traffic(unittest.TestCase):
    """With a lease so long that no path is probed, since probes count as bytes sent."""

    def test_only_the_element_of_a_fill_travels(self):
        with ferry.session(), ferry.alloc(1_000_000) as segment:
            before = ferry.node_counters()["bytes_sent"]
            segment[(ferry.rank() + 1) % 4].fill(0.1, wait=False).wait()
            ferry.barrier()
            self.assertLess(ferry.node_counters()["bytes_sent"] - before, 100_000)
            assert_array_equal(segment[ferry.rank()].get(), 0.1)


class Survival(unittest.TestCase):
    def test_a_dead_nodes_memory_is_still_there(self):
        with ferry.session():
            segment = ferry.alloc(3)
            segment[ferry.rank()].put(ferry.rank() + 1)
            ferry.barrier()
            if ferry.rank() == 1:
                os.killpg(0, signal.SIGKILL)
            with self.assertRaises(ferry.RanksFailed) as caught:
                ferry.allreduce(1)
            self.assertEqual((caught.exception.result, ferry.failed_ranks()), (2, [1]))
            assert_array_equal(segment[1], [2, 2, 2])


class InterruptedSurvival(unittest.TestCase):
    def test_an_interruption_hides_no_failure(self):
        path = "python-interrupted-save"
        with ferry.session():
            segment = ferry.alloc(3, mirrored=False)
            agent = stop_node_of_rank_1()
            self.addCleanup(shutil.rmtree, path, ignore_errors=True)
            request = segment[1].get(wait=False)
            os.killpg(agent, signal.SIGKILL)
            self.assertTrue(is_interrupted(request.wait, after_saying("FERRY_ERR_LOST")))
            self.assertRaises(ferry.Lost, request.wait)
            self.assertTrue(is_interrupted(ferry.barrier, after_saying("FERRY_ERR_RANKS_FAILED")))
            self.assertTrue(is_interrupted(lambda: ferry.save(path, step=1), after_saying("FERRY_ERR_NOT_SAVED")))
            self.assertRaises(ferry.NotSaved, ferry.save, path, step=1)


class Failing(unittest.TestCase):
    def test_an_exception_holds_nobody_up_though_its_process_lives(self):
        def wait_for_the_mutex():
            with contextlib.suppress(ferry.Error), mutex.locked():
                pass

        released = []
        signal.signal(signal.SIGUSR1, lambda *_: released.append(True))
        try:
            with ferry.session():
                mutex = ferry.alloc(1, np.int64)[0]
                if ferry.rank() == 0:
                    mutex.lock()
                failing = ferry.allreduce(os.getpid() * ferry.rank())
                if ferry.rank() == 1:
                    threading.Thread(target=wait_for_the_mutex, daemon=True).start()
                    raise KeyError
                self.assertRaises(ferry.RanksFailed, ferry.barrier)
                os.kill(failing, signal.SIGUSR1)  # It raises if the process has gone.
        except KeyError:
            deadline = time.monotonic() + 60
            while not released and time.monotonic() < deadline:
                time.sleep(0.01)


class Silence(unittest.TestCase):
    """On two nodes, with a short FERRY_TIMEOUT and a long FERRY_EXPEL. Unmirrored memory is silent while its node is."""

    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session())
        cls.agent = survival.collective(ferry.allreduce, os.getpgrp() * ferry.rank())

    def silence(self):
        """Stops node 1 until rank 0 has said twice that it waits."""
        def count(record):
            said.append(record.getMessage())
            if len(said) == 2:
                os.killpg(self.agent, signal.SIGCONT)

        said = []
        logging.getLogger("ferry").filters = [count]
        stop_node(self.agent)
        self.addCleanup(os.killpg, self.agent, signal.SIGCONT)
        return said

    def test_a_read_says_that_it_waits_and_gives_up_in_the_end(self):
        a = ferry.array([1, 2], mirrored=False)
        if ferry.rank() == 0:
            said = self.silence()
            self.assertEqual(a[1], 2)
            self.assertIn("node 1", said[0])
            stop_node(self.agent)
            with mock.patch.dict(os.environ, FERRY_GIVE_UP="500ms"):
                self.assertRaises(ferry.GaveUp, a.get, 1)
            os.killpg(self.agent, signal.SIGCONT)
            self.assertEqual(a[1], 2)
        ferry.agree(True)

    def test_a_time_may_be_written_in_any_way_that_the_library_takes(self):
        for short, long in ("1 ms", "1 h"), (" 1ms\n", " 9min "), ("+1e-3s", "1e3s"):
            patience = ferry.patience.Patience()
            time.sleep(0.002)
            with mock.patch.dict(os.environ, FERRY_GIVE_UP=long):
                patience.bear("a test")
            with mock.patch.dict(os.environ, FERRY_GIVE_UP=short):
                self.assertRaises(ferry.GaveUp, patience.bear, "a test")

    def test_a_get_that_has_raised_leaves_its_array_alone(self):
        def bear(*_):
            raise KeyboardInterrupt

        segment = survival.collective(ferry.alloc, 1000, mirrored=False)
        survival.started(segment[ferry.rank()].fill, ferry.rank() + 1)
        for in_a_pool in False, True:
            ferry.agree(True)
            pool = ferry.tasks(1) if in_a_pool else [0]
            for _ in pool if ferry.rank() == 0 else ():
                out, raised = np.zeros(1000), None
                stop_node(self.agent)
                try:
                    with mock.patch.object(ferry.patience.Patience, "bear", bear):
                        segment[1].get(out)
                except (ferry.Error, KeyboardInterrupt) as error:
                    raised = error  # Its traceback keeps the request alive.
                finally:
                    os.killpg(self.agent, signal.SIGCONT)
                survival.finished(survival.started(segment[1].get))
                assert_array_equal(out, 0)
                self.assertIsInstance(raised, KeyboardInterrupt if in_a_pool else ferry.Unreachable)
        ferry.agree(True)

    def test_a_write_whose_operand_is_silent_is_not_called_accepted(self):
        segment = survival.collective(ferry.alloc, 2, np.int64, mirrored=False)
        if ferry.rank() == 0:
            here, silent = segment[0], segment[1]
            stop_node(self.agent)
            try:
                for write in (lambda: here.put(silent), lambda: here.accumulate(silent),
                              lambda: here.accumulate(1, scale=silent[0]), lambda: here.put_at(silent, 1),
                              lambda: here[0].fetch_add(silent[0]), lambda: here.put(silent.get_at([0, 1]))):
                    self.assertRaises(ferry.Unreachable, write)
            finally:
                os.killpg(self.agent, signal.SIGCONT)
        ferry.agree(True)

    def test_a_silent_part_is_not_called_unequal(self):
        segment = survival.collective(ferry.alloc, 3, mirrored=False)
        if ferry.rank() == 0:
            stop_node(self.agent)
            try:
                self.assertRaises((ferry.Unreachable, ferry.Timeout), np.array_equal, segment[1], np.zeros(3))
            finally:
                os.killpg(self.agent, signal.SIGCONT)
        ferry.agree(True)

    def test_a_lock_says_that_it_waits_and_gives_up_in_the_end(self):
        mutex = survival.collective(ferry.alloc, 1, np.int64)[0]
        with mutex.locked() if ferry.rank() == 1 else contextlib.nullcontext():
            ferry.agree(True)
            if ferry.rank() == 0:
                with mock.patch.dict(os.environ, FERRY_GIVE_UP="1s"), self.assertLogs("ferry"):
                    with self.assertRaises(ferry.GaveUp), mutex.locked():
                        pass
            ferry.agree(True)
        with mutex.locked():
            pass

    def test_a_block_of_tiles_waits(self):
        def end_in_silence(pointer, end=ferry._c.lib.ferry_access_end):
            if not statuses:
                stop_node(self.agent)
            statuses.append(end(pointer))
            os.killpg(self.agent, signal.SIGCONT)
            return statuses[-1]

        a, statuses = ferry.zeros(2 << 21, tile=(1 << 21,)), []  # On two nodes, a long write waits for its mirror.
        if ferry.rank() == 0:
            self.enterContext(mock.patch.object(ferry._c.lib, "ferry_access_end", end_in_silence))
        with a.local_tiles(write=True) as [(_, tile)]:
            tile[...] = 1
        self.assertEqual(statuses[:1] + statuses[-1:], [ferry.errors.UNREACHABLE, ferry.errors.OK] * (ferry.rank() == 0))
        self.assertEqual(a.sum(), a.size)

    def test_a_task_waits(self):
        total, counter = ferry.zeros(1), survival.collective(ferry.alloc, 1, np.int64, mirrored=False)
        pool = ferry.tasks(1, outputs=[total])
        if ferry.rank() == 0:
            for _ in pool:
                self.silence()
                total.accumulate(0, counter[1][0].fetch_add(1) + counter[1][0].get() + 1)
        pool.close()
        self.assertEqual(total[0], 2)

    def test_a_task_waits_to_lock_and_to_unlock(self):
        total, mutex = ferry.zeros(1), survival.collective(ferry.alloc, 1, np.int64, mirrored=False)
        pool = ferry.tasks(1, outputs=[total])
        for _ in pool if ferry.rank() == 0 else ():
            for step in mutex[1].lock, mutex[1].unlock:
                self.silence()
                step()
                total.accumulate(0, 1)
        pool.close()
        self.assertEqual(total[0], 2)

    def test_a_task_whose_block_waits_is_run_once(self):
        total, counter = ferry.zeros(1), survival.collective(ferry.alloc, 1, np.int64, mirrored=False)
        for silent_step in "beginning", "store":
            pool, runs = ferry.tasks(1, outputs=[total]), 0
            for _ in pool if ferry.rank() == 0 else ():
                runs += 1
                if (runs, silent_step) == (1, "beginning"):
                    self.silence()
                with counter[1].access(write=True) as count:
                    if (runs, silent_step) == (1, "store"):
                        self.silence()
                    count += 1
            pool.close()
        self.assertEqual(survival.finished(survival.started(counter[1].get)), [2])

    def test_a_pool_whose_end_was_interrupted_in_a_silence_ends_later(self):
        total, counter = ferry.zeros(1), survival.collective(ferry.alloc, 1, np.int64, mirrored=False)
        pool = ferry.tasks(4, outputs=[total])
        if ferry.rank() == 0:
            stop_node(self.agent)
            self.addCleanup(os.killpg, self.agent, signal.SIGCONT)
            survival.started(counter[1].put, 1).abandon()
            self.assertTrue(is_interrupted(pool.close, lambda frame: frame.f_code.co_name == "bear"))
            os.killpg(self.agent, signal.SIGCONT)
        for _ in pool:
            total.accumulate(0, 1)
        self.assertEqual(total[0], 4)


class Outage(unittest.TestCase):
    def test_a_pool_says_that_it_waits_long_before_it_gives_up(self):
        """Both agents are stopped, so no memory moves. A pool in C would wait for FERRY_GIVE_UP without a word."""
        def resume(_):
            for agent in agents:
                os.kill(agent, signal.SIGCONT)

        with ferry.session():
            agents = survival.collective(ferry.allreduce, [os.getpgrp() * (ferry.rank() == i) for i in (0, 1)])
            total = ferry.zeros(1)
            for _ in ferry.tasks(1, outputs=[total]):
                total.accumulate(0, 1)
                logging.getLogger("ferry").filters = [resume]
                for agent in agents:
                    stop_node(agent, os.kill)
            self.assertEqual(total[0], 1)


def stop_node(agent, send=os.killpg):
    send(agent, signal.SIGSTOP)
    for thread in pathlib.Path(f"/proc/{agent}/task").iterdir():
        while (thread / "stat").read_text().split()[2] != "T":
            pass


def stop_node_of_rank_1():
    """Gives the id of its agent, which leads the node's process group."""
    agent = ferry.allreduce(os.getpgrp() * (ferry.rank() == 1))
    while ferry.rank() == 1:  # Were it to stop its node itself, rank 0 might still be waiting for it in that collective.
        signal.pause()
    stop_node(agent)
    return agent


class Loss(unittest.TestCase):
    def test_what_was_lost_is_never_returned_and_what_was_done_is(self):
        with ferry.session():
            segment = ferry.alloc(3, mirrored=False)
            agent = stop_node_of_rank_1()
            request = segment[1].get(wait=False)
            segment[1].put(1)
            os.killpg(agent, signal.SIGKILL)
            with self.assertRaises(ferry.Lost):
                while not request.test():
                    pass
            self.assertRaises(ferry.Lost, request.wait)
            with self.assertRaises(ferry.Lost) as caught:
                ferry.allreduce(7)
            self.assertEqual(caught.exception.result, 7)


class LossUnderABlock(unittest.TestCase):
    def test_is_raised_at_its_end(self):
        with ferry.session():
            segment = ferry.alloc(2, mirrored=False)
            blocks = [segment[1][0].access(), segment[1][1].access(write=True)] if ferry.rank() == 0 else []
            for block in blocks:
                block.__enter__()
            os.killpg(stop_node_of_rank_1(), signal.SIGKILL)
            self.assertRaises((ferry.Lost, ferry.RanksFailed), ferry.barrier)
            for block in blocks:
                self.assertRaises(ferry.Lost, block.__exit__, None, None, None)


class LossInAnArgument(unittest.TestCase):
    def test_takes_no_rank_out_of_a_collective_alone(self):
        with ferry.session():
            me, segment = ferry.rank(), ferry.alloc(1, np.int64, mirrored=False)
            view = segment[2 if me == 0 else me]
            agent = ferry.allreduce(os.getpgrp() * (me == 2))
            if ferry.agree(True) and me == 2:
                os.killpg(agent, signal.SIGKILL)
            while not ferry.failed_ranks():
                with contextlib.suppress(ferry.RanksFailed):
                    ferry.barrier()
            a = ferry.zeros(1)
            calls = [ferry.allreduce, ferry.agree, a.fill, a.assign, a.__add__, a.__iadd__, a.dot, a.vdot, ferry.array,
                     lambda x: x + a, lambda x: x[0, ...] * a, lambda x: x @ a, lambda x: np.dot(x, a),
                     lambda x: ferry.zeros(x[0, ...]), lambda x: ferry.alloc(x[0, ...]),
                     lambda x: list(ferry.tasks(x[0, ...])), lambda x: ferry.zeros(1, tile=[1] if me else x),
                     lambda x: ferry.zeros(1, mirrored=x), lambda x: ferry.zeros(1, quantum=x[0, ...]),
                     lambda x: ferry.alloc(1, mirrored=x), lambda x: ferry.restore("/dev/null/save", x),
                     lambda x: a.transpose(x[0, ...])]
            for turn, call in enumerate(calls):
                self.assertRaises(ferry.Lost if me == 0 else ferry.ArgumentError, call, view)
                self.assertEqual(ferry.allreduce(turn), 2 * turn)
            self.assertRaises(ferry.Lost if me == 0 else ferry.ArgumentError, ferry.alloc, view, group=[0, 1])
            with ferry.alloc(1 + me, group=[0, 1]) as second:
                self.assertEqual(second[1].shape, (2,))
            for values in view, a:  # Lost or not, they are refused alike.
                for group in values, [values, 1]:
                    self.assertRaisesRegex(TypeError, "read it first", ferry.alloc, 1, group=group)
            self.assertRaisesRegex(TypeError, "read it first", ferry.alloc, 1, group=[view[0], 1])
            ferry.alloc(1, group=np.arange(2)).free()


class LossBeforeAPool(unittest.TestCase):
    def test_hides_no_inexact_sum(self):
        with ferry.session():
            segment = ferry.alloc(1, mirrored=False, sums="exact", quantum=1)
            agent = stop_node_of_rank_1()
            segment[0].accumulate(2.0**60)
            segment[1].put(1)
            os.killpg(agent, signal.SIGKILL)
            self.assertRaises(ferry.Lost, ferry.tasks, 3)
            self.assertRaises(ferry.Inexact, ferry.fence)


class LossWhileAPoolBegins(unittest.TestCase):
    def test_hides_no_inexact_sum(self):
        def write_and_begin(*arguments, begin=ferry._c.lib.ferry_tasks_begin):  # As another thread may.
            agent = stop_node_of_rank_1()
            segment[0].accumulate(2.0**60)
            segment[1].put(1)
            os.killpg(agent, signal.SIGKILL)
            return begin(*arguments)

        with ferry.session():
            segment = ferry.alloc(1, mirrored=False, sums="exact", quantum=1)
            with mock.patch.object(ferry._c.lib, "ferry_tasks_begin", write_and_begin):
                self.assertRaises(ferry.Lost, ferry.tasks, 3)
            self.assertRaises(ferry.Inexact, ferry.fence)


def leave_a_pool_with_a_loss():
    segment = ferry.alloc(1, mirrored=False)
    agent = ferry.allreduce(os.getpgrp() * (ferry.rank() == 1))
    pool = ferry.tasks(3)
    while ferry.rank() == 1:
        signal.pause()
    for _ in pool:
        stop_node(agent)
        segment[1].put(1)
        os.killpg(agent, signal.SIGKILL)
        break


class LossInALeftPool(unittest.TestCase):
    def test_stops_no_collective(self):
        """Were that not carried out, this rank would fall behind those whose loops had run out."""
        with ferry.session():
            leave_a_pool_with_a_loss()
            with self.assertRaises(ferry.Lost) as caught:
                ferry.allreduce(7)
            self.assertEqual(caught.exception.result, 7)
            ferry.barrier()


class LossInALeftPoolBeforeASave(unittest.TestCase):
    def test_is_raised_before_anything_is_saved(self):
        with ferry.session():
            a = ferry.zeros(4)
            leave_a_pool_with_a_loss()
            for error in ferry.Lost, ferry.NotSaved:
                self.assertRaises(error, ferry.save, "/dev/null/unused", a=a)


class LossBeforeAFill(unittest.TestCase):
    def test_is_raised_after_it(self):
        with ferry.session():
            segment, a = ferry.alloc(1, mirrored=False), ferry.zeros(4)
            agent = stop_node_of_rank_1()
            segment[1].put(1)
            os.killpg(agent, signal.SIGKILL)
            self.assertRaises(ferry.Lost, a.fill, 7)
            assert_array_equal(a, [7] * 4)


class Communicator(unittest.TestCase):
    """This class is itself a communicator of one process."""
    rank, size = 0, 1

    def allgather(self, mine):
        return [mine]

    def bcast(self, data, root):
        return data

    def test_starts_its_own_agent(self):
        with ferry.session(self):
            self.assertEqual(ferry.allreduce(7), 7)

    def test_a_segment_of_an_earlier_job_does_not_pass_for_empty(self):
        with ferry.session(self):
            segment = ferry.alloc(1)
        self.assertRaises(ferry.StateError, list, segment)

    def test_a_scalar_that_numpy_would_not_assign_is_refused(self):
        with ferry.session(self):
            a = ferry.zeros(2, np.int64)
            for value in np.float64("nan"), np.uint64(2**63), np.ma.masked:
                self.assertRaises((ValueError, OverflowError), a.__setitem__, 0, value)
                self.assertRaises((ValueError, OverflowError), a.fill, value)
            assert_array_equal(a, [0, 0])

    def test_a_buffer_of_an_earlier_job_frees_nothing_of_this_one(self):
        with ferry.session(self):
            old = ferry.buffer(512)
        with ferry.session(self):
            new = ferry.buffer(512)
            new[:] = 1
            del old
            assert_array_equal(new, 1)

    def test_arrays_keep_their_values_after_their_job(self):
        def arrays_of(value):
            with ferry.session(self):
                arrays = ferry.buffer(512), ferry.alloc(512, mirrored=False)[0].in_place()
                for array in arrays:
                    array[:] = value
                return arrays

        assert_array_equal([*arrays_of(1), *arrays_of(2)], np.repeat([[1], [1], [2], [2]], 512, 1))

    def test_a_store_into_a_kept_copy_is_reported_at_the_end(self):
        with self.assertRaises(ValueError), ferry.session(self):
            kept = np.asarray(ferry.zeros(3))
            inspect.unwrap(np.ufunc.at)(np.add, kept, 0, 1)  # As if taken before the import.

    def test_threads_that_keep_calling_keep_no_failed_rank_in_its_job(self):
        def keep_calling():
            while not has_left.is_set():
                with contextlib.suppress(ferry.Error):
                    ferry.failed_ranks()
                    remote.get()

        has_left = threading.Event()
        self.addCleanup(has_left.set)
        with self.assertRaises(KeyError), ferry.session(self):
            remote = ferry.alloc(1)[0]
            for _ in range(8):
                threading.Thread(target=keep_calling).start()
            raise KeyError
        deadline = time.monotonic() + 60
        while ferry.rank() >= 0:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def test_a_job_can_follow_one_that_ended_in_an_exception(self):
        with self.assertRaises(KeyError), ferry.session(self):
            kept = ferry.buffer(512)
            kept[:] = 1
            ferry.tasks(3)
            raise KeyError
        self.assertRaises(ferry.Error, ferry.fence)
        with ferry.session(self):
            assert_array_equal(ferry.allreduce(kept), 1)


if __name__ == "__main__":
    unittest.main(failfast=True)
