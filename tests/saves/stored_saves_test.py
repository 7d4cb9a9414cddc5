"""Saves of every format in Python, in jobs of several sizes. A job's ranks are this file with a function's name."""
import contextlib
import os
import pathlib
import signal
import subprocess
import sys
import tarfile
import tempfile
import unittest

import ferry
import numpy as np
from numpy.testing import assert_array_equal, assert_raises_regex
from write_samples import CUBE, PRESENT, RECORDS, SPACES, SPARSE, SQUARE

HERE = pathlib.Path(__file__).resolve()
ARRAYS = {"square": SQUARE, "cube": CUBE, "records": RECORDS, "survivors": SQUARE}


def load_arrays():
    loaded = {name: ferry.load(name, missing_ok=True) for name in ARRAYS}
    for name, model in ARRAYS.items():
        assert_array_equal(np.asarray(loaded[name]), model)
        assert loaded[name].dtype == model.dtype
    assert loaded["cube"].tile == (2, 4, 5)
    if "python-3" not in os.environ["ARCHIVE"]:  # These do not say whether the tiles were chosen.
        assert loaded["square"].tile == (10, 20)
    assert_raises_regex(ValueError, "holds a segment", ferry.load, "uneven")


def load_tiles():
    sparse, irregular = ferry.load("tiles").values()
    assert sparse.tile == irregular.tile == SPACES
    assert_array_equal(sparse.present, PRESENT)
    assert_array_equal(sparse, SPARSE)
    assert_array_equal(irregular, SQUARE)


def restore_segment():
    for rank, (part, size) in enumerate(zip(ferry.restore("uneven", dtype=np.uint8), (1001, 0, 70000))):
        assert_array_equal(part.get(), (np.arange(size) + rank) % 251)


def miss_the_save():
    """Only rank 2 looks, and the rank that began the first save crashes."""
    if ferry.rank() == 2:
        assert_raises_regex(ferry.DiskError, "no finished save", ferry.open_save, "point")
    ferry.save("point", step=1)
    if ferry.rank() == 0:
        os.killpg(0, signal.SIGKILL)
    ferry.survival.collective(ferry.barrier)
    with contextlib.suppress(ferry.NotSaved):
        ferry.save("point", step=2)
    ferry.save("point", step=2)
    if ferry.rank() == 1:
        os.rename("point", "hidden")
        os.rename("square", "point")
    ferry.barrier()
    assert_raises_regex(ferry.DiskError, "that this job has not made", ferry.save, "point", step=3)
    assert_array_equal(np.asarray(ferry.load("point")), SQUARE)
    ferry.save("point", step=4)


def miss_the_disk():
    assert_raises_regex(ferry.DiskError, "project is missing", ferry.load, "project/steps", missing_ok=True)
    assert_raises_regex(ferry.DiskError, "project is missing", ferry.save, "project/steps", step=1)
    assert not os.path.exists("project")


def refuse_compressed_save():
    assert_raises_regex(ferry.DiskError, "Was it compressed", ferry.load, "square", missing_ok=True)
    assert_raises_regex(ferry.DiskError, "that this job has not made", ferry.save, "square", step=1)


class Format1(unittest.TestCase):
    archive = "format-1.tar.xz"

    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        os.chdir(folder.name)
        os.environ["ARCHIVE"] = self.archive
        with tarfile.open(HERE.with_name(self.archive)) as archive:
            archive.extractall()

    def run_job(self, ranks, program):
        job = subprocess.run([sys.executable, "-m", "ferry", "run", "--nodes", str(ranks), "--survive", "--",
                              sys.executable, HERE, "--rank", program.__name__], capture_output=True, text=True)
        self.assertTrue(job.returncode == 0 and "Traceback" not in job.stderr, job.stderr)

    def test_arrays_load_in_a_job_of_any_size(self):
        for ranks in 1, 3, 4:
            self.run_job(ranks, load_arrays)

    def test_arrays_open_without_a_job(self):
        for name, model in ARRAYS.items():
            assert_array_equal(ferry.open_save(name)[...], model)
        assert_array_equal(ferry.open_save("cube")[1::2, 3, ::-3], CUBE[1::2, 3, ::-3])
        self.assertEqual(ferry.open_save("square")._options(), {"mirrored": True, "sums": "exact", "quantum": 0.25})
        self.assertFalse(ferry.open_save("cube")._options()["mirrored"])

    def test_a_segment_is_restored(self):
        self.run_job(3, restore_segment)

    def test_a_save_that_one_rank_missed_is_replaced_by_none(self):
        self.run_job(3, miss_the_save)

    def test_a_missing_parent_is_not_taken_for_no_save(self):
        self.run_job(2, miss_the_disk)

    def test_a_compressed_save_is_not_taken_for_none(self):
        subprocess.run(["gzip", "-r", "square"], check=True)
        self.run_job(2, refuse_compressed_save)
        subprocess.run(["gunzip", "-r", "square"], check=True)
        assert_array_equal(ferry.open_save("square")[...], SQUARE)


class Format2(Format1):
    archive = "format-2.tar.xz"

    def test_state_opens(self):
        items = ferry.open_save("items")
        assert_array_equal(items["cube"][...], CUBE)
        assert_array_equal(items["overlaps"][0, 1], np.eye(3))
        self.assertEqual(items["step"], 7)


class SecondFormatOfPython(Format2):
    archive = "format-2-python-2.tar.xz"

    def test_irregular_and_absent_tiles_load(self):
        self.run_job(2, load_tiles)


class LastOfTheSecondFormatOfPython(SecondFormatOfPython):
    archive = "format-2-python-2-9c759a98.tar.xz"


class ThirdFormatOfPython(SecondFormatOfPython):
    archive = "python-3.tar.xz"


if __name__ == "__main__":
    if sys.argv[1:2] == ["--rank"]:
        with ferry.session():
            globals()[sys.argv[2]]()
    else:
        unittest.main()
