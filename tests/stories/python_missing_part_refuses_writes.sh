#!/bin/bash
# A job allocates segments while a rank is dead, and saves them. A write to that rank's part must raise: in that job,
# and in the next, which has all its ranks and gets them from ferry.load or ferry.restore. A part that is empty on
# purpose must follow NumPy's rule, in a group's segment too.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, os, sys, ferry
from numpy.testing import assert_raises

def check(segment):
    segment[0].accumulate([1.0, 2.0, 3.0])
    assert_raises(ferry.BoundsError, segment[1].accumulate, [1.0, 2.0, 3.0])
    assert_raises(ferry.BoundsError, segment[1].put, 1.0)

with ferry.session():
    if sys.argv[1] == "first":
        if ferry.rank() == 1:
            os.kill(os.getpid(), 9)
        with contextlib.suppress(ferry.RanksFailed):
            ferry.barrier()
        check(forces := ferry.alloc((ferry.rank(), 3)))
        ferry.save("items", forces=forces)
        forces.save("bytes")
    else:
        if sys.argv[1] == "caught_up":
            ferry.catch_up()
        check(ferry.load("items")["forces"])
        check(ferry.restore("bytes", (0, 3)))
        if ferry.rank() < 2:
            ferry.alloc(ferry.rank(), group=[0, 1])[0].accumulate(1.0)
    ferry.barrier()
    os.write(1, b"right\n")
END
for run in first:2 second:3 caught_up:3; do
  timeout -s KILL 90 ferry run --nodes 3 --survive -- "$python" test.py "${run%:*}" >log 2>&1 </dev/null
  [[ $(grep -c '^right' log) == "${run#*:}" ]] || fail "the job '${run%:*}' went wrong"
done
