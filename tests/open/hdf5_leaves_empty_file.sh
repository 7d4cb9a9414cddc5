#!/bin/bash
# On a file system with neither hard links nor RENAME_NOREPLACE, the rank that publishes a to_hdf5 dies after it has
# claimed the name. The survivor raises, and an empty file has the final name. Breaks datasets.py: only a complete file
# gets that name.
# Cause: rename_without_replacing (bindings/python/ferry/files.py) cannot tell a dead rank's claim from a user's file.
# Fix: write the draft's token into the claim. With the argument `control`, nobody dies.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.py <<'END'
import ctypes, errno, os, sys, ferry, ferry.files, h5py
def no_link(*_): raise OSError(errno.EPERM, "no hard links here")
def no_renameat2(*_): return ctypes.set_errno(errno.EINVAL) * 0 - 1
os.link, ferry.files.libc.renameat2 = no_link, no_renameat2
with ferry.session():
    if ferry.rank() == 0 and not sys.argv[1:]:
        os.rename = lambda *_: os.kill(os.getpid(), 9)
    try:
        ferry.to_hdf5(ferry.zeros(8), "a.h5", "a")
    finally:
        print("RIGHT" if os.path.getsize("a.h5") else "DEFECT", f"a.h5 has {os.path.getsize('a.h5')} bytes", sep=": ",
              flush=True)
END
timeout -s KILL 25 ferry run --nodes 2 --survive -- /usr/bin/python3 test.py "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
