"""Checkpoints in Python. Each test runs jobs of several sizes, whose ranks are this file with the name of a function."""
import collections
import contextlib
import ctypes
import errno
import fcntl
import importlib.util
import mmap
import os
import pathlib
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from unittest import mock

import ferry
import numpy as np
from ferry import _c, datasets, saved, survival
from global_array_test import random_index
from numpy.testing import assert_array_equal, assert_equal, assert_raises

CUBE = np.arange(7 * 9 * 11, dtype=np.complex64).reshape(7, 9, 11)
SQUARE = np.arange(300.0 * 200).reshape(300, 200)
RECORDS = np.array([(1, b"one"), (2, b"two")], [("number", "i2"), ("name", "S3")])
WIDE_RECORDS = np.ones(2, [(f"column_{number}", "f4") for number in range(600)])
STATE = {"iteration": 7, "energy": np.float64(-76.1), "path": [None, True, (1j, b"\0", float("inf"), 2**80)],
         "overlaps": {(0, 1): np.eye(3, dtype=np.float32)}}


def run(ranks, program):
    job = subprocess.run([sys.executable, "-m", "ferry", "run", "--nodes", str(ranks), "--survive", "--",
                          sys.executable, __file__, "--rank", program.__name__], capture_output=True, text=True)
    assert job.returncode == 0 and "Traceback" not in job.stderr, job.stderr


def crash_in(owner, name, rank):
    """That rank's node crashes as soon as it has made the call."""
    call = getattr(owner, name)
    if ferry.rank() == rank:
        setattr(owner, name, lambda *arguments: (call(*arguments), os.killpg(0, signal.SIGKILL)))


def save_everything():
    assert ferry.load("save", missing_ok=True) is None
    cube = ferry.array(CUBE, tile=(2, 4, 5), mirrored=False)
    square = ferry.array(SQUARE, sums="exact", quantum=0.25)
    odd = [ferry.array(RECORDS), ferry.array(3), ferry.zeros((0, 4))]
    assert_raises(TypeError, ferry.save, "save", history=collections.deque())
    assert_raises(ValueError, ferry.save, "save\0d")
    assert_raises(ferry.ArgumentError, ferry.save, "save", rank=ferry.rank())
    ferry.save("save", cube=cube, square=square, odd=odd, again={"cube": cube}, **STATE)


def load_everything():
    datasets.PIECE_BYTES = 50_000
    items = ferry.load("save")
    cube, square, odd = items.pop("cube"), items.pop("square"), items.pop("odd")
    assert items.pop("again")["cube"] is cube
    assert repr(items) == repr(STATE) and type(items["energy"]) is np.float64
    for array, model in zip([cube, square, *odd], [CUBE, SQUARE, RECORDS, np.array(3), np.zeros((0, 4))]):
        assert (array.dtype, array.shape) == (model.dtype, model.shape)
        assert_array_equal(np.asarray(array), model)
    assert cube.tile == (2, 4, 5) and square.tile == ferry.zeros(SQUARE.shape).tile
    square.accumulate((0, 0), 0.3)
    ferry.barrier()
    assert square[0, 0] == 0.25 * ferry.size()


def load_damaged():
    assert_raises(ferry.DiskError, ferry.load, "save", missing_ok=True)


def save_through_crashes():
    if ferry.rank() == 0:
        os.killpg(0, signal.SIGKILL)
    square = ferry.array(SQUARE)
    assert_raises(ferry.NotSaved, ferry.save, "save", earlier=True)
    ferry.save("save", earlier=True)
    if ferry.rank() == 2:
        os.kill(os.getpid(), signal.SIGKILL)
    assert_raises(ferry.NotSaved, square.save, "save")
    assert ferry.load("save") == {"earlier": True} and ferry.failed_ranks() == [0, 2]
    if ferry.rank() == 3:  # SIGIO ends it once the new save has a folder, and that save is made all the same.
        fcntl.fcntl(os.open("save", os.O_RDONLY), fcntl.F_NOTIFY, fcntl.DN_CREATE)
    square.save("save")
    assert ferry.failed_ranks() == [0, 2, 3]


