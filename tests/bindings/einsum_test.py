"""einsum() and its relatives against NumPy. Every rank runs the same tests in the same order.

For a longer search: EINSUM_CASES=20000 ferry run --nodes 2 --ranks-per-node 2 -- python3 einsum_test.py
"""
import contextlib
import itertools
import math
import operator
import os
import random
import sys
import time
import unittest
from unittest import mock

import ferry
import numpy as np
from einsum_cases import TYPES, check_case, random_array, restore_limits, shrink_limits
from numpy.testing import assert_allclose, assert_array_equal


def setUpModule():
    unittest.enterModuleContext(ferry.session())


def whole_numbers(*shape):
    return np.random.default_rng(shape).integers(-3, 4, shape).astype(float)


class LikeNumPy(unittest.TestCase):
    def test_random_contractions(self):
        for seed in range(int(os.environ.get("EINSUM_CASES", 400))):
            check_case(seed)

    def test_large_ones_with_the_real_limits(self):
        for subscripts, *shapes in (("ik,jk", (20, 60_000), (30, 60_000)), ("ij,j", (1500, 1600), (1600,)),
                                    ("Qia,Qjb->ijab", (9, 11, 50), (9, 11, 50)), ("ij,ji", (900, 800), (800, 900))):
            values = [whole_numbers(*shape) for shape in shapes]
            assert_array_equal(ferry.einsum(subscripts, *map(ferry.array, values)), np.einsum(subscripts, *values))

    def test_seven_axes(self):
        x = whole_numbers(*[3] * 7)
        a = ferry.array(x, tile=[2, 3, 3, 3, 3, 2, 2])
        assert_array_equal(ferry.einsum("abcdefg,gfedcbh->bdfhace", a, a), np.einsum("abcdefg,gfedcbh->bdfhace", x, x))

    def test_an_operand_may_be_the_result_of_many_tasks(self):
        self.addCleanup(restore_limits)
        shrink_limits(random.Random(4))
        x = whole_numbers(24, 24)
        for subscripts, places in ("ij,jk", "aa"), ("ij,jk", "xa"), ("ij,jk", "ax"), ("ij->ji", "a"):
            a = ferry.array(x)
            ferry.einsum(subscripts, *[a if place == "a" else x for place in places], out=a)
            assert_array_equal(a, np.einsum(subscripts, *[x] * len(places)))

    def test_a_plan_is_used_again_only_for_the_same_tiles(self):
        out = ferry.zeros((2, 2))
        for x in 2 * [np.reshape(bits, (2, 2)) for bits in itertools.product((0.0, 1.0), repeat=4)]:
            a = ferry.array(x, tile=(1, 1), present=x)
            for subscripts in "ij,jk", "ji,jk", "ij,jk->ki":
                assert_array_equal(ferry.einsum(subscripts, a, a, out=out), np.einsum(subscripts, x, x))

    def test_sums_over_axes(self):
        chance = random.Random(1)
        for dtype, axis in itertools.product(sorted(set(TYPES)), (0, -1, (0, 2), [2, 1, 0], ())):
            a, values = random_array(chance, (4, 60, 3), dtype)
            found, expected = ferry.sum_over(a, axis), values.sum(tuple(np.atleast_1d(axis)))
            self.assertEqual((found.shape, found.dtype), (expected.shape, expected.dtype))
            assert_array_equal(found, expected)

    def test_elementwise(self):
        chance = random.Random(2)
        for _ in range(20):
            a, x = random_array(chance, (6, 7), "f8")
            b, y = random_array(chance, chance.choice([(6, 7), (7,), (6, 1)]), "f8")
            assert_allclose(np.asarray(ferry.elementwise(np.exp, a)), np.exp(x))
            assert_array_equal(ferry.elementwise(np.maximum, b, a), np.maximum(x, y))
            assert_array_equal(ferry.elementwise(lambda p, q, r: np.where(p > r, p, q), a, y, 1), np.where(x > 1, x, y))
            assert_array_equal(b * a - a / 2, y * x - x / 2)

    def test_a_product_of_vectors_sees_an_open_block_as_a_sum_does(self):
        a = ferry.zeros(8)
        with a.local_tiles(write=True) as tiles:
            for _, tile in tiles:
                tile[...] = 2
            self.assertEqual((a.sum(), a @ a), (16, 32))

    def test_the_bits_do_not_depend_on_who_does_a_task(self):
        self.addCleanup(restore_limits)
        shrink_limits(random.Random(3))
        a = ferry.array(np.random.default_rng(3).random((3, 500)), tile=(3, 20))
        first = ferry.einsum("ik,jk", a, a).get()
        with mock.patch.object(ferry.stealing, "queues_of", lambda homes, _, ranks: [
                list(range(len(homes)))[::-1] if rank == 0 else [] for rank in ranks]):
            assert_array_equal(ferry.einsum("ik,jk", a, a), first)

    def test_nor_on_whether_a_tile_is_used_where_it_lies(self):
        numbers = np.random.default_rng(5).random((2, 351, 700))
        for values in numbers[0], numbers[0] + 1j * numbers[1]:
            a = ferry.array(values, tile=values.shape)
            a.seal()
            first = ferry.einsum("ik,jk", a, a).get()
            with mock.patch.object(ferry.panels, "SPARSEST", 0):
                assert_array_equal(ferry.einsum("ik,jk", a, a), first)


