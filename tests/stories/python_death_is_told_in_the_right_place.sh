#!/bin/bash
# Rank 2 of three is killed. Each case has a right answer only if the death is told at a certain call, or at none: a pool's end after writes
# beside it, an eigensolver whose function has shares, the last of the three calls of `a.part[1:] += b`, and so on.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >frame.py <<'END'
import contextlib, os, signal
import ferry, ferry.linalg, numpy as np

def die():
    if ferry._c.lib.ferry_own_rank() == 2:  # As if from outside.
        os.kill(os.getpid(), signal.SIGKILL)

@contextlib.contextmanager
def told():
    try:
        yield
    except ferry.RanksFailed:
        return
    raise AssertionError("it was not told")

END
# expect WHAT: the session's body comes on the standard input.
expect() {
  { cat frame.py; echo 'with ferry.session():'; sed 's/^/    /'; printf '%s\n' '    os.write(1, b"right\n")'; } >test.py
  # shellcheck disable=SC2016
  FERRY_INPUTS=none timeout -k 5 100 ferry run --ranks-per-node 3 --survive -- \
    sh -c 'PLACE=${FERRY_CONNECT%%@*}; export PLACE ROLE=$((PLACE == 2)); exec "$@"' sh "$python" test.py &>log </dev/null
  (($(grep -c '^right' log) == 2)) || fail "$1"
}

for early in True False; do
  expect "a pool's end hides a missing share" <<END
a = ferry.zeros(4)
$early and die()
pool = ferry.tasks(4)
die()
a.accumulate(0, 1)
with told():
    list(pool)
assert a.sum() == 2
END
done

expect "a pool's end tells some ranks, while another has left it" <<'END'
a, me = ferry.zeros(4), ferry.rank()
pool = ferry.tasks(4)
die()
a.accumulate(0, 1)
if me == 0:
    list(pool)
with told():
    a.sum()
assert a.sum() == 2
END

for step in 1 2; do
  expect "the eigensolver hides a missing share" <<END
steps = iter(range(1, 1000))
def apply(x):
    y = np.zeros_like(x)
    next(steps) == $step and die()
    y.accumulate(..., np.arange(1, 21)[:, None] * x[...])
    return y
with told():
    ferry.linalg.lowest_eigenpairs(apply, diagonal=np.ones(20))
ferry.barrier()
END
done

expect "the eigensolver gives a product for its result" <<'END'
a = ferry.array(np.diag(np.arange(20.0)))
ferry.rank()
def apply(x):
    die()
    return a @ x
try:
    ferry.linalg.lowest_eigenpairs(apply, diagonal=np.ones(20))
    raise AssertionError("it was not told")
except ferry.RanksFailed as error:
    assert error.result is None
END

expect "an update of a part is lost, or the save after it refused" <<'END'
a, b = ferry.zeros(4), ferry.array(np.ones(3))
ferry.rank()
die()
with told():
    a.part[1:] += b
assert a.sum() == 3
ferry.save("save", a=a)
END

expect "a rank that has died before any vote is taken to be like the others" <<'END'
if os.environ["ROLE"] == "1":
    die()
with told():
    ferry.zeros(4)
END

mkdir -p modules/library-1.0.dist-info
echo 'import os; place = os.environ["PLACE"]' >modules/library.py
sed -i '1i import library' frame.py
PYTHONPATH=$PWD/modules:${PYTHONPATH:-} expect "an installed module is taken for the program" <<'END'
a = ferry.array(np.ones(4))
die()
assert a.sum() == 4
END
