"""Global arrays against NumPy. Every rank runs the same tests in the same order. Name one class on the command line."""
import contextlib
import copy
import itertools
import math
import operator
import os
import random
import shutil
import signal
import time
import tracemalloc
import unittest
from unittest import mock

import ferry
import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

TYPES = np.int32, np.int64, np.float32, np.float64, np.complex64, np.complex128


def random_index(chance, shape):
    def bound(length):
        return chance.choice([None, chance.randint(-length - 2, length + 2)])

    items = [chance.randrange(-length, length) if length and chance.random() < 0.3
             else slice(bound(length), bound(length), chance.choice([None, None, 2, 3, 11, -1, -2, -5]))
             for length in shape]
    first, last = sorted(chance.randint(0, len(items)) for _ in range(2))
    if chance.random() < 0.3:
        items[first:last] = [...]
    elif chance.random() < 0.3:
        del items[last:]
    if chance.random() < 0.3:
        items.insert(chance.randint(0, len(items)), None)
    return items[0] if len(items) == 1 else tuple(items)


class LikeNumPy(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session())

    def assert_same(self, found, expected):
        kind = np.ndarray if type(found) is ferry.read_only.ReadOnlyArray else type(found)
        self.assertEqual((kind, found.shape, found.dtype), (type(expected), expected.shape, expected.dtype))
        assert_array_equal(found, expected)

    def test_random_shapes_and_slices(self):
        chance, numbers = random.Random(1), np.random.default_rng(1)
        for _ in range(60):
            shape = tuple(chance.choice([0, 1, 2, 5, 7, 9, 12, 13]) for _ in range(chance.randint(0, 4)))
            tile = chance.choice([None, tuple(chance.randint(2, 8) for _ in shape)])
            model = np.asarray(numbers.integers(-99, 99, shape), chance.choice(TYPES))
            with ferry.array(model, tile=tile) as a:
                for step in range(8):
                    index = random_index(chance, shape)
                    self.assert_same(a[index], model[index])
                    selected = np.shape(model[index])
                    values = numbers.integers(-99, 99, selected[chance.randint(0, len(selected)):])
                    ferry.barrier()
                    if step % 2:
                        a.accumulate(index, values, scale=2)
                        model[index] += 2 * ferry.size() * values
                    else:
                        if ferry.rank() == step % ferry.size():
                            a[index] = values
                        model[index] = values
                    ferry.barrier()
                    self.assert_same(np.asarray(a), model)

    def test_fill_and_seal(self):
        with ferry.zeros((300, 200), sums="exact") as a:
            a.fill(1.5)
            a.seal()
            assert_array_equal(a, np.full((300, 200), 1.5))
            with self.assertRaises(ferry.StateError):
                a[0, 0] = 2
            a.unseal()
            a.seal_firmly()
            assert_array_equal(a, np.full((300, 200), 1.5))
            with self.assertRaises(ferry.StateError):
                a[0, 0] = 2
            a.unseal()
            a[0, 0] = 2

    def test_local_tiles_cover_the_array_once(self):
        model = np.arange(70.0).reshape(7, 10)
        for tile in None, (2, 3), (7, 10):
            with ferry.zeros(model.shape, tile=tile) as a:
                with a.local_tiles(write=True) as tiles:
                    for index, elements in tiles:
                        elements += model[index]
                    count = sum(elements.size for _, elements in tiles)
                self.assertEqual(ferry.allreduce(count), model.size)
                assert_array_equal(a, model)

    def test_save_and_load(self):
        folder = f"saved-{os.getppid()}"
        model = np.arange(210, dtype=np.complex64).reshape(5, 6, 7)
        with ferry.array(model, tile=(2, 3, 4)) as a:
            a.seal()
            a.save(folder)
        with ferry.load(folder) as a:
            self.assert_same(np.asarray(a), model)
        with ferry.alloc((1 + ferry.rank(), 3), np.int32) as segment:
            segment[ferry.rank()].put(ferry.rank())
            segment.save(folder)
        self.assertRaisesRegex(ValueError, "not a global array", ferry.load, folder)
        with ferry.restore(folder, (0, 3), np.int32) as segment:
            assert_array_equal(segment[2], np.full((3, 3), 2))
        if ferry.rank() == 0:
            shutil.rmtree(folder)
        self.assertRaisesRegex(ferry.DiskError, "no finished save", ferry.load, folder)

    def test_tasks(self):
        with ferry.zeros((50, 3), np.int64) as a:
            for task in ferry.tasks(50, outputs=[a]):
                a.accumulate(task, task)
                if ferry.rank() == 1:
                    break  # The others run that task again.
            ferry.barrier()
            assert_array_equal(a[:, 2], np.arange(50))
            for task in ferry.tasks(50, outputs=[a]):
                break
            self.assertRaises(ferry.TaskError, ferry.barrier)

    def test_a_task_that_raised_is_not_finished_by_the_next_loop(self):
        with ferry.zeros(40, np.int64) as a:
            pool = ferry.tasks(40, outputs=[a])
            with contextlib.suppress(KeyError):
                for task in pool:
                    a.accumulate(task, 1)
                    if ferry.rank() == 1:
                        raise KeyError
                    a.accumulate(task, 10)
                    time.sleep(0.01)
            for task in pool:
                a.accumulate(task, 1)
                a.accumulate(task, 10)
            assert_array_equal(a, np.full(40, 11))

    def test_what_it_cannot_do_raises(self):
        with ferry.zeros((4, 4), np.int64) as a:
            for index in [0, 4], np.array([0.]), np.ones((4, 3), bool), True, 1.0, "x", 4, (0, 0, 0), (..., ...):
                self.assertRaises(IndexError, a.__getitem__, index)
            for misuse in bool, copy.copy, np.sort, np.add.accumulate, lambda a: 0 in a:
                self.assertRaises(TypeError, misuse, a)
            self.assertRaises(ValueError, a.__setitem__, 0, np.ones(3))
            self.assertRaises(TypeError, a.accumulate, 0, 0.5)
            assert_array_equal(a, np.zeros((4, 4)))
        self.assertRaises(ValueError, ferry.zeros, (1,) * 8)
        self.assertRaises(ValueError, ferry.zeros, (4, 4), tile=(2,))
        self.assertRaisesRegex(ValueError, "different shapes", ferry.zeros, 8 + ferry.rank())

    def test_ranks_must_agree_on_values_but_not_on_padding(self):
        padded = np.dtype("i1, f8", align=True)
        for dtype in np.longdouble, np.clongdouble, "i4, f8", padded, "V8":
            values = np.zeros(10_000, dtype)
            with ferry.array(values) as a:
                values[-1:].view(np.uint8)[0] = ferry.rank()
                self.assertRaisesRegex(ValueError, "different", a.assign, values)
                self.assertRaisesRegex(ValueError, "different", a.fill, values[-1])
        values = np.zeros(10_000, padded)
        values.view(np.uint8)[1::padded.itemsize] = ferry.rank()
        with ferry.array(values) as a:
            assert_array_equal(a, values)

    def test_no_update_is_lost_in_silence(self):
        with ferry.zeros((4, 4)) as a, ferry.zeros(2, "i4, f8") as records:
            for _ in range(50):  # Python changes the bytecode of a line that is run often.
                for statement in "a[0, 0] += 1", "a[1:3] *= 2", "a[0][1] += 1", "a[0][1] = 1", "np.asarray(a)[0] = 1":
                    self.assertRaises((TypeError, ValueError), exec, statement, {"a": a, "np": np})
                with self.assertRaisesRegex(TypeError, "accumulate"):
                    a[0, 0] += 1
            self.assertRaises(ValueError, operator.setitem, records[0], "f0", 1)
            total = a[0, 0]
            total += a[0, 1]
            a.get(0)[1] = 1
            with a.local_tiles(write=True) as tiles:
                pass
            self.assertRaises(ValueError, tiles[0][1].fill, 1)
            assert_array_equal(a, np.zeros((4, 4)))

    def test_nothing_fetches_the_whole_array_unasked(self):
        with ferry.zeros((4, 4)) as a, ferry.zeros((4, 4)) as b:
            for misuse in (sum, list, reversed, np.median, np.linalg.inv, ferry.array, lambda a: bool(a == b),
                           lambda a: b.accumulate(..., a), lambda a: operator.setitem(b, ..., a)):
                self.assertRaises(TypeError, misuse, a)

    def test_types_that_numpy_would_complete(self):
        for dtype in str, bytes, "datetime64":
            self.assertRaises(TypeError, ferry.zeros, 2, dtype)
            self.assertRaises(TypeError, ferry.alloc, 2, dtype)
        with ferry.zeros(2, "3f4") as a:
            self.assert_same(a[...], np.zeros(2, "3f4"))

    def test_ranks_that_disagree_all_raise(self):
        self.assertRaises(ValueError, ferry.array, [ferry.rank()] * 8)
        with ferry.zeros(8) as a, ferry.zeros(1) as on_one_rank:
            self.assertRaises(ValueError, a.fill, ferry.rank())
            self.assertRaises(ValueError, (on_one_rank if ferry.rank() else a).fill, 1)
            self.assertRaises(ferry.Error if ferry.rank() else KeyError, on_one_rank.fill_tiles, lambda _: {}[0])
            on_one_rank.seal()
            self.assertRaises(ferry.StateError, on_one_rank.fill, 1)

    def test_arithmetic_on_many_blocks(self):
        x, y = np.random.default_rng(1).random((2, 40, 60_000))
        with ferry.array(x, tile=x.shape) as a, ferry.array(y) as b:
            assert_allclose(np.asarray(a @ b.T), x @ y.T)
            assert_allclose([(2 * a - b).sum(), a.vdot(b), a.norm()], [np.sum(2 * x - y), np.vdot(x, y), np.linalg.norm(x)])

    def test_a_product_reuses_the_memory_of_the_last(self):
        x = np.arange(512.0 * 512).reshape(512, 512) % 7
        with ferry.array(x) as a:
            (a @ a).free()
            tracemalloc.start()
            product = a @ a
            _, peak = tracemalloc.get_traced_memory()
            tracemalloc.stop()
            self.assertLess(peak, x.nbytes / ferry.size() / 2)
            assert_array_equal(np.asarray(product), x @ x)
            assert_array_equal(np.asarray(ferry.zeros((9, 0)) @ ferry.zeros((0, 9))), np.zeros((9, 9)))

    def test_arithmetic_that_raises(self):
        with ferry.zeros((4, 4), np.int64) as a:
            self.assertRaises(ferry.StateError, a.T.__setitem__, 0, 1)
            self.assertRaises(ValueError, operator.mul, a, ferry.rank())
            self.assertRaises(ValueError, a.sum if ferry.rank() else a.norm)
            self.assertRaises(TypeError, np.sum, a, initial=1)
            self.assertRaises(TypeError, operator.imul, a, 0.5)
            a.seal()
            self.assertRaises(ferry.StateError, operator.iadd, a, 1)

    def test_an_array_is_freed_once_no_rank_refers_to_it(self):
        with ferry.zeros(4) as a:
            b = a + 1
            part, kept = b._part(0), b.get(wait=False) if ferry.rank() == 3 else None
            del b
            a + 2
            assert_array_equal(part, [1])
            del kept
            a + 3
            self.assertRaises(ferry.ArgumentError, part.get)

    def test_inexact_comes_after_the_work(self):
        def in_a_block(a):
            with a.local_tiles(write=True) as tiles:
                for _, tile in tiles:
                    tile[...] = 7

        def in_a_pool(a):
            for task in ferry.tasks(8, outputs=[a]):
                a.accumulate(task, 7)

        def result_of(call):
            sums.accumulate(0, 1e30)
            with self.assertRaises(ferry.Inexact) as caught:
                call()
            return caught.exception.result

        with ferry.zeros(1, sums="exact") as sums:
            for work in (lambda a: a.fill(7), lambda a: a.assign(7), lambda a: operator.iadd(a, 7),
                         lambda a: a.fill_tiles(lambda _: 7), in_a_block, in_a_pool):
                a = ferry.zeros(8)
                result_of(lambda: work(a))
                assert_array_equal(a, np.full(8, 7))
            for call in a.copy, a.transpose, lambda: a * 1, lambda: a @ np.eye(8), lambda: ferry.array([7] * 8):
                assert_array_equal(result_of(call), np.full(8, 7))
            self.assertEqual((result_of(a.sum), result_of(a.norm)), (56, np.sqrt(392)))
            self.assertIs(result_of(lambda: ferry.agree(True)), True)

            sums.accumulate(0, 1e30)
            self.assertRaises(ValueError, a.fill, ferry.rank())
            self.assertRaises(ferry.Inexact, ferry.fence)

            ferry.tasks(0)  # Its end is left to the next collective.
            self.assertEqual(result_of(lambda: ferry.allreduce(1)), 4)

    def test_gets_that_do_not_block(self):
        model = np.arange(1200.0).reshape(30, 40)
        with ferry.array(model, tile=(1, 3)) as a:  # More tiles than are under way at a time.
            whole, part = a.get(wait=False), a.get(np.s_[::-2, 7], wait=False)
            while not whole.test():
                pass
            self.assert_same(part.wait(), model[::-2, 7])
            self.assert_same(whole.wait(), model)
            self.assertRaises(TypeError, np.asarray, whole)


