#!/bin/bash
# K24's rest. np.add.at on np.asarray of a global array changes only the fetched copy. While that copy is kept, reads
# give the old value and nothing is raised. Breaks guide.md: "What cannot give NumPy's answer raises".
# Cause: NumPy 1.24 ignores the read-only flag there, and lost_stores.py checks a copy only when its last view goes.
# Fix: a checksum at every read, or a NumPy that heeds the flag. With the argument `control`, the copy is dropped at
# once.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.py <<'END'
import sys, ferry, numpy as np
with ferry.session():
    a = ferry.zeros(4)
    try:
        copy = np.asarray(a)
        np.add.at(copy, 0, 1)
        if sys.argv[1:]:
            del copy
        print("RIGHT" if a[0] == 1 else "DEFECT", f"a[0] is {a[0]}, and nothing was raised", sep=": ", flush=True)
    except ValueError as error:
        print("RIGHT:", error, flush=True)
END
timeout -s KILL 25 ferry run -- /usr/bin/python3 test.py "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
