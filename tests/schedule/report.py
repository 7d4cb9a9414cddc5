"""report.py POOL [CTEST OPTION...]: runs the tests in that folder, and ends with an excerpt of each failure's output.

Whoever sees only the end of a long run then learns why it has failed.
"""

import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

REPORT = "report.xml"
LAST_LINES, FIRST_LINES, WIDTH, MOST_EXCERPTS = 20, 8, 300, 10
# GoogleTest and the sanitizers go on for long after these.
COMPLAINT = re.compile(r": Failure$|(ERROR|WARNING): \w+Sanitizer|: runtime error: ")


class Result(NamedTuple):
    name: str
    verdict: str  # passed, skipped or failed
    output: str


def ctest_for(pool: Path) -> list[str]:
    """What limits the number of tests at a time is their cores and memory, and not --parallel."""
    return ["ctest", "--test-dir", str(pool), "--parallel", "1000", "--timeout", "300", "--output-junit", REPORT,
            "--test-output-size-failed", str(1 << 24)]


def results(pool: Path) -> Iterator[Result]:
    for case in ElementTree.parse(pool / REPORT).iter("testcase"):
        verdict = "passed" if case.get("status") == "run" else "failed"
        if any(skipped.get("message", "").startswith("SKIP_") for skipped in case.iter("skipped")):
            verdict = "skipped"
        yield Result(case.attrib["name"], verdict, case.findtext("system-out", ""))


def excerpt(output: str) -> list[str]:
    lines = [line[:WIDTH] for line in output.splitlines() if line.strip()]
    earlier, last = lines[:-LAST_LINES], lines[-LAST_LINES:]
    complaint = next((number for number, line in enumerate(earlier) if COMPLAINT.search(line)), len(earlier))
    return [*earlier[complaint:complaint + FIRST_LINES], "...", *last] if earlier else last


def main(pool: Path, options: list[str]) -> int:
    (pool / REPORT).unlink(missing_ok=True)
    status = subprocess.call([*ctest_for(pool), *options])
    if status != 0 and (pool / REPORT).exists():
        failures = [result for result in results(pool) if result.verdict == "failed"]
        for failure in failures[:MOST_EXCERPTS]:
            print(f"\nThe output of {failure.name}:", *excerpt(failure.output), sep="\n    ")
        if failures:
            print("\nFailed:", *(failure.name for failure in failures), sep="\n    ")
    return status


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
