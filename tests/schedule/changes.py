"""Finds the tests that are new or changed since a commit."""

import fnmatch
import json
import re
import subprocess
from pathlib import Path

from plan import ROOT

TESTS_FOLDERS = "tests", "check", "rig"
CASE = re.compile(r"^\w*TEST\w*\(\s*(\w+),\s*(\w+)\).*?(?:^}|}\n\n|\Z)", re.MULTILINE | re.DOTALL)


def git(*arguments):
    return subprocess.check_output(["git", "-C", ROOT, *arguments], text=True, errors="replace")


def changed_lines(commit):
    """The numbers of the lines that are new, or precede deleted ones, in each file, whether committed or not."""
    new = git("ls-files", "--others", "--exclude-standard", *TESTS_FOLDERS)
    changed = git("diff", "--name-only", "--no-renames", "--diff-filter=d", commit, "--", *TESTS_FOLDERS)
    lines = {ROOT / name: set(range(1, (ROOT / name).read_bytes().count(b"\n") + 2)) for name in new.splitlines()}
    for name in changed.splitlines():
        hunks = re.findall(r"^@@ \S+ \+(\d+),?(\d*)", git("diff", "--unified=0", commit, "--", name), re.MULTILINE)
        lines[ROOT / name] = {int(first) + step for first, count in hunks for step in range(max(1, int(count or 1)))}
    return lines


def changed_cases(source, lines):
    """GoogleTest's names of the changed cases. A change outside of them, as to a helper, counts for all in the file."""
    text = source.read_text()
    spans = {f"{case[1]}.{case[2]}": range(text.count("\n", 0, case.start()) + 1, text.count("\n", 0, case.end()) + 2)
             for case in CASE.finditer(text)}
    code = {number for number, line in enumerate(text.split("\n"), 1) if not re.match(r"\s*($|//)", line)}
    if (lines & code).difference(*spans.values()):
        return list(spans)
    return [case for case, span in spans.items() if lines.intersection(span)]


def runs_case(test, case):
    filters = [word.partition("=")[2] for word in map(str, test.command) if word.startswith("--gtest_filter=")]
    wanted, _, unwanted = re.sub(r"\w+/(?=\w+\.)|/[^.:]*", "", filters[0] if filters else "*").partition("-")
    return (any(fnmatch.fnmatchcase(case, each) for each in (wanted or "*").split(":"))
            and not any(fnmatch.fnmatchcase(case, each) for each in unwanted.split(":")))


def programs_of(source):
    compiled = json.loads((ROOT / "build/compile_commands.json").read_text())
    return {re.search(r"CMakeFiles/([^/]+)\.dir/", each["command"])[1] for each in compiled
            if Path(each["file"]) == source}


def changed_tests(tests, commit):
    """Their names, and the changed files that no test names, such as helpers."""
    names, untraced = set(), []
    for file, lines in changed_lines(commit).items():
        found = [test for test in tests if str(file) in test.command]
        if file.suffix in (".c", ".cpp", ".f90"):
            programs, cases = programs_of(file), changed_cases(file, lines)
            found += [test for test in tests if programs.intersection(Path(word).name for word in test.command)
                      and (not cases or any(runs_case(test, case) for case in cases))]
        names.update(test.name for test in found)
        if not found and file.suffix not in (".md", ".tsv"):
            untraced.append(str(file.relative_to(ROOT)))
    return names, untraced
