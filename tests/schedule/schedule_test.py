"""A test's verdict in the pool is the one that ctest gives it in its own build, and the pool keeps to its cores."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

VERDICTS = r"""
add_test(passes true)
add_test(fails false)
add_test(skips sh -c "exit 77")
set_tests_properties(skips PROPERTIES SKIP_RETURN_CODE 77)
add_test(fails_as_expected false)
add_test(passes_unexpectedly true)
add_test(crashes_though_expected_to_fail sh -c "kill -SEGV $$")
set_tests_properties(fails_as_expected passes_unexpectedly crashes_though_expected_to_fail PROPERTIES WILL_FAIL ON)
add_test(prints sh -c "echo 'a [b]'; false")
add_test(prints_nothing true)
add_test(prints_and_crashes sh -c "echo 'a [b]'; kill -ABRT $$")
set_tests_properties(prints prints_nothing prints_and_crashes PROPERTIES PASS_REGULAR_EXPRESSION "a \\[b]")
add_test(has_settings sh -c [[test "$A,$B,$1" = '1,2 3,"x;y"']] sh [["x;y"]])
set_tests_properties(has_settings PROPERTIES ENVIRONMENT A=1 ENVIRONMENT_MODIFICATION "B=set:2 3")
add_test(hangs sleep 60)
add_test(leaves_a_process sh -c "sleep 5 &")
set_tests_properties(hangs leaves_a_process PROPERTIES TIMEOUT 1)
add_test(needs_fixture rm made)
add_test(makes_fixture touch made)
set_tests_properties(needs_fixture PROPERTIES FIXTURES_REQUIRED made)
set_tests_properties(makes_fixture PROPERTIES FIXTURES_SETUP made)
"""
ALONE = 'add_test({} sh -c "mkdir @ROOT@/taken && sleep 0.2 && rmdir @ROOT@/taken")\n'
PHASES = r"""
add_test(with_faults test -e @ROOT@/computed)
add_test(computes sh -c "sleep 1; touch @ROOT@/computed; false")
set_tests_properties(computes PROPERTIES LABELS no_jobs)
"""
TWIN = r"""
add_test(twin sh -c [[mkdir mine /tmp/mine /run/mine /dev/shm/mine || exit; mktemp @ROOT@/here.XXX
  until test $(ls @ROOT@/here.* | wc -l) = 2; do sleep 0.1; done; test $(pgrep -fc '^[^ ]* -I .*measure') = 1]])
