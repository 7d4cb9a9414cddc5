#!/bin/bash
# The lowest state of a matrix lives on a diagonal of 10,000 in float32, or of 5e12 in float64, so the gap above it is about a
# thousand roundings of the matrix's norm. lowest_eigenpairs must give its value, 0, and not 1. With CONTROL=1 that diagonal is 10.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os
import ferry
import numpy as np

with ferry.session():
    for dtype, height in ("float32", 1e4), ("float64", 5e12):
        height = 10 if os.environ["CONTROL"] == "1" else height
        matrix = np.diag(np.arange(1.0, 56))
        matrix[35:, 35:] = height * np.eye(20) - height / 20
        value = ferry.linalg.lowest_eigenpairs(ferry.array(matrix.astype(dtype)))[0][0]
        print("right" if abs(value) < 0.5 else "wrong", dtype, value)
END
OPENBLAS_NUM_THREADS=1 timeout -s KILL 120 ferry run --nodes 1 -- "$python" test.py &>log </dev/null || broken "the job failed"
! grep -q ^wrong log || fail "an excited state has passed for the lowest"
