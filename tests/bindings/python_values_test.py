"""Whatever Python or NumPy does with a remote view gives the true answer, or raises. Runs on two nodes of two ranks."""
import collections
import contextlib
import copy
import functools
import inspect
import itertools
import operator
import pickle
import unittest
import warnings
from unittest import mock

import ferry
import numpy as np
import scipy.linalg
import scipy.sparse
from ferry import saves
from numpy.testing import assert_array_equal

COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]
ARITHMETIC = [operator.add, operator.sub, operator.mul, operator.pow, np.maximum]


def compiled(array, index, operation, lefts, rights):
    """array[index] = operation(left, right). map() makes the calls that Cython would, with no Python frame between them."""
    list(map(operator.setitem, [array], [index], map(operation, lefts, rights)))


class Values(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session())
        cls.model = np.arange(6).reshape(2, 3)
        cls.segment = ferry.alloc((2, 3), np.int64)
        cls.segment[ferry.rank()].put(cls.model)
        ferry.barrier()
        cls.remote = cls.segment[(ferry.rank() + 1) % ferry.size()]

    def tearDown(self):
        assert_array_equal(self.remote.get(), self.model)

    def test_operators_agree_with_numpy(self):
        for index in (0, 0), (0, 1), 1, ...:
            remote, model = self.remote[index], self.model[index]
            for function in COMPARISONS + ARITHMETIC:
                for other in 1, 1.0, np.float64(1), np.arange(3):
                    assert_array_equal(function(remote, other), function(model, other), strict=True)
                    assert_array_equal(function(other, remote), function(other, model), strict=True)
                assert_array_equal(function(remote, self.segment[0][index]), function(model, model), strict=True)

    def test_an_element_converts(self):
        for function in bool, int, float, complex, operator.index, abs, "{:3d}".format, lambda x: x in [0, 7]:
            for index in (0, 0), (1, 2):
                self.assertEqual(function(self.remote[index]), function(self.model[index]))

    def test_a_flag_is_a_mask_and_no_position(self):
        with ferry.alloc(2, bool) as flags, ferry.zeros(2) as a:
            own = flags[ferry.rank()]
            own.put([False, True])
            for flag in own[0], own[1]:
                assert_array_equal(self.model[flag], self.model[flag.get()], strict=True)
                self.assertRaises(TypeError, lambda: self.remote[flag])
                self.assertRaises(TypeError, lambda: a[flag])

    def test_a_long_double_is_not_rounded_on_the_way(self):
        for third in np.longdouble(1) / 3, np.clongdouble(1j) / 3:
            with ferry.alloc((), third.dtype) as segment:
                element, local = segment[ferry.rank()], np.zeros(1, third.dtype)
                element.put(third)
                with contextlib.suppress(TypeError, ValueError):
                    local[0] = element
                    self.assertEqual(local[0], third)

    def test_a_large_integer_is_not_rounded_on_the_way(self):
        with ferry.alloc((), np.int64) as segment:
            element = segment[ferry.rank()]
            element.put(2**62 + 1)
            for local in np.zeros(1, np.longdouble), np.zeros(1, np.clongdouble):
                with contextlib.suppress(TypeError, ValueError):
                    local[0] = element
                    self.assertEqual(int(local[0].real), 2**62 + 1)
            element.put(2**62)
            self.assertEqual(float(element), 2**62)

    def test_integers_are_not_taken_for_bytes(self):
        self.assertRaises(ValueError, bytearray, self.remote[1])
        for function in np.arange(9).__getitem__, np.zeros, lambda x: np.repeat([1, 2, 3], x):
            assert_array_equal(function(self.remote[1]), function(self.model[1]))

    def test_sequences_agree_with_numpy(self):
        for function in (len, sum, np.sum, np.array, np.any, lambda x: 4 in x, lambda x: 9 in x, lambda x: max(x[1]),
                         lambda x: any(x[0, :1]), lambda x: list(reversed(x[1])), lambda x: x @ np.ones(3),
                         lambda x: np.array([x[0, 1], x[1, 1]]), lambda x: np.add.reduce(x, axis=1),
                         lambda x: list(bytes(x[1]))):
            assert_array_equal(function(self.remote), function(self.model))

    def test_what_has_no_true_answer_raises(self):
        remote, element = self.remote, self.remote[0, 1]
        for mistake in (lambda: bool(remote), lambda: float(remote), lambda: hash(element), lambda: sum(element),
                        lambda: len(element), lambda: copy.deepcopy(remote), lambda: remote[True]):
            self.assertRaises((TypeError, ValueError), mistake)

    def test_a_matrix_or_a_mask_is_not_taken_for_a_plain_array(self):
        with ferry.array(np.ones((2, 2))) as a:
            for special in np.ones((2, 2)).view(np.matrix), np.ma.array(np.ones((2, 2)), mask=np.eye(2)):
                for combine in operator.mul, operator.matmul:
                    self.assertRaises(TypeError, combine, a, special)
                    self.assertRaises(TypeError, combine, special, a)

    def test_a_view_times_a_matrix_is_their_product(self):
        matrix = np.arange(4).reshape(2, 2).view(np.matrix)
        assert_array_equal(self.remote[:, :2] * matrix, self.model[:, :2] * matrix, strict=True)
        assert_array_equal(matrix * self.remote[:, :2], matrix * self.model[:, :2], strict=True)

    def test_masked_elements_go_into_no_sum(self):
        masked = np.ma.array([5, 6, 7], mask=[0, 1, 0])
        with ferry.zeros(3, int) as a:
            for add in (ferry.allreduce, self.remote[0].accumulate, lambda x: a.accumulate(..., x),
                        lambda x: self.remote[0].accumulate_at([0, 1, 2], x)):
                self.assertRaises(TypeError, add, masked)
                self.assertRaises(TypeError, add, [5, np.ma.array(6, mask=False), 7])
        for add in ferry.allreduce, self.remote.accumulate:
            self.assertRaises(TypeError, add, [masked, masked])
        self.assertRaises(TypeError, ferry.allreduce, [(masked,)])
        self.assertRaises(TypeError, self.remote.accumulate, 1, scale=np.ma.array(2, mask=True))

    def test_no_store_goes_astray(self):
        remote, row = self.remote, self.remote[0]
        for mistake in (lambda: operator.iadd(row, 1), lambda: np.add(1, 1, out=row), lambda: np.multiply.at(row, 0, 2),
                        lambda: np.asarray(remote).fill(7), lambda: np.copyto(remote, 7)):
            self.assertRaises((TypeError, ValueError), mistake)
        with self.assertRaises(TypeError):
            row[0], row[1] = row[1], row[0]

    def test_a_ufunc_cannot_store_into_what_was_only_read(self):
        with ferry.array(self.model) as a:
            with self.remote.access() as accessed, a.local_tiles() as tiles:
                for read in (a[0], a[...][1], a[...].T, np.asanyarray(a), np.asanyarray(self.remote), accessed,
                             *(tile for _, tile in tiles)):
                    self.assertRaises(ValueError, np.add.at, read, 0, 1)
                    self.assertRaises(ValueError, np.add, read, 1, out=read)
            own = a[0].copy()
            np.add.at(own, a[0], a[1])
            self.assertIs(operator.iadd(own, 1), own)
            assert_array_equal(own, [4, 6, 8])

    def test_what_was_read_is_otherwise_a_plain_array(self):
        model = np.arange(1.0, 5).reshape(2, 2)
        with ferry.array(model) as a:
            for function in (repr, np.sum, np.sin, np.linalg.norm, lambda x: x @ x, lambda x: 2 - x, lambda x: x == x,
                             lambda x: x * model.view(np.matrix), lambda x: x / np.ma.array(model, mask=np.eye(2)),
                             lambda x: np.sum(model, where=x > 2), lambda x: pickle.loads(pickle.dumps(x))):
                self.assertIs(type(function(a[...])), type(function(model)))
                assert_array_equal(function(a[...]), function(model))
            assert_array_equal(saves._decode(saves._encode(a[0], []), []), model[0])
            with a[...] + a as doubled:
                assert_array_equal(doubled[...], 2 * model)

    def test_integers_do_not_wrap(self):
        self.assertRaises(OverflowError, lambda: self.segment[2**32])
        self.assertRaises(OverflowError, self.remote[0, 0].fetch_add, 2**64 + 1)
        with ferry.alloc(1, np.int32) as narrow:
            self.assertRaises(OverflowError, narrow[0].put, 2**32 + 1)
            self.assertRaises(OverflowError, narrow[0].swap, 2**32 + 1)

    def test_unsigned_memory_takes_the_integers_that_fit(self):
        for dtype in np.uint8, np.uint32, np.uint64:
            with ferry.alloc(2, dtype) as segment:
                own = segment[ferry.rank()]
                for store, value, expected in ((own.fill, 7, [7, 7]), (own.put, [1, 255], [1, 255]),
                                               (own[0].put, np.int8(3), [3, 255]),
                                               (functools.partial(own.put_at, [1]), 0, [3, 0])):
                    store(value)
                    self.assertRaises(OverflowError, store, -1)
                    self.assertRaises(TypeError, store, 1.5)
                    assert_array_equal(own, expected)
                if dtype is not np.uint64:
                    self.assertRaises(OverflowError, own.put, np.iinfo(dtype).max + 1)

    def test_ranks_agree_on_a_number_by_its_value(self):
        with ferry.array([1.0, 2.0]) as a:
            self.assertRaises(ValueError, operator.mul, a, np.float32(0.1) if ferry.rank() else 0.1)
            with np.printoptions(legacy="1.13"):
                self.assertRaises(ValueError, operator.mul, a, np.longdouble(1) + ferry.rank() * 2.0**-60)
            with a * (np.float64(0.1) if ferry.rank() else 0.1) as product:
                assert_array_equal(product, [0.1, 0.2])

    def test_every_operator_lets_the_other_operand_go_first(self):
        class Deferring:
            __array_priority__ = 20
            __eq__ = __lt__ = __rand__ = __rmod__ = __rlshift__ = lambda self, other: "mine"

        for function in operator.eq, operator.gt, operator.and_, operator.mod, operator.lshift:
            self.assertEqual(function(self.model, Deferring()), "mine")
            self.assertEqual(function(self.remote, Deferring()), "mine")

    def test_no_rank_has_its_nan_overlooked(self):
        values = np.where(np.arange(4) == ferry.rank(), np.nan, 1)
        for reduction in "min", "max":
            self.assertTrue(np.isnan(ferry.allreduce(values, reduction)).all())

    def test_a_mask_is_not_taken_for_indices(self):
        mask = self.model % 2 == 1
        assert_array_equal(self.remote.get_at(mask), self.model[mask])
        assert_array_equal(self.remote[1].get_at([False, False, True]), [5])
        self.assertRaises(IndexError, self.remote[1].put_at, [True, False], 7)
        self.assertRaises(IndexError, self.remote.accumulate_at, ([0, 1], [True, True]), 7)

    def test_rows_that_do_not_fit_another_ranks_part(self):
        self.assertRaises(ferry.ArgumentError, ferry.alloc, (1, 5 + ferry.rank()))

    def test_nothing_is_pickled_without_its_data(self):
        with ferry.zeros(3) as a:
            for handle in a, self.segment, self.remote, self.remote.get(wait=False):
                for protocol in 0, pickle.HIGHEST_PROTOCOL:
                    self.assertRaises(TypeError, pickle.dumps, {"state": handle}, protocol)

    def test_numpy_does_not_call_a_handle_unequal(self):
        with ferry.array(self.model) as a:
            for handle in self.segment, self.remote.get(wait=False), a.get(wait=False):
                for compare in np.array_equal, np.array_equiv:
                    self.assertRaises(TypeError, compare, handle, self.model)
                    self.assertRaises(TypeError, compare, self.model, handle)

    def test_numpy_does_not_call_a_listed_handle_unequal(self):
        with ferry.array(self.model) as a, ferry.array(7) as single:
            for handle in self.segment, self.remote.get(wait=False), a.get(wait=False):
                for compare in np.array_equal, np.array_equiv:
                    self.assertRaises(TypeError, compare, [handle], [self.model])
                with warnings.catch_warnings():
                    warnings.simplefilter("ignore")
                    self.assertRaises(TypeError, lambda: self.model == handle)
                    self.assertRaises((TypeError, DeprecationWarning), lambda: self.model[None] == [handle])
                    self.assertRaises((ValueError, TypeError, DeprecationWarning), lambda: np.array([7]) != [single])
                    self.assertRaises((TypeError, DeprecationWarning), operator.ne, self.model[None], [handle])
            self.assertRaises(TypeError, np.array_equal, [single], [7])
            with ferry.zeros(1) as one_tile:
                self.assertRaises((TypeError, ferry.Error), one_tile.fill_tiles, lambda _: np.array_equal([single], [7]))
            self.assertTrue(np.array_equal([a, self.remote], [self.model] * 2))
            self.assertTrue(np.array_equal(self.remote[0, 1], 1))

    def test_numpy_does_not_call_what_it_cannot_read_unequal(self):
        with ferry.alloc(3) as segment, ferry.zeros(3) as a:
            view, zeros = segment[0], np.zeros(3)
        for compare in np.array_equal, np.array_equiv:
            for operands in (view, zeros), (zeros, view), ([view], [zeros]), ([a], [zeros]):
                self.assertRaises(ferry.ArgumentError, compare, *operands)
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            self.assertRaises(ferry.ArgumentError, lambda: zeros == view)
            self.assertRaises((ferry.ArgumentError, DeprecationWarning), lambda: zeros == [view])

    def test_single_elements_in_a_list_are_read_once_and_compared(self):
        with ferry.alloc(2, np.int64) as segment:
            segment[ferry.rank()].put([7, 2**53 + 1])
            seven, large = segment[ferry.rank()][0], segment[ferry.rank()][1]
            for compare, other in itertools.product((np.array_equal, np.array_equiv), (1, 1.5, 1j)):
                with mock.patch.object(ferry.RemoteArray, "get", side_effect=[np.int64(7), ferry.Unreachable()]):
                    self.assertTrue(compare([[seven, other]], [[7, other]]))
                self.assertFalse(compare([8, other], (seven, other)))
            self.assertRaises(TypeError, np.array_equal, [large, 0.5], [2**53 + 1, 0.5])
            self.assertRaises(TypeError, np.array_equal, [seven, "a"], [7, "a"])
            seven.put(8)
            self.assertEqual(int(seven), 8)
            self.assertTrue(np.array_equal([seven], [8]))

    def test_an_error_from_a_comparison_reaches_every_rank(self):
        with ferry.alloc(3) as segment:
            view = segment[0]
        with ferry.zeros(1) as one_tile:
            self.assertRaises(ferry.ArgumentError, one_tile.fill_tiles, lambda _: np.array_equal(view, 0))
            with mock.patch.object(ferry.RemoteArray, "get", side_effect=MemoryError):
                self.assertRaises((MemoryError, ferry.Error), one_tile.fill_tiles, lambda _: np.array_equal(view, 0))
            self.assertTrue(ferry.agree(True))
        with self.assertRaises(ferry.ArgumentError) as caught:
            np.array_equal(view, 0)
        self.assertIs(type(pickle.loads(pickle.dumps(caught.exception))), ferry.ArgumentError)

    def test_shape_and_type_cannot_be_set(self):
        with ferry.zeros(6) as a:
            for handle in a, self.segment, self.remote[...]:
                for name, value in ("shape", (3, 2)), ("dtype", np.dtype("f4")), ("strides", (8, 8)), ("flat", 1), ("real", 1):
                    self.assertRaises(AttributeError, setattr, handle, name, value)

    def test_compiled_code_cannot_update_an_element_in_place(self):
        updates = ("f8", operator.iadd, 1), ("i4", operator.ior, 1), ("c16", operator.isub, 1), ("?", operator.ixor, True)
        for dtype, operation, operand in updates:
            with ferry.zeros((4, 2), dtype) as a:
                first, second = (ferry.rank(), 0), (ferry.rank(), 1)
                for operands in [operand], map(operator.getitem, [a], [second]):
                    self.assertRaisesRegex(TypeError, "accumulate", compiled, a, (ferry.rank(), -2), operation,
                                           map(operator.getitem, [a], [first]), operands)
                compiled(a, second, operation, map(a.get, [second]), [operand])
                compiled(a, first, operation, map(operator.getitem, [a], [second]), [operand])
                once = operation(a.dtype.type(0), operand)
                assert_array_equal(a[ferry.rank()], [operation(once, operand), once])

    def test_compiled_code_cannot_do_so_as_an_operator_or_a_subscript(self):
        def counter():
            """Each of its methods does a[me] += 1, whatever its arguments, and has no Python frame."""
            update = map(operator.setitem, [a], [me], map(operator.iadd, map(operator.getitem, [a], [me]), [True]))
            method = staticmethod(functools.partial(collections.deque, update))
            assign = staticmethod(functools.partial(itertools.product, update))
            return type("Counter", (), {"__iadd__": method, "__getitem__": method, "__setitem__": assign})()

        me = ferry.rank()
        for dtype in "f8", "?":
            with ferry.zeros(4, dtype) as a:
                with self.assertRaisesRegex(TypeError, "accumulate"):
                    left = counter()
                    left += 1
                with self.assertRaisesRegex(TypeError, "accumulate"):
                    counter()[1]
                with self.assertRaisesRegex(TypeError, "accumulate"):
                    counter()[()] = ()
                value = a[me]
                self.assertIs(type(value), a.dtype.type)
                value += True
                a[me] = value
                self.assertEqual(a[me], 1)

    def test_an_element_that_was_read_can_be_assigned(self):
        def call(function, *arguments):
            return function(*arguments)

        with ferry.zeros(4) as a:
            me = ferry.rank()
            compiled(a, me, operator.add, map(operator.getitem, [a], [me]), [2])
            value = call(operator.getitem, a, me)
            call(operator.setitem, a, me, value + 1)
            a[me] = a[me] + 1
            self.assertEqual(a[me], 4)
            self.assertIsInstance(value, np.float64)
            self.assertEqual(pickle.loads(pickle.dumps(value)), 2)

    def test_a_sparse_matrix_compares_truly_or_raises(self):
        with ferry.array(self.model) as a:
            for kind in scipy.sparse.csr_matrix, scipy.sparse.coo_matrix, scipy.sparse.dok_matrix, scipy.sparse.csc_array:
                for compare in operator.eq, operator.ne:
                    sparse = kind(self.model % 5)
                    assert_array_equal(compare(sparse, self.remote), compare(self.model % 5, self.model), strict=True)
                    assert_array_equal(compare(self.remote, sparse), compare(self.model, self.model % 5), strict=True)
                    if kind is scipy.sparse.csc_array:  # The others would compare as an np.matrix.
                        assert_array_equal(compare(sparse, a).get(), compare(self.model % 5, self.model), strict=True)
                    else:
                        self.assertRaises(TypeError, compare, sparse, a)
            self.assertNotIsInstance(a, np.ndarray)

    def test_a_store_that_ignores_the_read_only_flag_is_reported(self):
        with ferry.array(self.model) as a:
            for target in a, self.remote:
                with self.assertRaises(ValueError):
                    inspect.unwrap(np.ufunc.at)(np.add, np.asarray(target), (0, 0), 1)  # As if taken before the import.
                    target.get()
                assert_array_equal(target, self.model)

    def test_a_ufunc_cannot_store_into_a_plain_view_of_what_was_read(self):
        with ferry.array(self.model) as a:
            with self.remote.access(write=True) as ended:
                pass
            for read in a, a[...], a[...].T[1:], self.remote, ended:
                kept = np.asarray(read)
                self.assertRaises(ValueError, np.add.at, kept, (0, 0), 1)
                self.assertRaises(ValueError, np.negative.at, kept[1:], 0)
                for view in np.asarray(memoryview(kept)), np.lib.stride_tricks.as_strided(kept):
                    self.assertRaises(ValueError, np.add.at, view, (0, 0), 1)
            own = a.get()
            np.add.at(own, (0, 0), 1)
            self.assertEqual(own[0, 0], 1)

    def test_to_other_code_ufunc_at_is_numpys_own(self):
        for method in np.add.at, np.ufunc.at:
            self.assertNotIn(b"ferry", pickle.dumps(method))
            self.assertEqual(pickle.loads(pickle.dumps(method)), method)
        self.assertTrue(inspect.isbuiltin(np.add.at))  # Picklers of code send what is not by value.
        self.assertIs(np.add.at.__self__, np.add)
        with self.assertWarns(Warning) as caught:
            np.add.at(np.ones(1), [0], np.array([1j]))
        self.assertEqual(caught.filename, __file__)

    def test_scipy_may_use_its_copy_for_scratch(self):
        with ferry.array([2.0, 4.0]) as a:
            assert_array_equal(scipy.linalg.solve(2 * np.eye(2), a, overwrite_b=True), [1, 2])
            assert_array_equal(a[...], [2, 4])

    def test_a_watched_copy_cannot_be_made_writeable(self):
        if ferry.lost_stores.FLAG_IS_IGNORED:
            self.assertRaises(ValueError, np.asarray(self.remote).setflags, write=True)

    def test_handles_are_not_values(self):
        request = self.remote[0, 0].get(wait=False)
        for handle in request, self.segment:
            for mistake in bool, np.asarray, copy.copy, lambda x: x == 0, lambda x: 0 != x, lambda x: 0 in x:
                self.assertRaises(TypeError, mistake, handle)
            self.assertIn(handle, [None, handle])
            self.assertIn(handle, {handle})
        self.assertEqual(request.wait(), 0)


if __name__ == "__main__":
    unittest.main(failfast=True)
