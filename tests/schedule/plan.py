"""plan.py FOLDER CORES FLAVOUR...: writes the tests of these flavours, which are built, into one folder for ctest.

ctest runs as many at once as fit the machine by costs.tsv, and starts the longest first. See journal/ci-time.md.

There are two phases, because a lease makes every job with faults a test of time. The first has the tests that only
compute, and fills the machine: those labelled `no_faults`, and at a lower priority those labelled `no_jobs`. The second
has all others, and any that assert on time. It begins when the first has ended, whether that failed or not.
"""

import collections
import json
import math
import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SLOTS_PER_CORE = 10
LEAST_CORES = 0.3  # A test that mostly sleeps still works in bursts.
# A slower machine than that of costs.tsv needs the rest. On two cores, all but the lightest tests then run alone.
BOOKED_SHARE = 0.75
LINT_CORES = 8
FIRST_PHASE = "end_of_first_phase"
NAMES_OF_OTHERS = "DEPENDS", "FIXTURES_SETUP", "FIXTURES_REQUIRED", "FIXTURES_CLEANUP"

Need = collections.namedtuple("Need", "seconds cores mib")
Test = collections.namedtuple("Test", "name command properties")


def labels_of(test):
    return set(test.properties.get("LABELS", ()))


def if_it_works(*wrapper):
    return wrapper if subprocess.run([*wrapper, "test", "-e", HERE], capture_output=True).returncode == 0 else ()


def lines_of(file):
    return [line for line in file.read_text().splitlines() if line and not line.startswith("#")]


def listed(build, labels, wrapper=()):
    answer = subprocess.check_output([*wrapper, "ctest", "--test-dir", ROOT / build, "--show-only=json-v1", *labels])
    for test in json.loads(answer)["tests"]:
        properties = {each["name"]: each["value"] for each in test["properties"]}
        yield Test(test["name"], [*wrapper, *test.get("command", ["is-not-built"])], properties)


def tests_of(flavour):
    match flavour:
        case "plain":
            return listed("build", ["--label-exclude", "open"])
        case "open":
            return listed("build", ["--label-regex", "open"])
        case "conda":
            python = ROOT / "build-conda/bin/python3"
            return [test._replace(command=[python if Path(word).name == "python3" else word for word in test.command])
                    for test in tests_of("plain") if re.match(r"(Bindings|Example)\.Python", test.name)]
        case "lean":
            command = [ROOT / "tests/portability/lean-build", ROOT / "build-lean"]
            return [Test("lean", command, {"LABELS": ["no_faults"]})]
        case "lint":
            command = ["env", f"CMAKE_BUILD_PARALLEL_LEVEL={LINT_CORES}", ROOT / "scripts/lint"]
            return [Test("lint", command, {"PROCESSORS": LINT_CORES, "TIMEOUT": 3600, "LABELS": ["no_jobs"]})]
    # GCC 12's sanitizers cannot start under the wider address randomisation of newer kernels.
    return listed(f"build-{flavour}", ["--label-exclude", "unsanitized"], if_it_works("setarch", "-R"))


def suffix_of(flavour):
    return f"@{flavour}" if flavour in ("asan", "tsan", "conda") else ""


def measured_needs(file, least_cores):
    rows = (line.split("\t") for line in lines_of(file))
    return {name: Need(float(seconds), max(least_cores, float(cpu) / max(0.1, float(seconds))), int(mib))
            for name, seconds, cpu, mib in rows}


def available_mib():
    return int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) // 1024


def quoted(value):
    text = ";".join(each.replace(";", "\\;") for each in value) if isinstance(value, list) else value
    return f"[====[{text}]====]"


def starts_in_build(test):
    """Tests that share a fixture may share files too, so they stay where they are."""
    folder = Path(test.properties.get("WORKING_DIRECTORY", ROOT)).resolve()
    return (any(folder.is_relative_to(build.resolve()) for build in ROOT.glob("build*"))
            and not any(key.startswith("FIXTURES") for key in test.properties))


