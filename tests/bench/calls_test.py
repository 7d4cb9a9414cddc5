"""calls_test.py FERRY TEST...: `ferry bench calls` has a row for every public call, and tells the truth."""

import inspect
import json
import os
import re
import subprocess
import sys
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FERRY = Path(sys.argv.pop(1))
PROGRAMS = FERRY.parents[1] / "libexec/ferry-calls"
QUICK = ["--nodes=2", "--ranks-per-node=2", "--seconds=0.001", "--large-kib=16"]

ONCE = "a process joins one job, and the row of the work 'start' times the call that this one makes"
AFTER_A_FAULT = "it has work to do only after a timeout"
# The calls that have no row, and why.
EXCUSED = {
    "C": {
        "ferry_init_with ferry_init_mpi": "libarmci's row of the work 'start' makes them",
        "ferry_resume": AFTER_A_FAULT,
        "ferry_set_progress": "it stores a pointer",
        "ferry_refuse_next_save": "it sets a flag, whose effect is that a save fails",
    },
    "Fortran": {"ferry_init_with": "it only passes its argument to C's", "ferry_resume": AFTER_A_FAULT,
                "ferry_set_progress": "it is C's"},
    "Python": {"session": ONCE, "GlobalArray.__imatmul__": "it is always refused"},
    "libarmci": {
        "ARMCI_Init_args ARMCI_Init_thread ARMCI_Init_thread_comm ARMCI_Init_mpi_comm": ONCE,
        "ARMCI_Error armci_msg_abort": "it ends the job",
        "ARMCI_Cleanup ARMCI_Set_shm_limit ARMCIX_Progress": "it does nothing",
        "ARMCI_SET_AGGREGATE_HANDLE ARMCI_UNSET_AGGREGATE_HANDLE": "it does nothing",
        "ARMCI_Malloc_memdev ARMCI_Malloc_group_memdev ARMCI_Free_memdev parmci_msg_barrier parmci_msg_group_barrier":
            "it is another name for a call that has a row",
    },
}


def bench(*arguments, python=sys.executable, **options):
    command = [FERRY, "bench", "calls", f"--python={python}", *arguments]
    return subprocess.run(command, capture_output=True, text=True, **options)


def table(*arguments):
    result = bench("--json", *arguments)
    assert result.returncode == 0, result.stdout[-2000:] + result.stderr
    return json.loads(result.stdout)


def declared_in(*headers):
    text = re.sub(r"(?s)/\*.*?\*/", "", "".join(header.read_text() for header in headers))
    return {name for name in re.findall(r"(?m)^\w[\w *]*?[ *](\w+)\(", text) if not name.endswith("_")}


def fortran_calls():
    sources = "".join(path.read_text() for path in (ROOT / "bindings/fortran").glob("*.f90"))
    types = set(re.findall(r"(?m)^ *type\b[^:\n]*:: (\w+)$", sources)) & set(re.findall(r"type\((\w+)\)", sources))
    typed = (ROOT / "bindings/fortran/typed.inc").read_text().replace("&\n", "")
    module = (ROOT / "bindings/fortran/ferry.f90").read_text().replace("&\n", "")
    lists = re.findall(r"(?m)^ *public ::(.*)", typed) + re.findall(r"(?m)^ *use \w+, only:(.*)", module)
    return set(re.findall(r"\bferry_\w+", " ".join(lists))) - types


def python_calls():
    """Functions, methods, indexing and arithmetic. A view's arithmetic is NumPy's, on what __array__ gets."""
    import ferry
    verbs = "add sub mul truediv floordiv mod pow matmul and or xor lshift rshift divmod".split()
    arithmetic = {f"__{side}{verb}__" for verb in verbs for side in ("", "r", "i")}
    arithmetic |= {"__neg__", "__pos__", "__abs__", "__invert__"}
    calls = {f"linalg.{name}" for name in ferry.linalg.__all__}
    calls |= {f"GlobalArray.__{comparison}__" for comparison in "lt le gt ge eq ne".split()}
    for name, thing in [*((name, getattr(ferry, name)) for name in ferry.__all__), ("Pool", ferry.pool.Pool)]:
        if not inspect.isclass(thing):
            calls |= {name} if callable(thing) else set()
        elif not issubclass(thing, BaseException):
            operators = {"__getitem__", "__setitem__", "__array__"} | (set() if name == "RemoteArray" else arithmetic)
            for member, method in inspect.getmembers(thing, inspect.isfunction):
                is_ours = method.__module__.startswith("ferry") and method.__name__ != "_refuse"
                if is_ours and (member in operators or not member.startswith("_")):
                    calls.add(f"{name}.{member}")
    return calls


