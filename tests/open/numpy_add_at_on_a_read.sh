#!/bin/bash
# What stays of K24. np.add.at(np.asarray(a[...]), ...) raises nothing, not even at the job's end, and leaves the global array as it
# was. On an ndarray it would add. Breaks guide.md: "What cannot give NumPy's answer raises". The guide admits this case.
# Cause: a[...] is a read-only subclass that refuses ufunc.at. np.asarray makes a plain view of it without asking, and ufunc.at in
# NumPy 1.24 ignores that the view is read-only. lost_stores.py watches only what __array__ gives.
# Fix: watch what __getitem__ gives too, at two checksums for every read; or ask for a NumPy that honours the flag.
# With the argument `control`, the target is np.asarray(a), which is reported.
timeout -s KILL 25 /usr/bin/python3 - "$@" <<'END'
import sys
import os
sys.excepthook = lambda *error: (print(error, flush=True), os._exit(2))
try:
    import ferry, numpy as np
    ferry.init()
    a = ferry.zeros(3)
except Exception as error:
    print(error), sys.exit(2)
try:
    np.add.at(np.asarray(a if sys.argv[1:] else a[...]), 0, 1)
    silent = a[0] != 1
    ferry.finalize()
except (TypeError, ValueError):
    silent = False
print("DEFECT: np.add.at raised nothing, and the array is unchanged" if silent else "it raised, or added")
sys.exit(int(silent))
END
