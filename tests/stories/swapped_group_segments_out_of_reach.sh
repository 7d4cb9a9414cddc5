#!/bin/bash
# Each rank has some segments of a group of its own, and swaps them round in each step. One rank is killed. Its newcomer must
# get them all back, in the order in which the others have theirs.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >swap.py <<'PY'
import os
import sys
import time

import ferry

with ferry.session():
    me, state = ferry.rank(), ferry.catch_up()
    ring = state["ring"] if state else [ferry.alloc(1, group=[me]) for _ in range(int(sys.argv[1]))]
    for number, segment in enumerate([] if state else ring):
        segment[me][0] = number
    has_heard = bool(state)
    while True:
        try:
            ferry.admit(ring=ring)
        except ferry.RanksFailed:
            has_heard = True
        if has_heard and not ferry.failed_ranks():
            break
        if me == 1:
            os.kill(os.getpid(), 9)
        ring = ring[1:] + ring[:1]
        time.sleep(0.01)
    print(f"rank {me} reads {[int(segment[me].get()[0]) for segment in ring]}\n", end="", flush=True)
PY
for count in 2 3; do
  timeout 100 ferry run --nodes 3 --survive -- "$python" swap.py $count >log 2>&1 </dev/null
  order=$(sed -n 's/^rank 0 reads //p' log)
  [[ $order ]] || broken "the job failed"
  grep -qxF "rank 1 reads $order" log || fail "the newcomer lacks its $count segments, or has them in another order"
done
