"""references.py FERRY: checks that what the documents name exists: links, scripts, calls, settings and options."""

import re
import subprocess
import sys

sys.dont_write_bytecode = True
from examples import FENCED, ROOT, blocks_of

DOCUMENTS = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", ROOT / "CHANGELOG.md", ROOT / "journal/README.md",
             *ROOT.glob("docs/**/*.md")]
MISTYPED_ON_PURPOSE = {"FERRY_TIMOUT", "FERRY_REPAIR", "FERRY_ROOT", "FERRY_WRITE_IN_PLACE"}  # Or named because they are no settings.


def ferry(*arguments):
    return subprocess.run([sys.argv[1], *arguments], capture_output=True, text=True).stdout


def anchors(document):
    titles = re.findall(r"(?m)^#+ (.*)", FENCED.sub("", document.read_text()))
    return {re.sub(r"[^\w -]", "", title).lower().replace(" ", "-") for title in titles}


def broken_links(document):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", FENCED.sub("", document.read_text())):
        target = document.parent / path if path else document
        if not target.exists() or anchor and anchor not in anchors(target):
            yield f"the link to {path}#{anchor} leads nowhere"


def unknown_names(text):
    info = ferry("info")
    sources = [*ROOT.glob("include/*.h"), ROOT / "bindings/fortran/ferry.f90", ROOT / "src/inspect/prometheus.cpp"]
    known = info + "".join(source.read_text() for source in [*sources, ROOT / "CMakeLists.txt"])
    for name in set(re.findall(r"\bFERRY_[A-Z0-9_]+|\bferry_\w+(?=\()", text)) - MISTYPED_ON_PURPOSE:
        if not re.search(rf"\b{name}\b", known):
            yield f"there is no {name}"
    for name, default in re.findall(r"(?m)^\| `(FERRY_\w+)` \| (\d\w+) \|", text):
        if f"\n{name}={default}\n" not in info:
            yield f"the default of {name} is not {default}"
    for path in re.findall(r"(?<![\w/])(?:scripts/[\w.-]*\w|(?:src/)?\w+/\w+\.(?:h|cpp)(?=`))", text):
        if not any((ROOT / folder / path).exists() for folder in (".", "src", "bench")):
            yield f"there is no {path}"


def unknown_options(text):
    for command, rest in re.findall(r"\bferry (run|status|top|metrics|info|bench)\b([^`\n]*)", text.replace("\\\n", " ")):
        for option in re.findall(r"--[a-z][a-z-]*", rest.split(" -- ")[0]):
            if not re.search(rf"{option}(?![a-z-])", ferry(command, "--help")):
                yield f"ferry {command} has no {option}"


def bad_blocks(document):
    for block in blocks_of(document):
        if block.language == "sh" and subprocess.run(["bash", "-n"], input=block.text, text=True).returncode:
            yield f"this is not valid shell:\n{block.text}"
        if block.language in ("c", "fortran", "python") and not block.mark:
            yield f"this program is not marked as a file, so nothing runs it:\n{block.text}"


complaints = [f"{document.relative_to(ROOT)}: {complaint}"
              for document in DOCUMENTS
              for complaint in (*broken_links(document), *unknown_names(document.read_text()),
                                *unknown_options(document.read_text()), *bad_blocks(document))]
sys.exit("\n".join(complaints) or None)
