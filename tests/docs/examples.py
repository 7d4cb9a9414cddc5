"""examples.py DOCUMENT BUILD: runs a document's examples, in an empty home directory that also has build/ and examples/.

A comment on the line before a fenced block says what it is:

    (none)                 An `sh` block is run. A document's blocks share one shell, which stops at the first error.
    <!-- prints -->        What the `sh` block before it must print last. "..." stands for any text within a line.
    <!-- file: NAME -->    A file for commands to use. If the repository has it, the two must be the same.
    <!-- not run: WHY -->  Only references.py checks it.

If this folder has a script named like the document, that runs instead. It sets the scene, and sources blocks.sh.
"""

import collections
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SKIPPED = 77
FENCED = re.compile(r"(?ms)^(?:<!-- (prints|file|not run):? ?([^\n]*?) ?-->\n)?```(\w*)\n(.*?)^```$")
Block = collections.namedtuple("Block", "mark argument language text")


def blocks_of(document):
    return [Block(*fields) for fields in FENCED.findall(document.read_text())]


def lay_out(blocks, home):
    """Writes the files and blocks.sh. Returns what each output file must end with."""
    script, expected, output = "", {}, None
    for number, block in enumerate(blocks):
        if block.mark == "file" and (ROOT / block.argument).exists():
            if (ROOT / block.argument).read_text() != block.text:
                sys.exit(f"the document's copy of {block.argument} differs from it")
        elif block.mark == "file":
            (home / block.argument).write_text(block.text)
        elif block.mark == "prints":
            expected[output] = block.text
        elif block.language == "sh" and not block.mark:
            output = home / f"output.{number}"
            script += f"{{\n{block.text}}} >{output}\n"
    (home / "blocks.sh").write_text(script)
    return expected


def main(document, build):
    blocks, scene = blocks_of(document), HERE / f"{document.stem}.sh"
    commands = "".join(block.text for block in blocks if block.language == "sh" and not block.mark)
    users = commands + (scene.read_text() if scene.exists() else "")
    users += "".join(block.text for block in blocks if block.mark == "file")
    if unused := [block.argument for block in blocks if block.mark == "file" and block.argument not in users]:
        sys.exit(f"nothing uses {', '.join(unused)}")

    with tempfile.TemporaryDirectory() as scratch:
        home = Path(scratch)
        (home / "build").symlink_to(build)
        (home / "examples").symlink_to(ROOT / "examples")
        expected = lay_out(blocks, home)
        environment = os.environ | {
            "HOME": scratch,
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",  # This Python has NumPy.
            "OMPI_ALLOW_RUN_AS_ROOT": "1",
            "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
            "OMPI_MCA_rmaps_base_oversubscribe": "1",
            "OMPI_MCA_hwloc_base_binding_policy": "none",
        }
        shell = ["bash", "-euxo", "pipefail", scene if scene.exists() else "blocks.sh"]
        if status := subprocess.run(shell, cwd=home, env=environment, stdin=subprocess.DEVNULL).returncode:
            sys.exit(SKIPPED if status == SKIPPED else 1)
        for output, text in expected.items():
            pattern = ".*".join(map(re.escape, text.split("...")))
            if not re.search(rf"(?m)^{pattern}\Z", output.read_text()):
                sys.exit(f"the document shows:\n{text}but the commands printed:\n{output.read_text()}")


if __name__ == "__main__":
    main(ROOT / sys.argv[1], Path(sys.argv[2]).resolve())
