#!/bin/bash
# The example's energy is Psi4's within 1e-9 hartree. A node dies in the second step, the others after the fifth, and
# two new ones go on from the save.
ferry=$1 python=$2 example=$3
# shellcheck source=/dev/null
source "$(dirname "$0")/with_psi4.sh"
export PSI_SCRATCH=$PWD

cat >crashing.py <<'PY'
import os, runpy, signal, sys
import ferry

saves = 0

def einsum(*arguments, call=ferry.contraction.einsum, **options):
    if saves == (1 if ferry.job.rank() == 1 else 5):
        os.killpg(0, signal.SIGKILL)
    return call(*arguments, **options)

def save(*arguments, call=ferry.save, **state):
    global saves
    saves += 1
    call(*arguments, **state)

ferry.contraction.einsum, ferry.save = einsum, save
runpy.run_path(sys.argv.pop(), run_name="__main__")
PY
"$ferry" run --nodes 3 --survive -- "$python" crashing.py "$example" 2>&1 | tee first || true
grep -q 'node 1 has died' first
grep -q '^step  5' first
if grep -q '^CCD' first; then exit 1; fi
"$ferry" run --nodes 2 -- "$python" "$example" 2>&1 | tee second
grep -m 1 '^step' second | grep -q '^step  6'

"$python" - "$example" <<'PY' | tee -a second
import psi4, runpy, sys
psi4.core.be_quiet()
psi4.geometry(runpy.run_path(sys.argv[1])["WATER"])
psi4.set_options({"scf_type": "pk", "cc_type": "cd", "cholesky_tolerance": 1e-12, "e_convergence": 1e-11,
                  "d_convergence": 1e-10, "r_convergence": 1e-10})
psi4.energy("ccd/6-31G")
print("Psi4:", psi4.variable("CCD CORRELATION ENERGY"))
PY
awk '/^CCD/ { ours = $4 } /^Psi4:/ { theirs = $2 } END { exit !(ours < -0.1 && (ours - theirs)^2 < 1e-18) }' second
