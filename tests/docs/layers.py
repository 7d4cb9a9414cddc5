"""docs/architecture.md lists the folders of src/, and each includes only from itself and from those above it."""
import re
import sys
from pathlib import Path

root = Path(__file__).resolve().parents[2]
layers = re.findall(r"^\| `src/(\w+)` \|", (root / "docs/architecture.md").read_text(), re.MULTILINE)
folders = {path.name for path in (root / "src").iterdir() if path.is_dir()}
faults = [f"src/{name} is missing from the tree or from the table" for name in folders ^ set(layers)]

# What is built on the public interface may include from none of them.
forbidden = {f"src/{name}": layers[i + 1:] for i, name in enumerate(layers)}
forbidden["src/lib"] += ["core"]  # The library speaks the wire, but holds no part of the protocol.
forbidden |= {name: layers for name in ("include", "common", "apps", "bindings", "examples")}
of_apps = {path.name for path in (root / "apps").iterdir() if path.is_dir()}
for folder, others in forbidden.items():
    for path in (root / folder).rglob("*"):
        if path.suffix in (".h", ".c", ".cpp"):
            used = re.findall(r'^#include "(?:\.\./)*(?:src/)?(\w+)/', path.read_text(), re.MULTILINE)
            faults += [f"{path.relative_to(root)} includes from src/{name}" for name in used if name in others]
            if folder != "apps":
                faults += [f"{path.relative_to(root)} includes from apps/{name}" for name in used if name in of_apps]

# The same holds for the folders of the library.
lib_layers = re.findall(r"^\| `src/lib/(\w+)` \|", (root / "docs/architecture.md").read_text(), re.MULTILINE)
lib_folders = {path.name for path in (root / "src/lib").iterdir() if path.is_dir()}
faults += [f"src/lib/{name} is missing from the tree or from the table" for name in lib_folders ^ set(lib_layers)]
for i, folder in enumerate(lib_layers):
    for path in (root / "src/lib" / folder).glob("*"):
        used = re.findall(r'^#include "lib/(\w+)/', path.read_text(), re.MULTILINE)
        faults += [f"{path.relative_to(root)} includes from src/lib/{name}" for name in used if name in lib_layers[i + 1:]]

sys.exit("\n".join(faults) or None)
