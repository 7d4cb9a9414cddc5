"""Irregular and absent tiles. Every rank runs the same tests in the same order, in a folder that they share."""
import contextlib
import importlib.util
import operator
import os
import random
import signal
import time
import tracemalloc
import unittest
from unittest import mock

import ferry
import numpy as np
from einsum_cases import random_array
from global_array_test import random_index
from numpy.testing import assert_array_equal

TILE, PRESENT = ((2, 0, 3), 4), np.array([[1, 0], [1, 1], [0, 1]], bool)
THERE = PRESENT.repeat(TILE[0], 0).repeat([4, 3], 1)
VALUES = np.arange(1.0, 36).reshape(5, 7) * THERE


def sparse():
    return ferry.array(VALUES, tile=TILE, present=PRESENT)


def bytes_of(a):
    return [part.size for part in a._segment]


class Tiles(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(ferry.session())

    def test_random_reads_and_writes(self):
        chance = random.Random(1)
        for turn in range(50):
            shape = tuple(chance.choice([0, 1, 5, 7, 9, 12]) for _ in range(chance.randint(0, 3)))
            a, model = random_array(chance, shape, "f8")
            there = np.zeros(shape)
            for rank in range(ferry.size()):
                for index in ferry.tiles_of(a, rank):
                    there[index] += 1
                    self.assertEqual(ferry.owner_of(a, tuple(side.stop - 1 for side in index)), rank)
            self.assertEqual(sum(bytes_of(a)), 8 * there.sum())
            with a.local_tiles(write=True) as tiles:
                self.assertEqual([index for index, _ in tiles], ferry.tiles_of(a, ferry.rank()))
                for index, tile in tiles:
                    tile += model[index]
            model *= 2
            for _ in range(4):
                index = random_index(chance, shape)
                assert_array_equal(a[index], model[index])
                ferry.barrier()
                a.accumulate(index, there[index])
                model[index] += ferry.size() * there[index]
                ferry.barrier()
            assert_array_equal([a[point] for point in list(np.ndindex(shape))[::7]], model.reshape(-1)[::7])
            if turn % 10 == 0:
                a.save("random")
                assert_array_equal(ferry.open_save("random")[index], model[index])

    def test_single_elements(self):
        for dtype in "f8", "i4", "c16", ">f8", "S3", "i2,f8":
            a, model = ferry.zeros((5, 7), dtype, tile=TILE, present=PRESENT), np.zeros((5, 7), dtype)
            for number, (i, j) in enumerate(np.argwhere(THERE) if ferry.rank() == 1 else ()):
                a[i - 5, j] = model[i, j] = number + 0.5
                if dtype in ("f8", "i4"):
                    a.accumulate((i, j), 1, scale=3)
                    np.minimum.at(a, (i, j - 7), 10)
                    model[i, j] = min(model[i, j] + 3, 10)
                assert_array_equal(a[...], model)
            a[-1, 0] = model[-1, 0]
            self.assertRaisesRegex(ferry.ArgumentError, r"\[4, 0\] is absent", operator.setitem, a, (-1, 0), 1)

    def test_a_tile_takes_only_its_own_room(self):
        self.assertEqual(sum(bytes_of(ferry.zeros((3, 3, 9, 9), tile=(2, 2, 4, 4)))), 8 * 3 * 3 * 9 * 9)

    def test_ranks_hold_about_equally_much(self):
        held = bytes_of(ferry.zeros(1400, "u1", tile=[[1] * 400 + [10] * 100]))
        self.assertLessEqual(max(held) - min(held), 10)

    def test_very_many_regular_tiles_need_no_table(self):
        with ferry.zeros(2**25 + 1, "u1", tile=[2]) as a:
            a[-1] = 7
            assert_array_equal(a[-3:], [0, 0, 7])
            self.assertNotIn("_table", vars(a._tiling))

    def test_a_small_gather_costs_nothing_for_each_tile(self):
        with ferry.zeros(100_000, "u1", tile=[[2] * 50_000]) as a:
            a[[1, 5]]
            tracemalloc.start()
            self.addCleanup(tracemalloc.stop)
            a[[1, 5]]
            self.assertLess(tracemalloc.get_traced_memory()[1], 50_000)

    def test_no_value_is_dropped(self):
        a = sparse()
        for stray in 1e-300, np.nan:
            values = -VALUES
            values[-1, 0] = stray
            dense = ferry.array(values)
            for write in (lambda: operator.setitem(a, ..., values), lambda: a.accumulate(..., values),
                          lambda: operator.setitem(a, (-1, 0), stray), lambda: a.assign(values),
                          lambda: a.assign(dense), lambda: a.fill(stray), lambda: operator.iadd(a, dense),
                          lambda: operator.iadd(a, stray), lambda: ferry.einsum("ij", dense, out=a),
                          lambda: dense.copy(tile=TILE, present=PRESENT),
                          lambda: ferry.array(values, tile=TILE, present=PRESENT),
                          lambda: ferry.from_dataset(values, tile=TILE, present=PRESENT)):
                self.assertRaisesRegex(ferry.ArgumentError, "absent.*nothing but zeros", write)
        ferry.barrier()
        assert_array_equal(a, VALUES)
        self.assertEqual((a[-1, 0], ferry.owner_of(a, (-1, 0))), (0, None))
        a.fill(0)
        self.assertEqual(a.norm(), 0)

    def test_results_lack_the_tiles_that_must_be_zero(self):
        a = sparse()
        for result, expected in ((a + a, 2 * VALUES), (-a, -VALUES), (a * np.full(7, 3), 3 * VALUES), (a / a, THERE),
                                 (a.copy(), VALUES), (a.T.T, VALUES), (ferry.elementwise(np.sign, a), THERE)):
            assert_array_equal(result, expected)
            assert_array_equal(result.present[::2], PRESENT[::2])
        assert_array_equal(a + 1, VALUES + 1)
        assert_array_equal(a.copy(tile=(2, 2)), VALUES)
        self.assertEqual((a.sum(), a.vdot(a + 1)), (VALUES.sum(), np.vdot(VALUES, VALUES + 1)))

    def test_saves(self):
        ferry.save("tiles", a=sparse(), irregular=ferry.array(VALUES, tile=TILE))
        loaded = ferry.load("tiles")
        for name, present in ("a", PRESENT), ("irregular", np.ones((3, 2))):
            self.assertEqual(loaded[name].tile, TILE)
            assert_array_equal(loaded[name].present, present)
            assert_array_equal(loaded[name], VALUES)
            assert_array_equal(ferry.open_save("tiles")[name][::-2, 1:], VALUES[::-2, 1:])

    def test_a_save_of_a_later_layout_is_refused(self):
        with mock.patch.object(ferry.saves, "MARK", b"ferry Python save 9\n"):
            sparse().save("later")
        self.assertRaisesRegex(ferry.DiskError, "later version", ferry.load, "later")

    @unittest.skipUnless(importlib.util.find_spec("zarr"), "needs Zarr")
    def test_zarr(self):
        import zarr
        ferry.to_zarr(sparse(), "tiles.zarr", chunks=(2, 3))
        assert_array_equal(ferry.from_dataset(zarr.open("tiles.zarr", mode="r"), tile=TILE, present=PRESENT), VALUES)

    @unittest.skipUnless(importlib.util.find_spec("h5py"), "needs h5py")
    def test_hdf5(self):
        import h5py
        ferry.to_hdf5(sparse(), "tiles.h5", "a")
        with h5py.File("tiles.h5") as file:
            assert_array_equal(ferry.from_dataset(file["a"], tile=TILE, present=PRESENT), VALUES)


class Newcomer(unittest.TestCase):
    """With --survive."""

    def test_finds_the_tiles_and_helps_to_compute(self):
        with ferry.session(carry_on=True):
            ferry.declare_inputs()
            state = ferry.catch_up() or {"a": sparse(), "step": 0}
            a = state["a"]
            if not ferry.is_newcomer():
                a + a  # The others could reuse this one's memory, of which the newcomer knows nothing.
            while state["step"] == 0 or ferry.failed_ranks() or ferry.is_newcomer():
                with contextlib.suppress(ferry.RanksFailed):
                    ferry.admit(**state)
                if state["step"] == 0 and ferry.rank() == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                time.sleep(0.01)
                state["step"] += 1
                ferry.agree(True)
            self.assertEqual(a.tile, TILE)
            assert_array_equal(a.present, PRESENT)
            assert_array_equal(a + a, 2 * VALUES)
            assert_array_equal(ferry.einsum("ik,jk", a, a), VALUES @ VALUES.T)
            print(f"{ferry.allreduce(1)} ranks were right", flush=True)


if __name__ == "__main__":
    unittest.main(failfast=True)
