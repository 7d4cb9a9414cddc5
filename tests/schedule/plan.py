"""plan.py FOLDER CORES FLAVOUR...: writes the tests of these flavours, which are built, into one folder for ctest.

ctest runs as many at once as fit the machine by costs.tsv, and starts the longest first. See journal/ci-time.md.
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
LINT_CORES = 4
NAMES_OF_OTHERS = "DEPENDS", "FIXTURES_SETUP", "FIXTURES_REQUIRED", "FIXTURES_CLEANUP"

Need = collections.namedtuple("Need", "seconds cores mib")


def if_it_works(*wrapper):
    return wrapper if subprocess.run([*wrapper, "test", "-e", HERE], capture_output=True).returncode == 0 else ()


def lines_of(file):
    return [line for line in file.read_text().splitlines() if line and not line.startswith("#")]


def listed(build, labels, wrapper=()):
    answer = subprocess.check_output([*wrapper, "ctest", "--test-dir", ROOT / build, "--show-only=json-v1", *labels])
    for test in json.loads(answer)["tests"]:
        yield test["name"], [*wrapper, *test["command"]], {each["name"]: each["value"] for each in test["properties"]}


def tests_of(flavour):
    """Each test's name, command and properties."""
    match flavour:
        case "plain":
            return listed("build", ["--label-exclude", "open"])
        case "open":
            return listed("build", ["--label-regex", "open"])
        case "conda":
            python = ROOT / "build-conda/bin/python3"
            return [(name, [python if Path(word).name == "python3" else word for word in command], properties)
                    for name, command, properties in tests_of("plain") if re.match(r"(Bindings|Example)\.Python", name)]
        case "lean":
            return [("lean", [ROOT / "tests/portability/lean-build", ROOT / "build-lean"], {})]
        case "lint":
            command = ["env", f"CMAKE_BUILD_PARALLEL_LEVEL={LINT_CORES}", ROOT / "scripts/lint"]
            return [("lint", command, {"PROCESSORS": LINT_CORES, "TIMEOUT": 3600})]
    # GCC 12's sanitizers cannot start under the wider address randomisation of newer kernels.
    return listed(f"build-{flavour}", ["--label-exclude", "unsanitized"], if_it_works("setarch", "-R"))


def measured_needs():
    rows = (line.split("\t") for line in lines_of(HERE / "costs.tsv"))
    return {name: Need(float(seconds), max(LEAST_CORES, float(cpu) / max(0.1, float(seconds))), int(mib))
            for name, seconds, cpu, mib in rows}


def available_mib():
    return int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) // 1024


def quoted(value):
    text = ";".join(each.replace(";", "\\;") for each in value) if isinstance(value, list) else value
    return f"[====[{text}]====]"


def main(folder, cores, *flavours):
    folder = Path(folder).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "costs.tsv").unlink(missing_ok=True)
    slots = {"cores": max(1, int(int(cores) * BOOKED_SHARE)) * SLOTS_PER_CORE, "memory": available_mib() * 3 // 4}
    resources = {kind: [{"id": "0", "slots": count}] for kind, count in slots.items()}
    (folder / "resources.json").write_text(json.dumps({"version": {"major": 1, "minor": 0}, "local": [resources]}))

    needs, timed, apart = measured_needs(), re.compile("|".join(lines_of(HERE / "timed"))), if_it_works(HERE / "apart")
    alone = lines_of(HERE / "alone")
    with open(folder / "CTestTestfile.cmake", "w") as plan:
        print(f"set(CTEST_RESOURCE_SPEC_FILE {quoted(folder / 'resources.json')})", file=plan)
        for flavour in flavours:
            suffix = f"@{flavour}" if flavour in ("asan", "tsan", "conda") else ""
            shown = suffix if len(flavours) > 1 else ""
            for name, command, properties in tests_of(flavour):
                unmeasured = Need(seconds=60, cores=max(2, properties.pop("PROCESSORS", 1)), mib=2048)
                need, priority = needs.get(name + suffix, unmeasured), ["nice", "-n", "5"]
                if timed.match(name):
                    need, priority = need._replace(cores=need.cores + 1), []
                if name in alone:
                    need = need._replace(cores=int(cores))
                wanted = {"cores": math.ceil(need.cores * SLOTS_PER_CORE), "memory": max(256, need.mib)}
                properties |= {key: [other + shown for other in properties[key]]
                               for key in NAMES_OF_OTHERS if key in properties}
                properties |= {
                    # A wide test that came late would see every core that is freed go to a narrow one.
                    "COST": need.seconds * max(1, need.cores),
                    # `ferry status` finds a job by its name in every namespace, so no test runs beside itself.
                    "RESOURCE_LOCK": [name, *properties.get("RESOURCE_LOCK", [])],
                    "RESOURCE_GROUPS": ",".join(f"{kind}:{min(wanted[kind], slots[kind])}" for kind in slots),
                }
                measure = [sys.executable, "-I", HERE / "measure.py", folder / "costs.tsv", name + suffix]
                words = [name + shown, *apart, *priority, *measure, *command]
                print(f"add_test({' '.join(map(quoted, words))})", file=plan)
                settings = " ".join(f"{key} {quoted(value)}" for key, value in properties.items())
                print(f"set_tests_properties({quoted(name + shown)} PROPERTIES {settings})", file=plan)


if __name__ == "__main__":
    main(*sys.argv[1:])