def die_if(rank):
    if ferry.rank() == rank:
        os.kill(os.getpid(), signal.SIGKILL)


def expect_one_refusal(save):
    before = os.listdir("save")
    assert_raises(ferry.NotSaved, save)
    assert os.listdir("save") == before
    ferry.barrier()
    save()


def save_after_calls_that_carry_on():
    a, segment = ferry.zeros(8), ferry.alloc(8)
    a.save("save")
    die_if(0)
    a.sum()
    expect_one_refusal(lambda: ferry.save("save", a=a))
    die_if(1)
    ferry.zeros(8)
    expect_one_refusal(lambda: segment.save("save"))

    ferry.tasks(0)  # The save ends it.
    die_if(2)
    expect_one_refusal(lambda: a.save("save"))
    assert ferry.failed_ranks() == [0, 1, 2]


def save_after_all_have_left_a_pool():
    """TaskError outranks the failure, and a program that leaves its loops on purpose expects that error anyway."""
    a = ferry.zeros(8)
    a.save("save")
    for _ in ferry.tasks(100):
        die_if(2)
        break
    assert_raises(ferry.TaskError, ferry.barrier)
    expect_one_refusal(lambda: a.save("save"))


def save_in_groups():
    """Only one group saves, and then all ranks do. They must still agree on what they have been told."""
    members = [0, 1, 2] if ferry.rank() < 3 else [3, 4]
    a, segment = ferry.zeros(8), ferry.alloc(8, group=members)
    a.save("save")
    die_if(2)
    a.sum()
    if ferry.rank() < 3:
        assert_raises(ferry.NotSaved, ferry.save, "group", segment=segment)
        assert not os.path.exists("group")
        with contextlib.suppress(ferry.NotSaved):  # The library tells each group as well.
            ferry.save("group", segment=segment)
        ferry.save("group", segment=segment)
    expect_one_refusal(lambda: a.save("save"))


def save_after_a_group_has_carried_on():
    """Only some ranks pass over the group's news, and all must get the same answer from each save."""
    a = ferry.zeros(8)
    segment = ferry.alloc(8, group=[0, 1, 2]) if ferry.rank() < 3 else None
    a.save("save")
    die_if(2)
    assert_raises(ferry.RanksFailed, ferry.barrier)
    if segment is not None:
        survival.collective(segment.seal)
    expect_one_refusal(lambda: a.save("save"))


def look_after_a_refusal():
    """Whoever finishes the work of a failed rank needs to see that of the others."""
    a = ferry.zeros(1)
    die_if(2)
    a.sum()
    if ferry.rank() == 1:
        time.sleep(0.2)
        a[0] = 1
    assert_raises(ferry.NotSaved, a.save, "save")
    assert a[0] == 1


def load_through_a_crash():
    crash_in(saved.SavedArray, "__getitem__", rank=1)
    assert_array_equal(np.asarray(ferry.load("save")), SQUARE)
    assert ferry.failed_ranks() == [1]


def save_a_segment():
    rows = ferry.alloc((ferry.rank(), 3), np.int32)
    rows[ferry.rank()].put(ferry.rank())
    ferry.save("save", rows=rows)
    assert_array_equal(ferry.load("save")["rows"][2], np.full((2, 3), 2))


def load_a_segment():
    assert_raises(ferry.ArgumentError, ferry.load, "save")


def save_wide_records():
    ferry.save("save", state=WIDE_RECORDS, array=ferry.array(WIDE_RECORDS))
    for item in ferry.load("save").values():
        assert_array_equal(np.asarray(item), WIDE_RECORDS)


def save_odd_state():
    state = {"halves": "\ud83d\ude00", "whole": "\U0001f600", "keys": {float("nan"): 1, float("nan"): 2},
             "titled": np.zeros(2, [(("title", "a"), "f8")]), "padded": np.zeros(2, "i1,f8,i4")[["f0", "f2"]],
             "scalars": [np.str_(""), np.bytes_(b"a\0b"), RECORDS[0]]}
    ferry.save("save", **state)
    union = np.dtype(("i4", [("low", "i2"), ("high", "i2")]))
    for dtype in union, [("inner", union, (2,))], {"names": [""], "formats": ["V4"]}, [((float("inf"), "a"), "f8")]:
        assert_raises(TypeError, ferry.save, "save", x=np.zeros(2, dtype))
    for value in np.str_("a\0"), np.bytes_(b"a\0"), type("Metres", (np.float64,), {})(1), ferry.zeros(2, union):
        assert_raises((TypeError, ValueError), ferry.save, "save", x=value)
    assert repr(ferry.load("save")) == repr(state)


