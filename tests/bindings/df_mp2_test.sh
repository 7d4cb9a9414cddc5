#!/bin/bash
# The example's energy is Psi4's within 1e-9 hartree, although node 1 is killed in its rank's first product.
ferry=$1 python=$2 example=$3
# shellcheck source=/dev/null
source "$(dirname "$0")/with_psi4.sh"

cat >crashing.py <<'PY'
import os, runpy, signal, sys
import ferry, numpy

def matmul(*arguments, call=numpy.matmul, **options):
    if ferry.job.rank() == 1 and "out" in options:
        os.killpg(0, signal.SIGKILL)
    return call(*arguments, **options)

numpy.matmul = matmul
ferry.contraction_plan.LEAST = 1000
runpy.run_path(sys.argv.pop(), run_name="__main__")
PY
PSI_SCRATCH=$PWD "$ferry" run --nodes 3 --survive -- "$python" crashing.py "$example" 2>&1 | tee printed
grep -q 'node 1 has died' printed
awk '/^ferry: -/ { ours = $2 } /^Psi4:/ { theirs = $2 } END { exit !(ours < -0.2 && (ours - theirs)^2 < 1e-18) }' printed