class Costs(unittest.TestCase):
    def test_a_large_factor_stays_where_it_is(self):
        def get(*arguments, call=ferry._c.lib.ferry_get_strided):
            if ferry.node_of(arguments[1].rank) != ferry.node_of(ferry.rank()):
                far.append(math.prod(arguments[2].count[:arguments[2].dimensions]))
            return call(*arguments)

        for tile in None, (16, 10_000):
            a, far = ferry.zeros((16, 160_000), tile=tile), []
            with mock.patch.object(ferry._c.lib, "ferry_get_strided", get):
                ferry.einsum("ik,jk", a, a)
                a @ np.ones(160_000)
                ferry.sum_over(a, 0)
            self.assertLess(ferry.allreduce(sum(far)), a.size * 8 / 100)

    def test_absent_tiles_are_not_multiplied(self):
        a = ferry.zeros((40, 40), tile=(10, 10), present=np.eye(4, k=1))
        with mock.patch.object(np, "matmul", wraps=np.matmul) as matmul:
            assert_array_equal((a @ a).present, np.eye(4, k=2))
        done = sum(call.args[0].size * call.args[1].shape[-1] for call in matmul.call_args_list)
        self.assertEqual(ferry.allreduce(done), 2 * 10**3)

    def test_others_take_over_the_tasks_of_a_slow_rank(self):
        def work(task):
            runs.accumulate(task, 1)
            ferry.fence()
            while ferry.rank() == 0 and not runs.get().all():
                time.sleep(0.01)

        runs = ferry.zeros(40, int)
        ferry.stealing.run([0] * 40, [1] * 40, work, may_steal=True)
        assert_array_equal(runs, np.ones(40))

    def test_a_loop_of_small_operations_allocates_nothing(self):
        a, b = ferry.array(np.eye(64)), ferry.zeros((64, 64))
        for turn in range(3):
            with mock.patch.object(ferry._c.lib, "ferry_alloc", wraps=ferry._c.lib.ferry_alloc) as alloc:
                b += a
                self.assertEqual(((a + b).sum(), (a @ b).sum()), (64 * (turn + 2), 64 * (turn + 1)))
            self.assertEqual(alloc.call_count, turn == 0)

    def test_adding_needs_only_one_more_array(self):
        a, out = ferry.array(np.eye(13)), ferry.array(np.ones((13, 13)))
        with mock.patch.object(ferry._c.lib, "ferry_alloc", wraps=ferry._c.lib.ferry_alloc) as alloc:
            ferry.einsum("ij,jk", a, a, out=out, add=True)
        self.assertEqual((alloc.call_count, out.sum()), (1, 13 * 14))

    def test_memory_is_reused_only_if_nobody_could_tell(self):
        a = ferry.array(np.ones((5, 5)), tile=(2, 2))
        kept = [a + 1][:ferry.rank() == 1]
        a + 2
        self.assertEqual([x[0, 0] for x in kept], [2] * len(kept))
        assert_array_equal(ferry.zeros((5, 5), tile=(2, 2)), np.zeros((5, 5)))
        for unfit in a.transpose, lambda: a.copy(sums="exact", quantum=1):
            unfit()
            with a + 3 as b:
                b.accumulate(..., 0.25)
                self.assertEqual(b.sum(), 25 * (4 + ferry.size() / 4))


