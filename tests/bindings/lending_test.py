"""What the package lends to a program, or borrows from it, never makes an answer differ from NumPy's."""
import contextlib
import gc
import unittest
import weakref

import ferry
import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

VALUES = np.arange(64.0).reshape(8, 8)


@contextlib.contextmanager
def stored_in_a_block(**options):
    """An array of zeros, whose open block holds VALUES."""
    a = ferry.zeros(VALUES.shape, **options)
    with a.local_tiles(write=True) as tiles:
        for index, tile in tiles:
            tile[...] = VALUES[index]
        yield a


class Lending(unittest.TestCase):
    def test_a_function_may_work_in_place(self):
        def update(residual, denominator):
            denominator += 0.5
            return residual / denominator

        for present in None, np.ones((8, 1)) * (np.arange(8) > 0)[:, None]:
            a = ferry.zeros((8, 8), tile=(1, 8), present=present)
            a.fill_tiles(lambda index: VALUES[index])
            for model in np.arange(8.0), VALUES, np.array(2.0):
                local = model.copy()
                assert_array_equal(ferry.elementwise(update, a, local), update(a.get(), model.copy()))
                assert_array_equal(local, model)

    def test_collectives_see_all_stores_of_an_open_block(self):
        def assigned(a):
            other.assign(a)
            return other

        other, v = ferry.array(VALUES, tile=(3, 5)), VALUES
        for call, expected in [
                (lambda a: a @ a, v @ v), (lambda a: ferry.einsum("ij,ji", a, a), np.sum(v * v.T)),
                (lambda a: ferry.sum_over(a, 0), v.sum(0)), (lambda a: a.T, v.T), (lambda a: other + a, 2 * v),
                (other.vdot, np.vdot(v, v)), (lambda a: a.copy(tile=(8, 1)), v), (assigned, v),
                (lambda a: a + np.zeros((3, 1, 1)), [v] * 3), (lambda a: ferry.from_dataset(a, tile=(8, 1)), v),
                (lambda a: ferry.einsum("ij->ji", other, out=a), v.T),
                (lambda a: ferry.einsum("ij->ji", a, out=a, add=True), v + v.T)]:
            with stored_in_a_block(tile=(2, 3)) as a:
                result = call(a)
            assert_array_equal(np.asarray(result), expected)

    def test_files_see_all_stores_of_an_open_block_or_are_refused(self):
        import h5py
        import zarr
        with stored_in_a_block(tile=(2, 3)) as a:
            ferry.to_hdf5(a, "block.h5", "a")
            ferry.to_zarr(a, "block.zarr")
            self.assertRaises(ferry.StateError, ferry.save, "block", a=a)
        with h5py.File("block.h5") as file:
            assert_array_equal(file["a"][...], VALUES)
        assert_array_equal(zarr.open_array("block.zarr", mode="r")[...], VALUES)

    def test_a_store_through_a_kept_view_stops_the_next_save(self):
        a = ferry.zeros((8, 8))
        with a.local_tiles(write=True) as [(_, tile)]:
            kept = tile.reshape(-1)
        a.save("kept")
        if ferry.rank() == 1:
            kept[0] = 7
        self.assertRaisesRegex(ValueError, "never reached" if ferry.rank() == 1 else ".", a.save, "kept")

    def test_an_error_keeps_no_array_alive(self):
        def refuse(index):
            raise ferry.ArgumentError("of the program's own")

        def leave_a_block(a):
            with a.local_tiles(write=True):
                refuse(None)

        gc.disable()
        self.addCleanup(gc.enable)
        for call in (lambda a: a.fill_tiles(refuse), leave_a_block, lambda a: a + ferry.rank(),
                     lambda a: a.save("/dev/null/save")):
            memory = weakref.ref((a := ferry.zeros(8))._segment)
            with contextlib.suppress(ferry.Error):
                call(a)
                self.fail("it was not refused")
            del a
            self.assertIsNone(memory())

    def test_absent_tiles_keep_the_sign_of_their_zeros(self):
        def negated_in_place(a):
            a = a.copy()
            a *= -1
            return a

        def saved(a):
            ferry.save("signs", a=a)
            return ferry.load("signs")["a"]

        model = np.kron(np.eye(2), np.ones((2, 2)))
        a = ferry.array(model, tile=(2, 2), present=np.eye(2))
        for call in (lambda a: -a, lambda a: -(-a), lambda a: a / -2, lambda a: -a - a, lambda a: abs(-a),
                     lambda a: (-a).T, negated_in_place, lambda a: saved(-a), lambda a: a * 2):
            found, expected = call(a), call(model)
            assert_array_equal(found.present, a.present)
            for index in ..., (0, 3), ([0, 1], [3, 0]):
                assert_array_equal(np.signbit(found[index]), np.signbit(expected[index]))
            with np.errstate(divide="ignore"):
                assert_array_equal(1 / found, 1 / expected)

    def test_a_term_is_scaled_before_it_is_rounded(self):
        a, segment, me = ferry.zeros(4, np.float32), ferry.alloc(4, np.float32), ferry.rank()
        for index in 0, np.s_[1:3], [3]:
            a.accumulate(index, 1e50, scale=1e-30)
        segment[me][:2].accumulate(np.full(2, 1e50), 1e-30)
        segment[me].accumulate_at([2], 1e-30, 1e50)
        segment.scatter_accumulate(me, [3], 1e50, 1e-30)
        ferry.barrier()
        assert_allclose(a[...], ferry.size() * 1e20, rtol=1e-6)
        assert_allclose(segment[me].get(), 1e20, rtol=1e-6)

    def test_a_contraction_with_a_number_has_the_type_that_numpy_gives(self):
        model = np.ones(4, np.float32)
        for number in 2.0, 2, 2j, np.float64(2), np.array(2.0), 1e300:
            self.assertEqual(ferry.einsum("i,->i", ferry.array(model), number).dtype,
                             np.einsum("i,->i", model, number).dtype)

    def test_a_product_of_two_numbers_has_the_wider_type(self):
        self.assertEqual(ferry.einsum(",", ferry.array(np.int8(100)), 100), 10000)
        self.assertEqual(ferry.einsum(",", 1.1, ferry.array(np.float32(3))), 3 * 1.1)
        self.assertRaises(TypeError, ferry.einsum, ",", 100, 100, out=ferry.zeros((), np.int8))


if __name__ == "__main__":
    with ferry.session():
        result = unittest.main(exit=False, failfast=True).result
        assert result.wasSuccessful()