class ShortOfMemory(unittest.TestCase):
    """A call that is refused has done nothing, and any other has done all."""

    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session(carry_on=True))

    @contextlib.contextmanager
    def refusing(self, name, is_refused):
        """On rank 0 the library refuses those strided transfers for whose number of bytes is_refused() holds."""
        def transfer(*arguments, call=getattr(ferry._c.lib, name)):
            nbytes = math.prod(arguments[2].count[:arguments[2].dimensions])
            return ferry.errors.NO_MEMORY if ferry.rank() == 0 and is_refused(nbytes) else call(*arguments)

        with mock.patch.object(ferry._c.lib, name, transfer):
            yield

    def test_tiles_are_not_checked_before_their_block(self):
        look = mock.Mock(wraps=ferry._c.lib.ferry_block_check)  # It would wait for memory.
        with ferry.zeros(ferry.size() << 10) as a, mock.patch.object(ferry._c.lib, "ferry_block_check", look):
            with a.local_tiles():
                look.assert_not_called()
                ferry.barrier()
                look.assert_called()

    def test_one_ranks_writes(self):
        values = np.arange(1.0, 61).reshape(6, 10)
        for name, write in ("put", operator.setitem), ("accumulate", ferry.GlobalArray.accumulate):
            with ferry.zeros((8, 12), tile=(4, 6)) as a, self.refusing(f"ferry_{name}_strided", lambda n: n > 64):
                if ferry.rank() == 0:
                    self.assertRaises(ferry.NoMemory, write, a, np.s_[:6, :10], values)
                    write(a, np.s_[:1:-1, 2:], values)  # Only its first piece is small enough.
                ferry.barrier()
                assert_array_equal(a, np.pad(values[::-1], (2, 0)))

    def test_a_copy_that_numpy_cannot_make(self):
        def contiguous(values, call=np.ascontiguousarray):
            return call(values) if values.size <= 2 else np.empty(1 << 60, np.uint8)

        with ferry.zeros(16, tile=(8,)) as a:
            with mock.patch.object(np, "ascontiguousarray", contiguous):
                a.accumulate(np.s_[7:], 1)
            ferry.barrier()
            assert_array_equal(a, [0] * 7 + [ferry.size()] * 9)

    def test_a_task_waits_since_its_shapes_must_not_change(self):
        def is_refused(nbytes):
            sizes.append(nbytes)
            return len(sizes) in (2, 3)

        sizes = []
        with ferry.zeros(16, tile=(8,)) as a, self.refusing("ferry_accumulate_strided", is_refused):
            pool = ferry.tasks(1, outputs=[a])
            for _ in pool if ferry.rank() == 0 else ():
                a.accumulate(np.s_[7:], 1)
            pool.close()
            self.assertEqual(sizes, [8, 64, 64, 64] * (ferry.rank() == 0))
            assert_array_equal(a, [0] * 7 + [1] * 9)

    def test_collectives(self):
        with ferry.array([7] * 36, np.int16) as sevens:
            for name in "ferry_put_strided", "ferry_get_strided":
                for work in lambda a: a.fill(7), lambda a: a.assign(sevens), lambda a: a.fill_tiles(lambda _: 7):
                    with ferry.zeros(36, np.int16) as a:
                        with self.refusing(name, lambda nbytes: nbytes > 4):
                            work(a)
                        assert_array_equal(a, np.full(36, 7))

    def test_a_sum_in_place_that_is_repeated_after_any_refusal_counts_once(self):
        def allreduce(*arguments, call=ferry._c.lib.ferry_allreduce_in_passing):
            return ferry.errors.NO_MEMORY if next(steps) == refused_step else call(*arguments)

        for refused_step in itertools.count():
            steps = itertools.count()
            with ferry.zeros(8) as a:
                with mock.patch.object(ferry._c.lib, "ferry_allreduce_in_passing", allreduce):
                    try:
                        a += 1
                    except ferry.NoMemory:
                        a += 1
                assert_array_equal(a, np.ones(8))
            if next(steps) <= refused_step:
                break