class Coverage(unittest.TestCase):
    def check(self, interface, public):
        rows = table("--list", f"--only=^{interface} ")["rows"]
        timed = {call for row in rows for call in re.sub(r"\(.*\)", "", row["calls"]).split()}
        excused = set(" ".join(EXCUSED[interface]).split())
        self.assertEqual(public - timed - excused, set(), "give each a row in apps/bench/calls, or a reason here")
        self.assertEqual((timed | excused) - public, set(), "these are not public")
        self.assertEqual(timed & excused, set(), "these need no excuse")
        return timed

    def check_that_it_links(self, program, calls):
        symbols = subprocess.check_output(["nm", "--undefined-only", PROGRAMS / program], text=True).split()
        self.assertEqual(calls - set(symbols), set(), "rows name these, but do not call them")

    def test_c(self):
        self.check_that_it_links("calls-c", self.check("C", declared_in(*(ROOT / "include").glob("*.h"))))

    @unittest.skipUnless((FERRY.parents[1] / "lib/libferry_fortran.so").exists(), "not built")
    def test_fortran(self):
        self.check("Fortran", fortran_calls())

    def test_python(self):
        self.check("Python", python_calls())

    @unittest.skipUnless((FERRY.parents[1] / "lib/libferry-armci-openmpi.so").exists(), "not built")
    def test_libarmci(self):
        public = declared_in(*(ROOT / "src/armci/include").glob("*.h"))
        self.check_that_it_links("calls-armci", self.check("libarmci", public))

    def test_a_filter_and_a_seed_choose_the_rows_and_their_sizes(self):
        def inputs(seed):
            return [row["input"] for row in table("--list", "--only=^C far .* ferry_get$", f"--seed={seed}")["rows"]]
        self.assertEqual(len(inputs(1)), 2)
        self.assertEqual(inputs(1), inputs(1))
        self.assertNotEqual(inputs(1), inputs(2))

    def test_mistakes_are_named(self):
        for arguments, words in [(["--only=nothing like it"], "no row matches"), (["--only=("], "regular expression"),
                                 (["--nodes=1"], "at least 2 nodes"), (["latency"], "alone")]:
            result = bench(*arguments)
            self.assertNotEqual(result.returncode, 0)
            self.assertIn(words, result.stderr)

    def test_a_missing_interface_is_left_out_with_a_word(self):
        result = bench("--list", python="/no/python")
        self.assertEqual(result.returncode, 0)
        self.assertRegex(result.stdout, r"(?s)^C .*\nPython is left out: .*/no/python")


class QuickRun(unittest.TestCase):
    def test_every_row_is_timed_and_right_and_the_worst_is_first(self):
        result = table(*QUICK)
        has_mpi = not any(note.startswith("MPI is left out") for note in result["notes"])
        self.assertEqual([note for note in result["notes"] if not re.match("(MPI|libarmci) is left out", note)], [])
        listed = [row for row in table("--list", *QUICK)["rows"] if has_mpi or row["interface"] != "libarmci"]
        self.assertEqual(len(result["rows"]), len(listed))
        for row in result["rows"]:
            self.assertTrue(row["verified"] and row["us"] > 0, row)
            if has_mpi or row["reference"] != "MPI":
                self.assertAlmostEqual(row["ratio"], row["us"] / row["reference_us"], msg=row)
        ratios = [row["ratio"] or 0 for row in result["rows"]]
        self.assertEqual(ratios, sorted(ratios, reverse=True))

    def test_a_wrong_answer_comes_first_and_fails_the_run(self):
        only = "--only=^(C|Fortran) near-unmirrored large (get|put|accumulate|get scattered) "
        result = bench("--json", only, *QUICK, env=os.environ | {"LD_PRELOAD": os.environ["SHORT_TRANSFERS"]})
        rows = json.loads(result.stdout)["rows"]
        wrong = [row["calls"] for row in rows if not row["verified"]]
        self.assertEqual(result.returncode, 1)
        self.assertEqual(sorted(wrong), ["ferry_accumulate"] * 2 + ["ferry_get_vector"] * 2)
        self.assertEqual([row["calls"] for row in rows[:4]], wrong)


if __name__ == "__main__":
    unittest.main()