def save_state_with_gaps():
    """The ranks have the same values, and other bytes between them."""
    state = {}
    records = np.dtype([("flag", "i1"), ("inner", [("n", "i1"), ("x", "g")], (2,))], align=True)
    for dtype in records, np.dtype("i1,f8", align=True):
        state[str(dtype)] = values = np.full(3 * dtype.itemsize, ferry.rank() + 1, np.uint8).view(dtype)
        for name in dtype.names:
            values[name] = 7
    state["thirds"] = thirds = np.arange(4, dtype=np.clongdouble) / 3 + 1j
    if np.finfo(np.longdouble).nmant == 63:
        thirds.view(np.uint8)[10] = ferry.rank()
    state.update(swapped=thirds.astype(thirds.dtype.newbyteorder()), scalar=values[0], none=values[:0])
    ferry.save("save", **state)
    for name, loaded in ferry.load("save").items():
        assert loaded.dtype == state[name].dtype and np.all(loaded == state[name]), name


def export_past_a_link():
    for package, export, names in ("zarr", ferry.to_zarr, ["zarr/"]), ("h5py", ferry.to_hdf5, ["h5", "square"]):
        if importlib.util.find_spec(package):
            export(ferry.array(SQUARE), "link/../" + names[0], *names[1:])
            assert os.path.exists("far/" + names[0]) and not os.path.exists(names[0])


def write_zarr_through_a_crash():
    import zarr
    for name, values in ("scalar", 3), ("empty", np.zeros((0, 4))), ("records", RECORDS):
        ferry.to_zarr(ferry.array(values), name)
    square = ferry.array(SQUARE)
    assert_raises((FileExistsError, ferry.Error), ferry.to_zarr, square, "scalar")
    crash_in(zarr.Array, "__setitem__", rank=0)
    ferry.to_zarr(square, "square", chunks=(64, 70))
    assert ferry.failed_ranks() == [0]


ODD_NAMES = ["run#2", "run?2", "run::2", "run%202", "run;a=b", "run*", "run\\2", "~", "file:run", " é\n", "run.zip"]


def write_under_odd_names():
    import h5py
    import zarr
    os.makedirs("run", exist_ok=True)
    square = ferry.array(SQUARE)
    for name in ODD_NAMES:
        ferry.to_zarr(square, name)
        ferry.to_zarr(square, pathlib.Path(name + "/inner"))
        ferry.to_hdf5(square, name + "/h5", "square")
        square.save(name + "/save")
        assert_array_equal(ferry.open_save(name + "/save")[...], SQUARE)
        assert_array_equal(np.asarray(ferry.load(name + "/save")), SQUARE)
        with h5py.File(name + "/h5") as file:
            assert_array_equal(file["square"][...], SQUARE)
        ferry.barrier()
        if ferry.rank() == 0:
            os.rename(name, "plain")  # So that Zarr finds it.
            for array in "plain", "plain/inner":
                assert_array_equal(zarr.open_array(array, mode="r")[...], SQUARE)
            os.rename("plain", name)


def read_zarr():
    import zarr
    assert_array_equal(np.asarray(ferry.from_dataset(zarr.open_array("square", mode="r"), tile=(50, 50))), SQUARE)