class LostTiles(unittest.TestCase):
    """On four nodes of one rank."""

    def test_a_dead_ranks_tiles_are_done_or_reported(self):
        def crash_on(rank):
            if ferry.rank() == rank:
                os.kill(os.getpid(), signal.SIGKILL)
            return 3

        with ferry.session(carry_on=True):
            a = ferry.zeros(8)
            crash_on(3)
            with a.local_tiles(write=True) as tiles:
                for _, tile in tiles:
                    tile[...] = 1
            a.seal()
            assert_array_equal(a, np.ones(8))
            a.unseal()
            with self.assertRaises(ferry.RanksFailed), a.local_tiles(write=True):
                crash_on(2)
            a.fill_tiles(lambda index: crash_on(1))
            assert_array_equal(a, np.full(8, 3))


class TilesOfOneRankFail(unittest.TestCase):
    """On three nodes of one rank. After each failure the ranks must still be at the same collective."""

    def assert_all_raise(self, kind, a, body=lambda: None):
        with self.assertRaises(ferry.Error) as raised, a.local_tiles(write=True):
            body()
        self.assertIs(type(raised.exception), kind)
        self.assertEqual(ferry.survival.collective(ferry.allreduce, 0.5, "max"), 0.5)

    @contextlib.contextmanager
    def giving(self, name, kind):
        """On rank 0, that call of the library gives this status. An access is ended all the same."""
        def call(*arguments, real=getattr(ferry._c.lib, name)):
            if name == "ferry_access_end":
                real(*arguments)
            return ferry.errors.status_of(kind())

        with mock.patch.object(ferry._c.lib, name, call) if ferry.rank() == 0 else contextlib.nullcontext():
            yield

    def check_collectives_in_the_body(self, a):
        class LostView:
            def __array__(self, *_, **__):
                raise ferry.Lost()

        def pass_lost_memory():
            ferry.allreduce(LostView() if ferry.rank() == 0 else 1)

        def skip_collectives():
            if ferry.rank() == 0:
                raise ferry.Lost()
            for _ in range(3):
                self.assertRaises(ferry.ArgumentError, ferry.allreduce, np.int32(0), "max")

        def catch_only_the_loss():
            with contextlib.suppress(ferry.Lost):
                pass_lost_memory()

        self.assert_all_raise(ferry.Lost, a, pass_lost_memory)
        self.assert_all_raise(ferry.Lost, a, skip_collectives)
        self.assert_all_raise(ferry.ArgumentError, a, catch_only_the_loss)

    def test_every_rank_raises(self):
        def use_lost_memory():
            if ferry.rank() == 0:
                raise ferry.Lost()

        with ferry.session(carry_on=True):
            a, unmirrored = ferry.zeros(3), ferry.zeros(3, mirrored=False)
            with self.giving("ferry_block_begin", ferry.NoMemory):
                self.assert_all_raise(ferry.NoMemory, a, self.fail)
            with self.giving("ferry_access_end", ferry.Lost):
                self.assert_all_raise(ferry.Lost, a)
            self.assert_all_raise(ferry.Lost, a, use_lost_memory)
            self.check_collectives_in_the_body(a)
            with ferry.zeros(1) as sealed:
                sealed.seal()
                self.assert_all_raise(ferry.StateError, sealed, self.fail)
            if ferry.rank() == 2:
                os.kill(0, signal.SIGKILL)
            ferry.survival.collective(ferry.barrier)
            self.assert_all_raise(ferry.Lost, unmirrored)


