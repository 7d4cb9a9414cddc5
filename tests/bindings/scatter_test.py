"""Arrays of indices, ufunc.at and extremes, against NumPy. Every rank runs the same tests in the same order."""
import tracemalloc
import unittest

import ferry
import numpy as np
from numpy.testing import assert_array_equal

MODEL = np.arange(60).reshape(3, 4, 5)
INDICES = [np.s_[[0, 2, 0], [1, -1, 1], [4, 0, 4]], np.s_[[[0], [1]], 2, [1, 1, 3]], np.s_[[2, 2]], np.s_[[]],
           np.s_[..., [1, 0, 1]], np.s_[[0, 1], ::-2, [3, 3]], np.s_[1, :, np.array([4, 2], np.uint64)],
           np.s_[None, 1:, (3, 0), None], np.s_[range(2), ..., [0], [1]],
           MODEL % 7 == 0, np.s_[:, MODEL[0] > 16], np.s_[[True, False, True], 1]]
UFUNCS = np.add, np.minimum, np.maximum


def values_for(index):
    return np.random.default_rng(1).integers(-9, 70, MODEL[index].shape)


class Segments(unittest.TestCase):
    def test_all_ranks_scatter_and_gather(self):
        me, n = ferry.rank(), ferry.size()
        everyone = np.arange(n)
        with ferry.alloc((2, n), np.int32) as s:
            s.scatter_accumulate(everyone[:, None], [0, 0], [1, 2], scale=10)
            s.scatter_accumulate(everyone, 1, -me, reduction="min")
            s.scatter(everyone[:, None], [n + me, n + me], [99, me])
            ferry.barrier()
            assert_array_equal(s.gather(everyone[:, None], [0, 1]), [[30 * n, 1 - n]] * n)
            assert_array_equal(s[me][1], everyone)
            self.assertEqual(s.gather(0, 0), 30 * n)
            self.assertEqual(s.gather([], []).shape, (0,))

    def test_misuse_changes_nothing(self):
        with ferry.alloc(2, np.int64) as s:
            for error, ranks, positions, values in [
                    (ferry.ArgumentError, [0, 99], 0, 1), (ferry.BoundsError, 0, [0, 2], 1),
                    (IndexError, 0, [0, -1], 1), (IndexError, [0, -1], 0, 1),
                    (IndexError, [2 ** 32], 0, 1), (IndexError, 0, [2 ** 61], 1), (IndexError, 0, [0.0], 1),
                    (IndexError, 0, [True], 1), (ValueError, 0, [0, 1], [1, 2, 3]), (TypeError, 0, 0, 0.5)]:
                self.assertRaises(error, s.scatter, ranks, positions, values)
                self.assertRaises(error, s.scatter_accumulate, ranks, positions, values)
            self.assertRaisesRegex(ValueError, "scale", s[0].accumulate, 1, scale=2, reduction="max")
            self.assertRaisesRegex(ValueError, "sum, min, max", s[0].accumulate, 1, reduction="maximum")
            ferry.barrier()
            assert_array_equal(s[0], [0, 0])

    def test_ufunc_at_on_a_remote_array(self):
        with ferry.alloc(MODEL.shape, np.int64) as s:
            remote = s[(ferry.rank() + 2) % ferry.size()]
            for ufunc in UFUNCS:
                for index in *INDICES, 1, np.s_[::-1, 2]:
                    remote.put(model := MODEL.copy())
                    for array in remote, model:
                        ufunc.at(array, index, values_for(index))
                    assert_array_equal(remote, model)