def write_hdf5_through_crashes():
    import h5py
    for name, values in ("scalar", 3), ("empty", np.zeros((0, 4))), ("records", RECORDS):
        ferry.to_hdf5(ferry.array(values), f"{name}.h5", name)
    square = ferry.array(SQUARE)
    assert_raises((FileExistsError, ferry.Error), ferry.to_hdf5, square, "scalar.h5", "square")
    datasets.PIECE_BYTES, get = 50_000, square.get

    def get_a_piece(index):
        assert SQUARE[index].nbytes <= datasets.PIECE_BYTES
        return get(index)

    square.get = get_a_piece
    crash_in(h5py.Dataset, "__setitem__", rank=0)
    if name := {1: "link", 2: "unlink"}.get(ferry.rank()):  # Each takes over, and fails with the file in place.
        call = getattr(os, name)
        setattr(os, name, lambda *paths: (call(*paths), os.kill(os.getpid(), signal.SIGKILL)))  # Its node stays.
    ferry.to_hdf5(square, "square.h5", "square", compression="gzip")
    assert ferry.failed_ranks() == [0, 1, 2]


def write_hdf5_while_the_name_is_taken():
    square = ferry.array(SQUARE)
    get = square.get
    square.get = lambda index: (pathlib.Path("taken.h5").write_text("the user's"), get(index))[1]
    assert_raises((FileExistsError, ferry.Error), ferry.to_hdf5, square, "taken.h5", "square")


def write_hdf5_on_a_full_disk():
    square = ferry.array(SQUARE[:64, :64])
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    for options in {}, {"chunks": (16, 16)}, {"chunks": (2, 2)}, {"chunks": (8, 8), "compression": "gzip"}:
        ferry.to_hdf5(square, "whole.h5", "square", **options)
        size, _ = os.path.getsize("whole.h5"), os.remove("whole.h5")
        for room in 0, 2000, size // 2, size - 3000, size - 1:
            resource.setrlimit(resource.RLIMIT_FSIZE, (room, resource.RLIM_INFINITY))
            assert_raises(OSError, ferry.to_hdf5, square, "full.h5", "square", **options)
            resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
            assert not os.path.exists("full.h5")


@contextlib.contextmanager
def expect_synced(path):
    """Each file and folder of the export, and the folder that has its name, by one rank or another."""
    synced, fsync = set(), os.fsync
    with mock.patch.object(os, "fsync", lambda fd: (synced.add(os.fstat(fd).st_ino), fsync(fd))):
        yield
    for name in sorted({pathlib.Path(), pathlib.Path(path), *pathlib.Path(path).rglob("*")}):
        assert ferry.allreduce(int(name.stat().st_ino in synced)), name


def create_zarr_again():
    """As a rank does that was paused just before the call, and wakes after the others have written the chunks."""
    import zarr
    create, publish = mock.Mock(wraps=zarr.create), datasets._publish

    def wake_and_publish(*names):
        with contextlib.suppress(zarr.errors.ContainsArrayError):
            create(*create.call_args.args, **create.call_args.kwargs)
        publish(*names)

    with mock.patch.object(zarr, "create", create), mock.patch.object(datasets, "_publish", wake_and_publish):
        ferry.to_zarr(ferry.array(SQUARE), "square", overwrite=True)
    assert_array_equal(zarr.open_array("square", mode="r")[...], SQUARE)


def sync_zarr():
    import zarr
    nested = {"dimension_separator": "/"} | ({} if zarr.__version__.startswith("2.") else {"zarr_format": 2})
    for name, values, options in [("flat", SQUARE, {"chunks": (64, 70)}), ("scalar", 3, {}),
                                  ("nested", SQUARE, {"chunks": (64, 70), **nested})]:
        with expect_synced(name):
            ferry.to_zarr(ferry.array(values), name, **options)


def sync_hdf5_while_printing():
    square = ferry.array(SQUARE)
    get = square.get
    square.get = lambda index: (os.write(0, b"still working" * 1000), get(index))[1]
    os.close(0)
    with expect_synced("square.h5"):
        ferry.to_hdf5(square, "square.h5", "square")
    assert b"still working" not in pathlib.Path("square.h5").read_bytes()


def read_hdf5():
    import h5py

    class Counted(h5py.Dataset):
        elements = 0

        def __getitem__(self, index):
            values = super().__getitem__(index)
            Counted.elements += values.size
            return values

    with h5py.File("file.h5", "r") as file:
        assert_array_equal(np.asarray(ferry.from_dataset(Counted(file["square"].id))), SQUARE)
    assert Counted.elements == SQUARE.size // ferry.size()