class Survival(unittest.TestCase):
    """On three nodes of one rank."""

    def test_arrays_outlive_a_node(self):
        model = np.arange(600.0).reshape(20, 30)
        with ferry.session(carry_on=True):
            before = ferry.array(model, tile=(4, 4))
            if ferry.rank() == 1:
                os.killpg(0, signal.SIGKILL)
            after = ferry.array(2 * model)
            with before.local_tiles(write=True) as tiles:
                for _, elements in tiles:
                    elements += 1
            self.assertRaises(ferry.RanksFailed, ferry.barrier)
            ferry.barrier()
            self.assertEqual(ferry.failed_ranks(), [1])
            assert_array_equal(before, model + 1)
            assert_array_equal(after, 2 * model)

            for task in ferry.tasks(20, outputs=[after]):
                after.accumulate(task, 1)
                if ferry.rank() == 2:
                    ferry.fence()
                    os.kill(os.getpid(), signal.SIGKILL)
                after.accumulate(task, 10)
            assert_array_equal(after, 2 * model + 11)


class InexactSums(unittest.TestCase):
    """On one node of three ranks."""

    def test_failed_ranks_hide_none(self):
        with ferry.session(carry_on=True):
            a = ferry.zeros(8, sums="exact")
            if ferry.rank() == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            a.accumulate(0, 1e30)
            self.assertRaises(ferry.Inexact, a.seal)


if __name__ == "__main__":
    unittest.main(failfast=True)
