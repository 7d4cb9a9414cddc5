"""A test's verdict in the pool is the one that ctest gives it in its own build, and the pool keeps to its cores."""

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
set_tests_properties(hangs PROPERTIES TIMEOUT 1)
add_test(needs_fixture rm made)
add_test(makes_fixture touch made)
set_tests_properties(needs_fixture PROPERTIES FIXTURES_REQUIRED made)
set_tests_properties(makes_fixture PROPERTIES FIXTURES_SETUP made)
"""
ALONE = 'add_test({} sh -c "mkdir ../taken && sleep 0.2 && rmdir ../taken")\n'


class Pool(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(Path(__file__).parent, self.root / "tests/schedule")

    def build(self, folder, tests):
        (self.root / folder).mkdir()
        (self.root / folder / "CTestTestfile.cmake").write_text(tests)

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
        self.assertEqual([list(own.values()).count(each) for each in ("Passed", "Skipped", "Failed")], [6, 1, 6])
        self.assertEqual(self.pool(32, "plain", "asan"), own | {f"{name}@asan": own[name] for name in own})

    def test_on_two_cores_unmeasured_tests_run_alone(self):
        self.build("build", "".join(map(ALONE.format, "abc")))
        self.assertEqual(self.pool(2, "plain"), dict.fromkeys("abc", "Passed"))

    def test_no_test_runs_beside_itself(self):
        self.build("build", ALONE.format("a"))
        self.build("build-tsan", ALONE.format("a"))
        self.assertEqual(self.pool(32, "plain", "tsan"), {"a": "Passed", "a@tsan": "Passed"})


if __name__ == "__main__":
    unittest.main()