class Misuse(unittest.TestCase):
    def test_every_rank_hears_of_it_and_nothing_changes(self):
        x = whole_numbers(4, 4)
        a, out, long = ferry.array(x), ferry.array(x), ferry.zeros(5)
        whole, text, sealed = ferry.array(x, int), ferry.zeros((4, 4), "S2"), a.T
        fine = ferry.zeros((200, 200), tile=(1, 1), present=np.eye(200))
        for kind, words, call in (
                (ValueError, "only the letters", lambda: ferry.einsum("i1,1k", a, a, out=out)),
                (ValueError, "only the letters", lambda: ferry.einsum("ij,jk->ik->i", a, a, out=out)),
                (ValueError, "is for 2 operands", lambda: ferry.einsum("ij,jk", a, out=out)),
                (ValueError, "do not fit", lambda: ferry.einsum("ijk,jk", a, a, out=out)),
                (ValueError, "'j' .* different lengths", lambda: ferry.einsum("ij,j", a, long)),
                (ValueError, "more than once", lambda: ferry.einsum("ij,jk->ii", a, a, out=out)),
                (ValueError, "no operand has", lambda: ferry.einsum("ij,jk->iz", a, a, out=out)),
                (ValueError, "needs a '...'", lambda: ferry.einsum("...j,jk->k", a, a)),
                (ValueError, "at most 7", lambda: ferry.einsum("abcdef,gh", np.ones([1] * 6), a)),
                (ValueError, "use larger tiles", lambda: ferry.einsum("ij,kl", fine, fine)),
                (ValueError, "that fit", lambda: a @ long),
                (ValueError, "`out` has", lambda: ferry.einsum("ij,jk->i", a, a, out=out)),
                (ValueError, "cannot have tiles", lambda: ferry.einsum("ij,jk", a, a, tile=(2,))),
                (TypeError, "begins with subscripts", lambda: ferry.einsum(a, a)),
                (TypeError, "a pair at a time", lambda: ferry.einsum("ij,jk,kl", a, a, a, out=out)),
                (TypeError, "does not fit into", lambda: ferry.einsum("ij,jk", a, a, out=whole)),
                (TypeError, "cannot be scaled", lambda: ferry.einsum("ij,jk", whole, whole, out=whole, scale=0.5)),
                (TypeError, "must be a number", lambda: ferry.einsum("ij,jk", a, a, out=out, scale=x)),
                (TypeError, "mask would be ignored", lambda: ferry.einsum("ij,jk", a, a, out=out, scale=np.ma.masked)),
                (TypeError, "must be a global array", lambda: ferry.einsum("ij,jk", a, a, out=x)),
                (TypeError, "to add to", lambda: ferry.einsum("ij,jk", a, a, add=True)),
                (TypeError, "no tile with `out`", lambda: ferry.einsum("ij,jk", a, a, out=out, tile=(2, 2))),
                (TypeError, "not optimize", lambda: ferry.einsum("ij,jk", a, a, optimize=True)),
                (TypeError, "only numbers", lambda: ferry.einsum("ij,jk", a, text)),
                (ValueError, "over the axes", lambda: ferry.sum_over(a, 2)),
                (ValueError, "over the axes", lambda: ferry.sum_over(a, (0, -2))),
                (TypeError, "takes a global array", lambda: ferry.sum_over(x, 0)),
                (TypeError, "multiple values", lambda: ferry.einsum("ij", a, subscripts="ij", out=out)),
                (TypeError, "missing 1", lambda: ferry.sum_over(a)),
                (TypeError, "unexpected keyword", lambda: ferry.elementwise(np.exp, a, out=out)),
                (TypeError, "takes a function", lambda: ferry.elementwise(a, np.exp)),
                (TypeError, "for each element", lambda: ferry.elementwise(np.sum, a)),
                (TypeError, "for each element", lambda: ferry.elementwise(np.modf, a)),
                (TypeError, "takes 1 operand", lambda: ferry.elementwise(np.exp, a, out)),
                (ValueError, "broadcast", lambda: ferry.elementwise(np.add, a, long)),
                (ValueError, "do not add up", lambda: ferry.zeros(5, tile=[[2, 2]])),
                (ValueError, "needs `tile`", lambda: ferry.zeros(5, present=[True])),
                (ValueError, "a grid of", lambda: ferry.zeros(5, tile=[2], present=[True, False])),
                (ValueError, "has at most", lambda: ferry.zeros((2**25, 2), tile=[1, [1, 1]])),
                (TypeError, "truth values", lambda: ferry.zeros(4, tile=[2], present=[0, 2]))):
            self.assertRaisesRegex(kind, words, call)
            if ferry.rank() == 1:
                self.assertRaisesRegex(kind, words, call)
            else:
                self.assertRaisesRegex(ValueError, "different calls", ferry.einsum, "ij,jk", a, a, out=out)
        self.assertRaises(ferry.StateError, ferry.einsum, "ij,jk", a, a, out=sealed)
        for array in out, whole, sealed.T:
            assert_array_equal(array, x)

    def test_so_it_is_with_the_methods_of_an_array(self):
        a, odd = ferry.array(np.eye(4)), ferry.rank() == 1
        for call in (lambda: ferry.array([[1], [1] * (1 + odd)]), lambda: operator.iadd(a, np.ones(4 + odd)),
                     lambda: a.assign(np.ones(4 + odd)), lambda: a.fill("x" if odd else 1),
                     lambda: a.transpose(1, int(odd)), lambda: a.vdot(np.eye(4 + odd))):
            self.assertRaises(ValueError, call)
            self.assertEqual(a.sum(), 4)

    def test_a_masked_array_does_not_fetch_a_global_one(self):
        a = ferry.zeros(4)
        for operation in operator.add, operator.sub, operator.mul, operator.truediv, operator.pow:
            self.assertRaises(TypeError, operation, np.ma.ones(4), a)

    def test_ranks_that_differ(self):
        a, b = ferry.array(np.eye(4)), ferry.zeros((4, 4))
        odd = ferry.rank() == 1
        for call in (lambda: ferry.einsum("ij,kj" if odd else "ij,jk", a, a, out=b),
                     lambda: ferry.einsum("ij,jk", a, b if odd else a, out=b),
                     lambda: ferry.einsum("ij,jk", a, np.eye(4) + odd, out=b),
                     lambda: ferry.einsum("ij,jk", a, a, out=None if odd else b),
                     lambda: ferry.einsum("ij,jk", a, a, out=b, scale=1 + odd),
                     lambda: ferry.einsum("ij,jk", a, a, out=b, add=odd), lambda: ferry.sum_over(a, int(odd)),
                     lambda: ferry.elementwise(np.sin if odd else np.cos, a),
                     lambda: ferry.zeros(2000, tile=[1], present=np.arange(2000) != 1000 + odd)):
            self.assertRaisesRegex(ValueError, "different calls", call)
        self.assertEqual(b.norm(), 0)

    def test_a_freed_operand_changes_nothing(self):
        out, freed = ferry.array(np.ones((4, 4))), ferry.zeros((4, 4), tile=(2, 2), present=np.eye(2))
        freed.free()
        self.assertRaisesRegex(ferry.ArgumentError, "freed", ferry.einsum, "ij,jk", freed, freed, out=out)
        assert_array_equal(out, np.ones((4, 4)))

    def test_a_free_that_is_refused_changes_nothing(self):
        a = ferry.array(np.eye(4))
        with a.local_tiles(write=True):
            self.assertRaises(ferry.StateError, a.free)
        b = a @ a
        self.assertRaises(ferry.ArgumentError, b.free if ferry.rank() == 1 else ferry.barrier)
        assert_array_equal(b @ b, np.eye(4))

    def test_a_free_that_is_interrupted_is_not_made_again(self):
        def free(handle, call=ferry._c.lib.ferry_free):
            call(handle)
            raise KeyboardInterrupt

        a = ferry.zeros(4)
        with mock.patch.object(ferry._c.lib, "ferry_free", free):
            self.assertRaises(KeyboardInterrupt, a.free)
        del a
        self.assertEqual(ferry.zeros(4).sum(), 0)

    def test_no_interruption_of_a_task_leaves_an_access_open(self):
        def interrupt(frame, event, _):
            if next(calls) == 0:
                raise KeyboardInterrupt

        def product(*arguments, call=ferry.contraction_tasks.Multiplier.product):
            nonlocal calls
            for passed in itertools.count():
                calls = itertools.count(-passed)
                with contextlib.suppress(KeyboardInterrupt):
                    sys.settrace(interrupt)
                    result = call(*arguments)
                    sys.settrace(None)
                    if next(calls) <= 0:
                        return result

        a, calls = ferry.array(np.eye(4), tile=(4, 4)), None
        self.enterContext(mock.patch("sys.unraisablehook"))
        with mock.patch.object(ferry.contraction_tasks.Multiplier, "product", product):
            self.assertEqual(ferry.einsum("ij,ij", a, a), 4)
        a.free()

    def test_a_new_result_is_refused_if_one_rank_lacks_memory(self):
        def put(*arguments, call=ferry._c.lib.ferry_put_strided):
            return ferry.errors.NO_MEMORY if next(puts) == 0 else call(*arguments)

        a, puts = ferry.array(np.eye(8)), itertools.count()
        with mock.patch.object(ferry._c.lib, "ferry_put_strided", put):
            self.assertRaises(ferry.NoMemory, operator.matmul, a, a)
        assert_array_equal(a @ a, np.eye(8))

    def test_a_task_waits_for_memory(self):
        def put(*arguments, call=ferry._c.lib.ferry_put_strided):
            return ferry.errors.NO_MEMORY if next(puts) in (1, 3) else call(*arguments)

        x, puts = whole_numbers(8, 8), itertools.count()
        a, out = ferry.array(x), ferry.array(x)
        with mock.patch.object(ferry._c.lib, "ferry_put_strided", put):
            ferry.einsum("ij,jk", a, a, out=out, scale=3)
        assert_array_equal(out, 3 * x @ x)


if __name__ == "__main__":
    unittest.main(failfast=True)
