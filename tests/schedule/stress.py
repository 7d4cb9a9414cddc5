"""Runs tests many times, many at once and beside busy loops, to find those that fail now and then. It builds nothing.

Without a pattern it takes each test that starts real processes, and is new or changed. It keeps to the cores that it
may use, as under taskset. Each test first runs once without the loops, which shows how many fit those cores.
"""

import argparse
import collections
import contextlib
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import changes
import plan
import report

LEAST_CORES = 0.15


def options():
    parser = argparse.ArgumentParser(prog="scripts/stress", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", help="a regular expression for part of a test's name")
    parser.add_argument("--runs", type=int, default=300, help="of each test (300)")
    parser.add_argument("--since", default="main", metavar="COMMIT", help="what changes are counted from (main)")
    parser.add_argument("--flavour", default="plain", choices=["plain", "asan", "tsan", "open", "conda"])
    parser.add_argument("--list", action="store_true", help="only name the tests")
    return parser.parse_args()


def choose(tests, asked):
    if asked.patterns:
        for pattern in asked.patterns:
            if not any(re.search(pattern, test.name) for test in tests):
                sys.exit(f"stress: no test of the flavour {asked.flavour} matches {pattern}. Is it built?")
        return [test for test in tests if any(re.search(pattern, test.name) for pattern in asked.patterns)]
    names, untraced = changes.changed_tests(tests, changes.git("merge-base", asked.since, "HEAD").strip())
    if untraced:
        print("stress: name the tests that use these changed files yourself:", *untraced, file=sys.stderr)
    return [test for test in tests if test.name in names and "no_jobs" not in plan.labels_of(test)]


@contextlib.contextmanager
def busy_loops(count):
    loop = ["setpriv", "--pdeathsig", "KILL", "nice", "-n", "5", "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(loop) for _ in range(count)]
    try:
        yield
    finally:
        for each in loops:
            each.kill()
            each.wait()


def run(pool, tests, fixtures, suffix, numbers):
    """Yields the name and the verdict of each run, and leaves the output of those that fail beside the pool."""
    for test in fixtures:
        pool.add(test, suffix, "")
    for number in numbers:
        for test in tests:
            pool.add(test, suffix, "", f"~{number}")
    pool.write()
    ctest = report.ctest_for(pool.folder)
    with subprocess.Popen(ctest, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as running:
        for line in running.stdout:
            if "***" in line and "***Skipped" not in line:
                print(line, end="", flush=True)
    for name, verdict, output in report.results(pool.folder):
        if verdict == "failed":
            (pool.folder.parent / f"{name.replace('/', '_')[-200:]}.log").write_text(output)
        if "~" in name:
            yield name.rpartition("~")[0], verdict


def main(asked):
    known = list(plan.tests_of(asked.flavour))
    tests = [test for test in choose(known, asked) if "FIXTURES_SETUP" not in test.properties]
    if asked.list or not tests:
        print("\n".join(test.name for test in tests) or "stress: there is no test to run")
        return 0
    required = {fixture for test in tests for fixture in test.properties.get("FIXTURES_REQUIRED", ())}
    fixtures = [test for test in known if required.intersection(test.properties.get("FIXTURES_SETUP", ()))]
    cores, suffix = len(os.sched_getaffinity(0)), plan.suffix_of(asked.flavour)
    (plan.ROOT / "build-tests").mkdir(exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="stress-", dir=plan.ROOT / "build-tests"))

    print(f"stress: {asked.runs} runs of each of {len(tests)} tests on {cores} cores, in {folder}", flush=True)
    first = plan.Pool(folder / "first", cores, plan.measured_needs(plan.HERE / "costs.tsv", LEAST_CORES))
    verdicts = list(run(first, tests, fixtures, suffix, [1]))
    passed = [test for test in tests if (test.name, "passed") in verdicts]
    if passed and asked.runs > 1:
        rest = plan.Pool(folder / "rest", cores, plan.measured_needs(first.folder / "costs.tsv", LEAST_CORES))
        with busy_loops(cores // 2):
            verdicts += run(rest, passed, fixtures, suffix, range(2, asked.runs + 1))

    for test in tests:
        counts = collections.Counter(verdict for name, verdict in verdicts if name == test.name)
        print(f"{test.name}:", ", ".join(f"{count} {verdict}" for verdict, count in counts.items()))
    if failed := any(verdict == "failed" for _, verdict in verdicts):
        print(f"stress: the output of each failure is in {folder}")
    return int(failed)


if __name__ == "__main__":
    sys.exit(main(options()))
