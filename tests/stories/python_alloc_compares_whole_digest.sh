#!/bin/bash
# Two ranks pass different rows to ferry.alloc, whose digests agree in all the bits that one round compares. Both are refused.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >program.py <<'END'
import ferry, numpy as np

with ferry.session():
    np.testing.assert_raises(ferry.ArgumentError, ferry.alloc, (1, [4296, 6254][ferry.rank()]))
END
timeout 120 ferry run --nodes 2 -- "$python" program.py >log 2>&1 </dev/null || fail "different rows were taken for the same"
