#!/bin/bash
# A rank has died, and the others go on with a global array. Each that writes to it outside a pool must be warned, once, that the
# dead rank's share may be missing. One that has heard of the death, or leaves all writing to ferry, must not.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import contextlib, os, signal, sys, ferry
with ferry.session():
    a = ferry.zeros(4)
    if ferry.rank() == 2:
        os.kill(os.getpid(), signal.SIGKILL)
    for _ in range(2):
        exec(sys.argv[1])
        a.sum()
    os.write(1, b"finished\n")
END
# warnings COUNT WORK
warnings() {
  timeout -k 5 100 ferry run --ranks-per-node 3 --survive -- "$python" test.py "$2" &>log </dev/null
  (($(grep -c finished log) == 2)) || fail "the survivors have not finished: $2"
  (($(grep -c 'outside a pool, and ranks \[2\] have failed' log) == $1)) || fail "there are not $1 warnings: $2"
}
warnings 2 'a.accumulate(..., 1)'
warnings 2 'a.fill(0); a[ferry.rank()] = 1'
warnings 0 'a.fill(0); ferry.failed_ranks(); a[ferry.rank()] = 1'
warnings 0 $'a[ferry.rank()] = 1\nwith contextlib.suppress(ferry.RanksFailed): ferry.barrier()'
warnings 0 $'a = a + ferry.array([1., 2, 3, 4]); a.fill_tiles(lambda _: 1)\nfor task in ferry.tasks(4, outputs=[a]): a.accumulate(task, 1)'
