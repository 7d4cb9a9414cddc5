#!/bin/bash
# In Python, rank 2 dies before a call that carries on through that. No exception has shown the death, so it must end a wait that names no
# sender, and the barrier in which the survivors then meet must raise RanksFailed. After that, or once failed_ranks() has named the rank,
# the death ends no wait.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, sys, ferry

def outcome(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except ferry.Error as error:
        return type(error).__name__

with ferry.session(carry_on=True):
    a, flag = ferry.zeros(8), ferry.alloc(1, "int64")[ferry.rank()][0]
    if ferry.rank() == 2:
        os._exit(0)
    exec(sys.argv[1])
    met = outcome(flag.wait_until, "==", 1, timeout=0.5), outcome(ferry.barrier), outcome(flag.wait_until, "==", 1, timeout=0)
    os.write(1, f"{' '.join(map(str, met))}\n".encode())
END
expect() { # STATEMENT OUTCOMES
  timeout -k 5 60 ferry run --nodes 3 --survive -- "$python" test.py "$1" >log 2>&1 </dev/null
  (($(grep -cx "$2" log) == 2)) || fail "after $1, both survivors should have met: $2"
}
for statement in 'ferry.agree(True)' 'a.norm()' 'a + a' 'list(ferry.tasks(4))'; do
  expect "$statement" 'DeadRank RanksFailed Timeout'
done
expect 'a.norm(); ferry.failed_ranks()' 'Timeout RanksFailed Timeout'