class Saves(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(folder.name)

    def test_a_save_fits_any_job_or_none(self):
        run(3, save_everything)
        for ranks in 1, 2, 4:
            run(ranks, load_everything)

        items, chance = ferry.open_save("save"), random.Random(1)
        assert_equal(items["overlaps"], STATE["overlaps"])
        for saved.MOST_AT_ONCE in 5_000, 1 << 22:
            for array, model in [(items["cube"], CUBE), (items["square"], SQUARE)] * 50:
                index = random_index(chance, model.shape)
                self.assertIs(type(array[index]), type(model[index]))
                assert_array_equal(array[index], model[index], strict=True)

        with pathlib.Path("save/save-1/rank-1").open("r+b") as file:
            file.seek(100_000)
            file.write(b"damage")
        self.assertRaises(ferry.DiskError, np.asarray, items["square"])
        assert_array_equal(items["square"][0], SQUARE[0])
        run(2, load_damaged)

    def test_ranks_fail_before_a_save_and_during_a_load(self):
        run(4, save_through_crashes)
        run(3, load_through_a_crash)

    def test_a_save_tells_of_failed_ranks_that_other_calls_passed_over(self):
        run(5, save_after_calls_that_carry_on)
        run(5, save_in_groups)

    def test_all_ranks_are_refused_if_one_has_passed_over_a_failure(self):
        run(4, save_after_a_group_has_carried_on)

    def test_a_save_tells_of_failed_ranks_that_a_task_error_has_hidden(self):
        run(3, save_after_all_have_left_a_pool)

    def test_a_refused_save_is_a_barrier(self):
        run(3, look_after_a_refusal)

    def test_segments(self):
        run(3, save_a_segment)
        run(2, load_a_segment)
        assert_equal([part[...] for part in ferry.open_save("save")["rows"]], [np.full((r, 3), r) for r in range(3)])

    def test_records_of_many_fields(self):
        run(2, save_wide_records)

    def test_odd_state_comes_back_as_it_was_or_is_refused(self):
        run(2, save_odd_state)

    def test_state_is_the_same_whatever_its_gaps_hold(self):
        run(2, save_state_with_gaps)

    def test_an_export_follows_a_link_before_it_goes_up(self):
        os.makedirs("far/away")
        os.symlink("far/away", "link")
        run(2, export_past_a_link)

    def test_state_of_over_two_gib(self):
        pages = np.frombuffer(mmap.mmap(-1, 2**31 + 1, prot=mmap.PROT_READ), np.uint8)
        with mock.patch.object(_c.lib, "ferry_saved_close"):
            opened = saved.OpenSave(ctypes.pointer(_c.Saved(1, 0, pages.ctypes.data, pages.size)))
        self.assertEqual(len(opened.state), pages.size)

    @unittest.skipUnless(importlib.util.find_spec("zarr"), "needs Zarr")
    def test_zarr(self):
        import zarr
        run(3, write_zarr_through_a_crash)
        self.assertEqual(sorted(os.listdir()), ["empty", "records", "scalar", "square"])
        for name, model in ("square", SQUARE), ("scalar", 3), ("records", RECORDS):
            assert_array_equal(zarr.open_array(name, mode="r")[...], model)
        run(2, read_zarr)

    @unittest.skipUnless(importlib.util.find_spec("h5py"), "needs h5py")
    def test_hdf5(self):
        import h5py
        with h5py.File("file.h5", "w") as file:
            file.create_dataset("square", data=SQUARE.astype(">f8"), compression="gzip")
        run(4, read_hdf5)

    @unittest.skipUnless(importlib.util.find_spec("h5py"), "needs h5py")
    def test_writing_hdf5(self):
        import h5py
        run(4, write_hdf5_through_crashes)
        for name, model in ("square", SQUARE), ("scalar", 3), ("empty", np.zeros((0, 4))), ("records", RECORDS):
            with h5py.File(f"{name}.h5", "r") as file:
                assert (file[name].shape, file[name].dtype) == (np.shape(model), np.asarray(model).dtype)
                assert_array_equal(file[name][...], model)

    @unittest.skipUnless(importlib.util.find_spec("h5py"), "needs h5py")
    def test_hdf5_replaces_no_file(self):
        run(2, write_hdf5_while_the_name_is_taken)
        self.assertEqual(pathlib.Path("taken.h5").read_text(), "the user's")

    @unittest.skipUnless(importlib.util.find_spec("zarr") and importlib.util.find_spec("h5py"), "needs Zarr and h5py")
    def test_a_path_is_never_taken_for_a_url(self):
        run(2, write_under_odd_names)
        self.assertEqual((sorted(os.listdir()), os.listdir("run")), (sorted(["run", *ODD_NAMES]), []))

    @unittest.skipUnless(importlib.util.find_spec("zarr"), "needs Zarr")
    def test_zarr_is_safe_from_a_rank_that_wakes_late(self):
        run(1, create_zarr_again)

    @unittest.skipUnless(importlib.util.find_spec("zarr"), "needs Zarr")
    def test_zarr_is_synced(self):
        run(2, sync_zarr)

    @unittest.skipUnless(importlib.util.find_spec("h5py"), "needs h5py")
    def test_hdf5_is_synced_and_takes_nothing_that_is_printed(self):
        run(2, sync_hdf5_while_printing)

    def test_an_export_without_links_replaces_no_file_that_comes_after_its_last_look(self):
        draft, taken = pathlib.Path("draft"), pathlib.Path("taken")
        draft.write_text("ours")
        taken.write_text("the user's")
        with mock.patch.object(os, "link", side_effect=PermissionError), \
                mock.patch.object(os.path, "lexists", return_value=False):
            self.assertRaises(FileExistsError, datasets._publish, "draft", "taken")
            with mock.patch.object(datasets.files.libc, "renameat2", lambda *_: (ctypes.set_errno(errno.EINVAL), -1)[1]):
                self.assertRaises(FileExistsError, datasets._publish, "draft", "taken")
                datasets._publish("draft", "free")
        self.assertEqual({file.name: file.read_text() for file in pathlib.Path().iterdir()},
                         {"taken": "the user's", "free": "ours"})

    def test_an_export_without_links_goes_on_after_a_rank_that_had_claimed_the_name(self):
        for symlink, name in (os.symlink, "linked"), (mock.Mock(side_effect=PermissionError), "empty"):
            pathlib.Path("draft").write_text("ours")
            with mock.patch.multiple(os, link=mock.Mock(side_effect=PermissionError), symlink=symlink), \
                    mock.patch.object(datasets.files.libc, "renameat2", lambda *_: (ctypes.set_errno(errno.EINVAL), -1)[1]):
                with mock.patch.object(os, "rename", side_effect=SystemExit):
                    self.assertRaises(SystemExit, datasets._publish, "draft", name)
                self.assertEqual(pathlib.Path("linked").read_text(), "ours")
                datasets._publish("draft", name)
        self.assertEqual({file.name: file.read_text() for file in pathlib.Path().iterdir() if not file.is_symlink()},
                         {"linked": "ours", "empty": "ours"})

    @unittest.skipUnless(importlib.util.find_spec("h5py"), "needs h5py")
    def test_hdf5_on_a_full_disk_raises_and_does_no_more(self):
        run(1, write_hdf5_on_a_full_disk)

    def test_an_export_replaces_no_file_that_comes_after_its_last_look(self):
        draft, taken = pathlib.Path("draft"), pathlib.Path("taken")
        draft.write_text("ours")
        taken.write_text("the user's")
        with mock.patch.object(os.path, "lexists", return_value=False):
            self.assertRaises(FileExistsError, datasets._publish, "draft", "taken")
        with mock.patch.object(os, "link", side_effect=PermissionError):
            self.assertRaises(FileExistsError, datasets._publish, "draft", "taken")
            for _ in range(2):
                datasets._publish("draft", "free")
        self.assertRaises(FileNotFoundError, datasets._publish, "draft", "nowhere")
        self.assertEqual({file.name: file.read_text() for file in pathlib.Path().iterdir()},
                         {"taken": "the user's", "free": "ours"})


if __name__ == "__main__":
    if sys.argv[1:2] == ["--rank"]:
        with ferry.session(carry_on=True):
            globals()[sys.argv[2]]()
    else:
        unittest.main()
