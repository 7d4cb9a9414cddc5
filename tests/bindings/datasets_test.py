"""Files of other libraries, as people have them. It runs in a job, in a folder that its ranks share."""
import collections
import contextlib
import os
import unittest
import warnings
from unittest import mock

import ferry
import h5py
import numpy as np
import zarr
from ferry import datasets
from numpy.testing import assert_array_equal

VALUES = np.arange(96.0 * 120).reshape(96, 120)
COLUMNS = {"chunks": (96, 7), "compression": "lzf"}


def chunks_met(calls):
    """How often each chunk was read or written, over all ranks."""
    met = collections.Counter(chunk for call in calls
                              for chunk in {column // 7 for column in range(120)[call.args[1][1]]})
    return list(ferry.allreduce(np.array([met[chunk] for chunk in range(18)])))


@contextlib.contextmanager
def spy_on(name):
    spy = mock.Mock(wraps=getattr(h5py.Dataset, name))
    with mock.patch.object(h5py.Dataset, name, lambda *arguments: spy(*arguments)):
        yield spy


def write_once(path, values, **options):
    if ferry.rank() == 0:
        with h5py.File(path, "w") as file:
            file.create_dataset("x", data=values, **options)
    ferry.barrier()
    return h5py.File(path, "r")["x"]


class Files(unittest.TestCase):
    def setUp(self):
        self.enterContext(mock.patch.object(datasets, "PIECE_BYTES", 12_000))
        warnings.simplefilter("error", UserWarning)

    def test_each_compressed_chunk_is_written_once(self):
        with spy_on("__setitem__") as writes:
            ferry.to_hdf5(ferry.array(VALUES), "out.h5", "x", **COLUMNS)
        self.assertEqual(chunks_met(writes.call_args_list), [1] * 18)
        assert_array_equal(h5py.File("out.h5", "r")["x"], VALUES)

    def test_each_compressed_chunk_is_read_once(self):
        source = write_once("in.h5", VALUES, **COLUMNS)
        with spy_on("__getitem__") as reads:
            a = ferry.from_dataset(source, tile=(8, 120))
        self.assertEqual(chunks_met(reads.call_args_list), [1] * 18)
        assert_array_equal(a.get(), VALUES)

    def test_so_it_is_for_irregular_and_absent_tiles(self):
        values = VALUES * np.eye(12).repeat(8, 0).repeat(10, 1)
        source = write_once("blocks.h5", values, **COLUMNS)
        for options in {"tile": (8, 10), "present": np.eye(12)}, {"tile": (96, [20] + [1] * 100)}:
            with spy_on("__getitem__") as reads:
                a = ferry.from_dataset(source, **options)
            self.assertEqual(chunks_met(reads.call_args_list), [1] * 18)
            assert_array_equal(a.get(), values)
        self.assertRaises(ferry.ArgumentError, ferry.from_dataset, source, tile=(8, 10), present=np.diag(range(12)) > 0)

    def test_marked_types_are_saved_with_their_values(self):
        colour = h5py.enum_dtype({"red": 1, "blue": 2}, basetype="i2")
        table = np.array([(b"H", 1, [(b"1s",), (b"",)], 2), (b"He", 4, [(b"1s",), (b"2s",)], 1)],
                         [("name", "S2"), ("mass", ">f8"), ("shells", [("label", "S2")], 2), ("colour", colour)])
        for number, values in enumerate([table, table["name"], table["colour"]]):
            source = write_once(f"{number}.h5", values)
            ferry.save(f"save-{number}", read=ferry.from_dataset(source), plain=source[...])
            loaded = ferry.load(f"save-{number}")
            assert_array_equal(loaded["read"].get(), values)
            assert_array_equal(loaded["plain"], values)

    def test_an_export_without_a_name_or_with_other_arguments_on_one_rank_is_refused(self):
        a, odd = ferry.array(VALUES), ferry.rank() == 1
        self.assertRaises(TypeError, ferry.to_hdf5, a, "refused", None)
        for export, arguments in (ferry.to_hdf5, ["x"]), (ferry.to_zarr, []):
            self.assertRaisesRegex(ferry.ArgumentError, "the path", export, a, "refused" + "2" * odd, *arguments)
            self.assertRaisesRegex(ferry.ArgumentError, "chunks", export, a, "refused", *arguments, chunks=(8, 8 + odd))
        self.assertEqual([name for name in os.listdir() if name.startswith("refused")], [])

    def test_text_of_any_length_is_refused_by_name(self):
        source = write_once("text.h5", ["hydrogen", "helium"])
        self.assertRaisesRegex(TypeError, "fixed length", ferry.from_dataset, source)

    def test_options_that_zarr_refuses_leave_nothing_behind(self):
        self.assertRaises((TypeError, ValueError, ferry.Error), ferry.to_zarr, ferry.array(VALUES), "refused",
                          chunks=(1, 2, 3))
        self.assertEqual([name for name in os.listdir() if name.startswith("refused")], [])

    @unittest.skipIf(zarr.__version__.startswith("2."), "needs Zarr 3")
    def test_zarr_3_compresses_and_makes_shards(self):
        ferry.to_zarr(ferry.array(VALUES), "sharded", chunks=(8, 8), shards=(32, 40),
                      compressors=zarr.codecs.GzipCodec())
        stored = zarr.open_array("sharded", mode="r")
        self.assertEqual((stored.shards, stored.compressors), ((32, 40), (zarr.codecs.GzipCodec(),)))
        assert_array_equal(stored[...], VALUES)


if __name__ == "__main__":
    with ferry.session():
        unittest.main()
