"""old_glibc.py BINARY...: checks that the binaries call nothing that glibc 2.28 lacks.

A function that only moved or changed later is still in today's libc under its old version too, so the oldest version
there says when it first appeared. Constants leave no trace in a binary, so the sources are searched for those.
"""

import re
import subprocess
import sys
from pathlib import Path

OLDEST = (2, 28)
# Older headers spell these differently, or libstdc++ uses them only where they exist.
CHOSEN_BY_HEADERS = re.compile(r"[fl]?stat(at)?(64)?|__libc_single_threaded|pthread_\w+_clock\w+|__isoc23_\w+")
NEWER_CONSTANTS = re.compile(r"\b(MADV_(POPULATE|COLLAPSE|COLD|PAGEOUT)\w*|SYS_(pidfd_\w+|close_range|epoll_pwait2|clone3"
                             r"|io_uring_\w+|futex_waitv|process_madvise|openat2)|P_PIDFD|F_SEAL_FUTURE_WRITE)\b")


def output(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def versions(binary, which):
    for name, version in re.findall(r"(\w+)@@?GLIBC_([\d.]+)$", output("nm", "--dynamic", which, binary), re.MULTILINE):
        yield name, tuple(map(int, version.split(".")))


old = set()
for library in re.findall(r"lib[cm]\.so\.6 => (\S+)", output("ldd", sys.argv[1])):
    old |= {name for name, version in versions(library, "--defined-only") if version <= OLDEST}
assert "printf" in old

faults = [f"{binary} calls {name}" for binary in sys.argv[1:] for name, version in versions(binary, "--undefined-only")
          if version > OLDEST and name not in old and not CHOSEN_BY_HEADERS.fullmatch(name)]
for source in (Path(__file__).resolve().parents[2] / "src").rglob("*"):
    if source.suffix in (".h", ".cpp") and (found := NEWER_CONSTANTS.search(source.read_text())):
        faults.append(f"{source} uses {found[0]}; see base/sys/newer_linux.h")
sys.exit("\n".join(faults) or None)
