"""What is saved, imported or exported comes out as it went in."""
import glob
import os
import pickle
import random
import unittest

import ferry
import h5py
import numpy as np
import zarr
from numpy.testing import assert_array_equal

VALUES = np.arange(1.0, 852).reshape(37, 23)


def random_view(chance):
    shape = [chance.randint(1, 24) for _ in range(chance.randint(0, 3))]
    values = np.array(np.random.default_rng(chance.getrandbits(32)).random(shape) * 99,
                      chance.choice(["f4", "f8", ">f8", "c16", "i2"]))
    steps = [chance.choice([1, 1, 1, -1, 2, -3]) for _ in shape]
    index = [slice(chance.choice([None, None, 3]), None, step) for step in steps]
    return values[(*index, ...)].transpose(chance.sample(range(len(shape)), len(shape)))


def seen_of(array):
    """All that the layout shows in."""
    flags = array.flags
    return (array.dtype, array.shape, flags.c_contiguous, flags.f_contiguous, flags.writeable, array.tobytes(),
            array.ravel("K").tobytes(), [array.sum(axis).tobytes() for axis in (None, *range(array.ndim))])


class Packed:
    """As a variable of netCDF with a scale factor."""
    shape, dtype = VALUES.shape, np.dtype(np.int16)

    def __init__(self, missing=-1):
        self._values = np.ma.masked_equal(VALUES / 4, missing)

    def __getitem__(self, index):
        return self._values[index]


class Saves(unittest.TestCase):
    def test_local_arrays_come_back_as_they_were(self):
        views = [random_view(random.Random(seed)) for seed in range(300)] + [np.broadcast_to(VALUES[0], (3, 23))]
        ferry.save("views", views=views)
        ferry.save("views", **ferry.load("views"))
        for seed, (found, expected) in enumerate(zip(ferry.load("views")["views"], views)):
            self.assertEqual(seen_of(found), seen_of(expected), f"seed {seed}")

    def test_ranks_may_hold_equal_values_differently(self):
        x = np.array(VALUES, order="CF"[ferry.rank() % 2])
        items = {"x": x, "y": x if ferry.rank() else x.copy()}
        ferry.save("differently", **items)
        assert_array_equal(ferry.load("differently")["y"], VALUES)
        ferry.admit(**items)

    def test_two_objects_of_any_rank_never_become_one(self):
        for joiner in range(ferry.size()):
            x = np.zeros(3)
            ferry.save("apart", x=x, y=x if ferry.rank() == joiner else x.copy())
            x, y = ferry.load("apart").values()
            self.assertTrue(x is not y or ferry.rank() == joiner)

    def test_one_object_comes_back_as_one(self):
        x, history = np.ones(3), [[]]
        ferry.save("shared", best=x, now=(x, x.copy()), history=history, again={1: history, 2: history[0], 3: []})
        best, now, history, again = ferry.load("shared").values()
        self.assertEqual([best is now[0], best is now[1], again[1] is history, again[2] is history[0],
                          again[3] is history[0]], [True, False, True, True, False])

    def test_global_arrays_come_back_as_they_were(self):
        for seed in range(40):
            chance = random.Random(seed)
            values = random_view(chance).astype(chance.choice(["c8", "c16", ">c16"]))
            tile = [chance.choice([1 + length // 2, 1 + length // 4, [length // 3, length - length // 3]])
                    for length in values.shape]
            a = ferry.array(values, tile=chance.choice([tile, None]), mirrored=chance.random() < 0.5)
            a = chance.choice([a, a, a.T, -a if a.shape else a, a.copy()])
            a.save("global")
            found = ferry.load("global")
            self.assertEqual((found.shape, found.dtype), (a.shape, a.dtype))
            self.assertEqual(found._tiling.is_default, a._tiling.is_default)
            self.assertEqual(found.tile, ferry.zeros(a.shape).tile if a._tiling.is_default else a.tile)
            assert_array_equal(found.get(), a.get())

    def test_default_tiles_of_which_some_are_absent_are_kept(self):
        row = ferry.array([1.0] * 4 + [0] * 4, tile=(4,), present=[1, 0])
        (a := ferry.array(np.ones((8, 8))) * row).save("masked")
        assert_array_equal(ferry.load("masked").present, a.present)


class Files(unittest.TestCase):
    def source(self, values, **options):
        file = self.enterContext(h5py.File(f"{self.id()}.{ferry.rank()}.{options}.h5", "w"))
        dataset = file.create_dataset("x", **{"shape": values.shape, "dtype": values.dtype, **options})
        dataset[...] = values
        return dataset

    def test_copies_may_be_chunked_differently(self):
        for chunks in [None, (37, 5), (30, 23), (2, 2)], [(37, 1), (36, 2), (1, 23), (20, 20)]:
            assert_array_equal(ferry.from_dataset(self.source(VALUES, chunks=chunks[ferry.rank()])), VALUES)

    def test_elements_that_are_arrays(self):
        for chunks in None, (30,):
            source = self.source(VALUES, shape=(37,), dtype="23f8", chunks=chunks)
            for tile in None, (5, 7):
                assert_array_equal(ferry.from_dataset(source, tile=tile), VALUES)

    def test_a_source_that_unpacks_its_numbers(self):
        assert_array_equal(ferry.from_dataset(Packed()), VALUES / 4)
        self.assertRaises((ValueError, ferry.Error), ferry.from_dataset, Packed(missing=1))

    def test_an_export_writes_no_other_file(self):
        a, properties = ferry.array(VALUES), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        properties.set_external(b"raw.bin", 0, VALUES.nbytes)
        for options in {"external": "raw.bin"}, {"dcpl": properties}:
            self.assertRaises(ValueError, ferry.to_hdf5, a, "raw.h5", "a", **options)
        self.assertRaises(ValueError, ferry.to_zarr, a, "raw.zarr", chunk_store="raw.chunks")
        self.assertEqual(glob.glob("raw*"), [])

    def test_empty_chunks_are_written_if_that_is_asked_for(self):
        for wish in False, True:
            ways = [{"write_empty_chunks": wish}]
            for number, options in enumerate(ways + [{"config": ways[0]}] * (not zarr.__version__.startswith("2."))):
                ferry.to_zarr(ferry.zeros((6, 6)), path := f"empty-{wish}-{number}", chunks=(3, 3), **options)
                chunks = [name for _, _, names in os.walk(path) for name in names if name[0].isdigit()]
                self.assertEqual(len(chunks), 4 * wish)

    def test_a_failed_export_raises_the_same_on_every_rank(self):
        a = ferry.array(VALUES)
        for kind, call in [(FileExistsError, lambda: ferry.to_zarr(a, ".")),
                           (FileNotFoundError, lambda: ferry.to_hdf5(a, "nowhere/a.h5", "a")),
                           (ValueError, lambda: ferry.to_hdf5(a, "packed.h5", "a", compression="none such"))]:
            with self.assertRaises(kind) as raised:
                call()
            self.assertIsInstance(raised.exception, ferry.Error)
            sent = pickle.loads(pickle.dumps(raised.exception))
            self.assertEqual((type(sent), str(sent)), (type(raised.exception), str(raised.exception)))


if __name__ == "__main__":
    with ferry.session():
        ferry.declare_inputs()
        ferry.catch_up()
        result = unittest.main(exit=False, failfast=True).result
        assert result.wasSuccessful()