class GlobalArrays(unittest.TestCase):
    def test_like_numpy_in_any_tiles(self):
        for tile in None, (1, 2, 5), (2, 3, 2), ([1, 0, 2], 3, [4, 1]):
            with ferry.array(MODEL, tile=tile) as a:
                for index in INDICES if ferry.rank() == 1 else ():
                    a[...] = model = MODEL.copy()
                    assert_array_equal(a[index], model[index], strict=True)
                    for array in a, model:
                        array[index] = values_for(index)
                        for number, ufunc in enumerate(UFUNCS):
                            ufunc.at(array, index, np.roll(values_for(index), number))
                        np.maximum.at(array, np.s_[1, ::2], 31)
                    assert_array_equal(a[...], model)

    def test_rows_travel_whole_in_any_tiles(self):
        model = np.arange(1, 1 + 6 * 5 * 3001, dtype=np.int32).reshape(6, 5, 3001)
        chequered = np.indices((2, 1, 4)).sum(0) % 2
        for tile, present in (None, None), ((4, 2, 700), None), ((4, [1, 4], [1, 0, 900, 900, 1200]), None), (
                (3, 5, 1000), chequered):
            with ferry.zeros(model.shape, model.dtype, tile=tile, present=present) as a:
                a.fill_tiles(model.__getitem__)
                whole = a[...]
                for index in (np.s_[[5, 0, 5]], np.s_[[[1], [-1]], [0, 4, 2], 650:-3], np.s_[..., [3, 3], 1:901],
                              np.s_[[0, 1], ..., 7:], np.s_[[2, 4], None, ...], np.s_[[1], :, 9:2], np.s_[[], 1],
                              np.s_[[1, 2], :, 5:6], np.s_[[1, 2], ::-2], np.s_[[0], ..., None], model[..., 0] % 2 > 0):
                    assert_array_equal(a[index], whole[index], strict=True)
                    ferry.barrier()
                    for ufunc in None, *UFUNCS:
                        values = np.random.default_rng(1).integers(-9, 10**5, whole[index].shape, np.int32)
                        values *= whole[index] != 0  # Absent tiles take only zeros.
                        values += (values == 0) & (whole[index] != 0)
                        for array in [whole := np.array(whole), a][:1 + (ferry.rank() == 1)]:
                            ufunc.at(array, index, values) if ufunc else array.__setitem__(index, values)
                        ferry.barrier()
                        assert_array_equal(a[...], whole)
                        ferry.barrier()

    def test_rows_need_no_address_for_each_element(self):
        with ferry.zeros((64, 4096), tile=(16, 1024)) as a:
            tracemalloc.start()
            rows = a[np.arange(64)[::-1]]
            most = tracemalloc.get_traced_memory()[1]
            tracemalloc.stop()
            self.assertLess(most, 2 * rows.nbytes)
            for write in a.accumulate, a.__setitem__:
                tracemalloc.start()
                write(np.arange(64)[::-1], rows)
                most = tracemalloc.get_traced_memory()[1]
                tracemalloc.stop()
                self.assertLess(most, rows.nbytes / 2)

    def test_an_absent_tile_gives_and_takes_only_zeros(self):
        with ferry.zeros((4, 4), tile=(2, 2), present=np.eye(2)) as a:
            np.add.at(a, ([0, 0, 3], [0, 3, 3]), [1, 0, 2])
            self.assertRaisesRegex(ferry.ArgumentError, r"\[3, 1\] is absent", np.add.at, a, ([0, 3], [0, 1]), 1)
            self.assertRaisesRegex(ferry.ArgumentError, r"\[1, 3\] is absent", np.add.at, a, [1], [5, 5, 0, 5])
            ferry.barrier()
            assert_array_equal(a[[0, 0, 3], [0, 3, 3]], np.multiply([1, 0, 2], ferry.size()))

    def test_misuse_changes_nothing(self):
        def add_in_place():
            a[[0, 1]] += 1

        with ferry.zeros((4, 4)) as a:
            for index in [0, -5], ([0, 1], [0, 1, 2]), ([0], 0, 0), ([0], ..., ...), np.ma.masked_equal([0, 1], 1):
                self.assertRaises(IndexError, np.add.at, a, index, 1)
            for index in ([1], True), (False, [1]):  # As beside slices, a lone truth value is no index.
                self.assertRaises(IndexError, a.__setitem__, index, 1)
            for misuse in add_in_place, lambda: np.multiply.at(a, [0], 2), lambda: np.add.at(np.ones((4, 4)), ..., a):
                self.assertRaises(TypeError, misuse)
            self.assertRaises(ValueError, np.add.at, a[[0, 1]], 0, 1)
            self.assertEqual(a.norm(), 0)

    def test_a_pool_adds_to_its_output_and_keeps_a_maximum_beside_it(self):
        with ferry.zeros(7, np.int64) as counts, ferry.zeros(7, np.int64) as last:
            for task in ferry.tasks(21, [counts]):
                np.add.at(counts, [task % 7, 0], 1)
                np.maximum.at(last, [task % 7], task)
                self.assertRaisesRegex(ferry.StateError, "needs no phase or output", np.maximum.at, counts, [0], 99)
            assert_array_equal(counts[...], [24, 3, 3, 3, 3, 3, 3])
            assert_array_equal(last[...], range(14, 21))


if __name__ == "__main__":
    with ferry.session():
        assert unittest.main(exit=False, failfast=True).result.wasSuccessful()