set_tests_properties(twin PROPERTIES TIMEOUT 60)
"""
RARELY = r"""
add_test(rarely sh -c [[for n in 1 2 3 4 5; do mkdir @ROOT@/$n 2>&- && break; done; test $n != 3 || ! echo the third]])
"""
EXCERPTS = r"""
add_test(long sh -c [[echo early; echo 'a.cpp:1: Failure'; seq 100000; printf 'last \033\377 words'; false]])
add_test(passes echo harmless)
add_test(skips sh -c "echo harmless; exit 77")
set_tests_properties(skips PROPERTIES SKIP_RETURN_CODE 77)
"""
CASES = """
add_test(a @ROOT@/build/cases --gtest_filter=Suite.A)
add_test(b @ROOT@/build/cases --gtest_filter=Of/Suite.B/0)
add_test(all @ROOT@/build/cases)
add_test(old sh @ROOT@/tests/old.sh)
add_test(new sh @ROOT@/tests/new.sh)
"""
SOURCE = "void helper();\n\nTEST(Suite, A) { first(); }\n\nTEST_P(Suite, B) {\n  second();\n}\n"


class Pool(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(Path(__file__).parent, self.root / "tests/schedule")

    def build(self, folder, tests):
        (self.root / folder).mkdir()
        (self.root / folder / "CTestTestfile.cmake").write_text(tests.replace("@ROOT@", str(self.root)))

    def needs_root(self):
        if subprocess.run([self.root / "tests/schedule/apart", "true"], capture_output=True).returncode != 0:
            self.skipTest("there are no namespaces")

    def verdicts(self, folder):
        printed = subprocess.run(["ctest", "-j100"], cwd=self.root / folder, capture_output=True, text=True).stdout
        found = re.findall(r"Test +#\d+: (\S+) \.+[ *]*(\w+)", printed)
        return {name: verdict if verdict in ("Passed", "Skipped") else "Failed" for name, verdict in found}

    def pool(self, cores, *flavours):
        subprocess.run([sys.executable, "tests/schedule/plan.py", "pool", str(cores), *flavours], cwd=self.root,
                       check=True)
        return self.verdicts("pool")

    def test_verdicts_are_unchanged(self):
        self.build("build", VERDICTS)
        self.build("build-asan", VERDICTS)
        own = self.verdicts("build")
        self.assertEqual([list(own.values()).count(each) for each in ("Passed", "Skipped", "Failed")], [6, 1, 7])
        self.assertEqual(self.pool(32, "plain", "asan"), own | {f"{name}@asan": own[name] for name in own})

    def test_on_two_cores_unmeasured_tests_run_alone(self):
        self.build("build", "".join(map(ALONE.format, "abc")))
        self.assertEqual(self.pool(2, "plain"), dict.fromkeys("abc", "Passed"))

    def test_without_namespaces_no_test_runs_beside_itself(self):
        (self.root / "tests/schedule/apart").write_text("raise SystemExit(1)")
        self.build("build", ALONE.format("a"))
        self.build("build-tsan", ALONE.format("a"))
        self.assertEqual(self.pool(32, "plain", "tsan"), {"a": "Passed", "a@tsan": "Passed"})

    def test_the_second_phase_follows_the_first_though_that_fails(self):
        self.build("build", PHASES)
        self.assertEqual(self.pool(32, "plain"),
                         {"computes": "Failed", "end_of_first_phase": "Passed", "with_faults": "Passed"})

    def test_a_test_meets_nothing_of_its_twin(self):
        self.needs_root()
        self.build("build", TWIN)
        self.build("build-tsan", TWIN)
        self.assertEqual(self.pool(32, "plain", "tsan"), {"twin": "Passed", "twin@tsan": "Passed"})

    def test_a_run_ends_with_excerpts_of_its_failures(self):
        self.build("build", EXCERPTS)
        said = subprocess.run([sys.executable, "tests/schedule/report.py", "build"], cwd=self.root, capture_output=True,
                              text=True)
        self.assertNotEqual(said.returncode, 0)
        end = said.stdout.partition("The following tests FAILED")[2]
        self.assertRegex(end, r"output of long:\s+a.cpp:1: Failure[^:]*100000\s+last .* words\s+Failed:\s+long\n$")
        self.assertLess(end.count("\n"), 40)

    def test_stress_counts_and_keeps_failures(self):
        self.build("build", RARELY)
        said = subprocess.run([sys.executable, "tests/schedule/stress.py", "--runs", "5", "rarely"], cwd=self.root,
                              capture_output=True, text=True)
        self.assertEqual(said.returncode, 1)
        self.assertIn("rarely: 4 passed, 1 failed", said.stdout)
        self.assertEqual([log.read_text() for log in self.root.glob("build-tests/*/*.log")], ["the third\n"])

    def test_stress_finds_changed_tests(self):
        self.build("build", CASES)
        source = self.root / "tests/cases.cpp"
        compiled = [{"file": str(source), "command": "c++ -o CMakeFiles/cases.dir/cases.cpp.o"}]
        (self.root / "build/compile_commands.json").write_text(json.dumps(compiled))
        (self.root / "build/cases").symlink_to(shutil.which("true"))
        (self.root / "tests/old.sh").touch()
        source.write_text(SOURCE)
        subprocess.run("git init -qb main && git add tests && git -c user.name=a -c user.email=a commit -qm a",
                       shell=True, cwd=self.root, check=True)
        (self.root / "tests/new.sh").touch()
        for changed, tests in ("second", ["b", "all", "new"]), ("helper", ["a", "b", "all", "new"]):
            source.write_text(SOURCE.replace(changed, "changed"))
            said = subprocess.check_output([sys.executable, "-B", "tests/schedule/stress.py", "--list"], cwd=self.root)
            self.assertEqual(said.decode().split(), tests)


if __name__ == "__main__":
    unittest.main()
