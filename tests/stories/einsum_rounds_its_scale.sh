#!/bin/bash
# einsum(..., scale=x), where x is beyond the range of the result's type and the product is not. It must give
# x * np.einsum(...), or raise if x is too large. CONTROL=1 uses doubles.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os
import ferry
import numpy as np

CASES = [("f2", 1e-3, 1e5), ("f2", 1e-3, 100000), ("f4", 1e-30, 1e50), ("c8", 1e-30, 1e50j), ("f4", 1, np.inf),
         ("f2", 1e3, 1e-8), ("f4", 1e30, 1e-50), ("f4", 1e30, np.float64(1e-50))]
with ferry.session():
    for dtype, value, scale in CASES:
        x = np.full((2, 2), value, np.promote_types(dtype, float) if os.environ["CONTROL"] == "1" else dtype)
        for subscripts, out in ("ij->ij", None), ("ij->", None), ("ij->", ferry.zeros((), x.dtype)):
            try:
                got = np.asarray(ferry.einsum(subscripts, ferry.array(x), out=out, scale=scale))
            except OverflowError:
                assert float(np.finfo(x.dtype).max) < abs(scale) < np.inf
                continue
            wanted = scale * np.einsum(subscripts, x)
            is_right = got.dtype == x.dtype and np.allclose(got, wanted, rtol=0.01, atol=0)
            os.write(1, f"{subscripts} of {dtype} times {scale} is {'right' if is_right else 'wrong'}\n".encode())
END
timeout -s KILL 60 ferry run --nodes 2 -- "$python" test.py &>log </dev/null || broken "the job failed"
! grep -q wrong log || fail "the result is not scale * np.einsum"
