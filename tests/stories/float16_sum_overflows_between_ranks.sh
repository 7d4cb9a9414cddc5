#!/bin/bash
# Sums and products of float16 on two ranks, whose partial sums are beyond that type and whose totals are not.
# Each must give NumPy's value and type. CONTROL=1 uses float32.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os
import ferry
import numpy as np

dtype = np.float32 if os.environ["CONTROL"] == "1" else np.float16
with ferry.session():
    vars(ferry.contraction_plan).update(PANEL=1500, LEAST=4)  # Several panels and tasks for each sum.
    x = np.repeat([128, -128, 1], [2048, 2048, 8]).astype(dtype)
    y, z, m = np.ones_like(x), np.full(2, 1 / 1024, dtype), np.array([x, -x])
    a, b = ferry.array(x), ferry.array(m, tile=(2, 1026))
    out = ferry.array(np.array([1, 2], dtype))
    cases = {
        "sum": (a.sum(), x.sum()),
        "dot": (a @ y, x @ y),
        "dot with integers": (a @ y.astype("i1"), x @ y.astype("i1")),
        "vdot": (a.vdot(y), np.vdot(x, y)),
        "matrix": (b @ y, m @ y),
        "sum_over": (ferry.sum_over(b, 1), m.sum(1)),
        "number": (ferry.einsum("i,i", a, y), np.einsum("i,i", x, y)),
        "own axis": (ferry.einsum("i,j->j", abs(a), z), np.einsum("i,j->j", abs(x), z)),
        "own and kept axis": (ferry.einsum("ji,j->j", abs(b), z), np.einsum("ji,j->j", abs(m), z)),
        "added": (ferry.einsum("ij,j", b, y, out=out, scale=0.5, add=True), np.array([5, -2], dtype)),
    }
    for name, (got, wanted) in cases.items():
        is_right = got.dtype == wanted.dtype and np.allclose(np.asarray(got), wanted, rtol=0.002)
        os.write(1, f"{name}: {np.asarray(got)!r} for {wanted!r} is {'right' if is_right else 'wrong'}\n".encode())
END
timeout -s KILL 60 ferry run --nodes 2 -- "$python" test.py &>log </dev/null || broken "the job failed"
! grep -q wrong log || fail "the sums differ from those of NumPy"
