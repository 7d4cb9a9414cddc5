#!/bin/bash
# In Python, a newcomer computes a number whose last bit differs from the others'. As part of the state with which it comes in, it must take
# theirs. As an argument of a global array's call, it must fail alone, and the others must finish with their own number.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import contextlib, os, signal, sys, time
import ferry, numpy as np

def enter():
    with contextlib.suppress(ferry.RanksFailed):
        ferry.admit(a=a, third=third)

with ferry.session(carry_on=True):
    is_new = ferry.is_newcomer()
    a = (ferry.catch_up() or {"a": ferry.array(np.ones(6))})["a"]
    number = np.nextafter(1 / 3, 1) if is_new else 1 / 3
    third = np.full(2, number)
    enter()
    assert (third == 1 / 3).all()
    if not is_new:
        if ferry.rank() == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        enter()
        while ferry.failed_ranks():
            time.sleep(0.01)
            enter()
    try:
        a.fill(ferry.rank())
    except ferry.ArgumentError:
        os.write(1, b"refused\n")
    exec(sys.argv[1])
    assert (a[:] == 1 / 3).all()
    os.write(1, b"finished\n")
END
for call in 'a.fill(number)' 'a *= number' 'a = ferry.array(np.full(6, number))'; do
  timeout -k 5 60 ferry run --nodes 3 --survive -- "$python" test.py "$call" &>log </dev/null
  (($(grep -c ^refused log) == 3)) || fail "not all three were refused a call on which the first processes differ"
  (($(grep -c ^finished log) == 2)) || fail "a newcomer's rounding in $call has ended the others"
  grep -q 'rank 0 passed other values' log || fail "the rank is not named"
done
