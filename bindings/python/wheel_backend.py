"""Lets pip build ferry (PEP 517). CMake does the work, and this packs the result into a wheel.

The usual backends are downloaded at each installation, and the machines of a cluster often cannot download anything.
"""

import base64
import hashlib
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import zipfile
from pathlib import Path

VERSION = re.search(r"project\(ferry VERSION (\S+)", Path("CMakeLists.txt").read_text())[1]
TAG = "py3-none-" + re.sub(r"\W", "_", sysconfig.get_platform())
DESCRIPTION = f"""Metadata-Version: 2.1
Name: ferry
Version: {VERSION}
Summary: One-sided remote memory that survives the loss of a node
Requires-Python: >=3.11
Requires-Dist: numpy>=1.24
"""


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    with tempfile.TemporaryDirectory() as scratch:
        files = _build(Path(scratch))
    info = f"ferry-{VERSION}.dist-info"
    files[f"{info}/METADATA"] = DESCRIPTION.encode()
    files[f"{info}/WHEEL"] = f"Wheel-Version: 1.0\nGenerator: ferry\nRoot-Is-Purelib: false\nTag: {TAG}\n".encode()
    files[f"{info}/entry_points.txt"] = b"[console_scripts]\nferry = ferry.__main__:main\nhalcyon = ferry.__main__:halcyon\n"
    record = "".join(f"{path},sha256={_digest(data)},{len(data)}\n" for path, data in files.items())
    files[f"{info}/RECORD"] = f"{record}{info}/RECORD,,\n".encode()

    name = f"ferry-{VERSION}-{TAG}.whl"
    with zipfile.ZipFile(Path(wheel_directory, name), "w") as wheel:
        for path, data in files.items():
            entry = zipfile.ZipInfo(path)
            entry.external_attr = (0o100755 if "/bin/" in path or "/libexec/" in path else 0o100644) << 16
            wheel.writestr(entry, data, zipfile.ZIP_DEFLATED)
    return name


def build_sdist(sdist_directory, config_settings=None):
    name = f"ferry-{VERSION}"
    with tempfile.NamedTemporaryFile() as description, tarfile.open(Path(sdist_directory, f"{name}.tar.gz"), "w:gz") as tar:
        Path(description.name).write_text(DESCRIPTION)
        tar.add(description.name, f"{name}/PKG-INFO")
        for path in sorted(Path().iterdir()):
            if not path.name.startswith((".", "build", "PKG-INFO")):
                tar.add(path, f"{name}/{path}")
    return f"{name}.tar.gz"


def _build(scratch):
    """The package's files by name. The programs and the library go inside it, so removing it removes them."""
    build, root = scratch / "build", scratch / "root"
    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", len(os.sched_getaffinity(0)))
    generator = ["-GNinja"] if shutil.which("ninja") and not shutil.which("make") else []  # scripts/build installs no make.
    for arguments in (["-S", ".", "-B", build, *generator, "-DFERRY_TESTS=OFF", f"-DCMAKE_INSTALL_PREFIX={root}/ferry/_native",
                       "-DCMAKE_INSTALL_LIBDIR=lib", "-DFERRY_PYTHON_DIR=../.."],
                      ["--build", build, "--parallel", jobs],
                      ["--install", build, "--strip"]):
        subprocess.run(["cmake", *map(str, arguments)], check=True, stdout=sys.stderr)
    return {str(path.relative_to(root)): path.read_bytes() for path in sorted(root.rglob("*")) if path.is_file()}


def _digest(data):
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()