class Pool:
    """A folder for ctest, whose tests may book so many cores in all."""

    def __init__(self, folder, cores, needs):
        self.folder, self.needs = Path(folder).resolve(), needs
        self.slots = {"cores": max(1, int(cores)) * SLOTS_PER_CORE, "memory": available_mib() * 3 // 4}
        self.timed, self.alone = re.compile("|".join(lines_of(HERE / "timed"))), lines_of(HERE / "alone")
        self.apart = if_it_works(sys.executable, "-IS", HERE / "apart")
        self.lines = [f"set(CTEST_RESOURCE_SPEC_FILE {quoted(self.folder / 'resources.json')})"]

    def only_computes(self, test):
        return (labels_of(test) & {"no_faults", "no_jobs"} and not self.timed.match(test.name)
                and test.name not in self.alone)

    def add(self, test, suffix, shown, run="", share=1, after=()):
        """The suffix is that of its name in costs.tsv. Its name here ends in `shown`, and then in `run`.

        It books that share of the cores that it needs, and comes after those fixtures.
        """
        properties = dict(test.properties)
        unmeasured = Need(seconds=60, cores=max(2, properties.pop("PROCESSORS", 1)), mib=2048)
        need = self.needs.get(test.name + suffix, unmeasured)
        priority = ["nice", "-n", "15" if "no_jobs" in labels_of(test) else "5"]
        if self.timed.match(test.name):
            need, priority = need._replace(cores=need.cores + 1), []
        wanted = {"cores": math.ceil(need.cores * share * SLOTS_PER_CORE), "memory": max(256, need.mib)}
        if test.name in self.alone:
            need, wanted["cores"] = need._replace(cores=self.slots["cores"] / SLOTS_PER_CORE), self.slots["cores"]
        properties |= {key: [other + shown for other in properties[key]]
                       for key in NAMES_OF_OTHERS if key in properties}
        if after:
            properties["FIXTURES_REQUIRED"] = [*properties.get("FIXTURES_REQUIRED", ()), *after]
        # A wide test that came late would see every core that is freed go to a narrow one.
        properties["COST"] = need.seconds * max(1, need.cores)
        properties["RESOURCE_GROUPS"] = ",".join(f"{kind}:{min(wanted[kind], self.slots[kind])}" for kind in wanted)

        elsewhere = ["env", "--chdir=/var/tmp", "PWD=/var/tmp"] if self.apart and starts_in_build(test) else []
        if not self.apart:  # It would meet its own ports, files and jobs.
            properties["RESOURCE_LOCK"] = [test.name]
        measure = [sys.executable, "-I", HERE / "measure.py", self.folder / "costs.tsv", test.name + suffix]
        command = [*self.apart, *elsewhere, *priority, *measure, *test.command]
        self.add_as_it_is(Test(test.name + shown + run, command, properties))

    def add_as_it_is(self, test):
        settings = " ".join(f"{key} {quoted(value)}" for key, value in test.properties.items())
        self.lines += [f"add_test({' '.join(map(quoted, [test.name, *test.command]))})",
                       f"set_tests_properties({quoted(test.name)} PROPERTIES {settings})"]

    def write(self):
        self.folder.mkdir(parents=True, exist_ok=True)
        (self.folder / "costs.tsv").write_text("")
        resources = {kind: [{"id": "0", "slots": count}] for kind, count in self.slots.items()}
        machine = {"version": {"major": 1, "minor": 0}, "local": [resources]}
        (self.folder / "resources.json").write_text(json.dumps(machine))
        (self.folder / "CTestTestfile.cmake").write_text("\n".join(self.lines) + "\n")


def main(folder, cores, *flavours):
    pool = Pool(folder, int(cores) * BOOKED_SHARE, measured_needs(HERE / "costs.tsv", LEAST_CORES))
    first = []
    for flavour in flavours:
        suffix = suffix_of(flavour)
        shown = suffix if len(flavours) > 1 else ""
        for test in tests_of(flavour):
            if pool.only_computes(test):
                pool.add(test, suffix, shown, share=BOOKED_SHARE)
                first.append(test.name + shown)
            else:
                pool.add(test, suffix, shown, after=[FIRST_PHASE])
    if first:  # As a fixture it is run whichever tests ctest is told to choose.
        pool.add_as_it_is(Test(FIRST_PHASE, ["true"], {"DEPENDS": first, "FIXTURES_SETUP": FIRST_PHASE}))
    pool.write()


if __name__ == "__main__":
    main(*sys.argv[1:])
