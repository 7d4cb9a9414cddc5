"""Equal arguments agree, and one rank's mistake in a collective raises on every rank."""
import enum
import time
import unittest

import ferry
import numpy as np
from numpy.testing import assert_array_equal


class Unreadable:
    def __array__(self, *_, **__):
        raise KeyError("of the program's own")

    __bool__ = __index__ = __fspath__ = __array__


class Agreement(unittest.TestCase):
    def test_nobody_waits_for_a_rank_that_has_caught_its_mistake(self):
        a, done, segment, bad = ferry.zeros((4, 4)), ferry.zeros(1), ferry.alloc(1), Unreadable()
        loop, everyone = [], list(range(ferry.size()))
        loop.append(loop)
        mistakes = [
            ferry.alloc, lambda: ferry.alloc(4, shape=4), lambda: ferry.alloc(4, mirored=False),
            lambda: ferry.alloc(bad), lambda: ferry.allreduce(1, group=[*everyone[1:], 0.0]),
            lambda: ferry.allreduce(1, op="sum"), lambda: ferry.barrier(7), lambda: ferry.broadcast(bad),
            lambda: ferry.agree(bad), ferry.agree, ferry.tasks, ferry.restore, ferry.load, ferry.zeros, ferry.array,
            lambda: ferry.save("s", x=object()), lambda: ferry.save("s", x=loop), lambda: ferry.save(bad, a=a),
            lambda: ferry.admit(1), lambda: ferry.from_dataset(None), lambda: ferry.to_zarr(a, bad),
            lambda: ferry.to_hdf5(None, "file", "name"), lambda: a.sum(bad), a.fill, a.fill_tiles, a.assign, a.save,
            lambda: a + bad, lambda: a @ bad, lambda: a.vdot(bad), lambda: a.copy(1), lambda: a.transpose(bad),
            lambda: a.local_tiles(bad), lambda: a.free(1), lambda: segment.seal(1), segment.save]
        for count, mistake in enumerate(mistakes, 1):
            if ferry.rank() == 1:
                self.assertRaises((TypeError, KeyError, AttributeError, RecursionError, ImportError), mistake)
            else:
                self.assertRaises(ferry.ArgumentError, ferry.barrier)
            done.accumulate(0, 1)
            deadline = time.monotonic() + 60
            while done[0] < count * ferry.size():
                self.assertLess(time.monotonic(), deadline, f"mistake {count} has left a rank waiting")
                time.sleep(0.001)

    def test_equal_arguments_that_print_differently(self):
        fields = [("x", "f8"), ("n", "i8")]
        pairs = (np.dtype(float), np.dtype(float).newbyteorder("<")), (np.dtype(fields), np.dtype(fields, align=True))
        for pair in pairs:
            values = np.ones(4, pair[ferry.rank() % 2])
            assert_array_equal(ferry.array(values)[...], values)
            assert_array_equal(ferry.broadcast(values), values)
        two = [2, enum.IntEnum("Count", "one two").two, np.int64(2)][ferry.rank() % 3]
        assert_array_equal(ferry.zeros(4) + two, np.full(4, 2))

    def test_a_reduction_needs_one_shape(self):
        for other in (6, 2), 12, (2, 6, 1):
            self.assertRaises(ferry.ArgumentError, ferry.allreduce, np.ones(other if ferry.rank() == 1 else (2, 6)))
        assert_array_equal(ferry.allreduce(np.ones((2, 6))), np.full((2, 6), ferry.size()))


if __name__ == "__main__":
    with ferry.session():
        result = unittest.main(exit=False, failfast=True).result
        assert result.wasSuccessful()
