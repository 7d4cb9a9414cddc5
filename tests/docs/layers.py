"""docs/internals/architecture.md lists the folders of src/, and each includes only from itself and from those above it."""
import ast
import graphlib
import re
import sys
from pathlib import Path

root = Path(__file__).resolve().parents[2]
layers = re.findall(r"^\| `src/(\w+)` \|", (root / "docs/internals/architecture.md").read_text(), re.MULTILINE)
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
lib_layers = re.findall(r"^\| `src/lib/(\w+)` \|", (root / "docs/internals/architecture.md").read_text(), re.MULTILINE)
lib_folders = {path.name for path in (root / "src/lib").iterdir() if path.is_dir()}
faults += [f"src/lib/{name} is missing from the tree or from the table" for name in lib_folders ^ set(lib_layers)]
for i, folder in enumerate(lib_layers):
    for path in (root / "src/lib" / folder).glob("*"):
        used = re.findall(r'^#include "lib/(\w+)/', path.read_text(), re.MULTILINE)
        faults += [f"{path.relative_to(root)} includes from src/lib/{name}" for name in used if name in lib_layers[i + 1:]]


def imported_by(path):
    """The package's modules that it imports anywhere, even inside a function, unless only for their types."""
    tree = ast.parse(path.read_text())
    for_types = {node for test in tree.body if isinstance(test, ast.If) and ast.unparse(test.test) == "TYPE_CHECKING"
                 for node in test.body}
    return {name.partition(".")[0] for node in ast.walk(tree)
            if isinstance(node, ast.ImportFrom) and node.level and node not in for_types
            for name in ([node.module] if node.module else [alias.name for alias in node.names])}


# Python's modules import each other in no circle. Each in the table imports, even through others, none below it.
imports = {path.stem: imported_by(path) for path in (root / "bindings/python/ferry").glob("*.py")}
modules = re.findall(r"^\| `ferry/(\w+)\.py` \|", (root / "docs/internals/architecture.md").read_text(), re.MULTILINE)
faults += [f"ferry/{name}.py is missing from the tree or from the table"
           for name in {*modules, "tiled_array", "global_array"} if name not in imports or name not in modules]
try:
    below = {}
    for name in graphlib.TopologicalSorter(imports).static_order():
        below[name] = {module for used in imports.get(name, ()) for module in (used, *below[used])}
    faults += [f"ferry/{name}.py depends on ferry/{used}.py" for i, name in enumerate(modules)
               for used in modules[i + 1:] if used in below.get(name, ())]
except graphlib.CycleError as circle:
    faults.append(f"Python's modules import each other in a circle: {', '.join(circle.args[1])}")

sys.exit("\n".join(faults) or None)
