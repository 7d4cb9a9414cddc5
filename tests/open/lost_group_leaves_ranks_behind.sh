#!/bin/bash
# In Python, rank 0 passes a view of lost memory as the `group` of an alloc. It gets Lost, and goes on to its next alloc in that group.
# Rank 1 takes that for its first, and gets no error. So a put into what rank 0 calls the second segment lands in rank 1's first.
# Cause: the rank cannot read who the others are, so it cannot enter a call that is refused on all of them, as for other lost arguments.
# Fix: none is known; the journal says why. With the argument `control`, the group is a list, and the shape is what is lost.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.py <<'END'
import contextlib, os, signal, sys, ferry, numpy as np
ferry.init()
me, members = ferry.rank(), ferry.alloc(2, np.int64, mirrored=False)
members[me].put([0, 1])
agent = ferry.allreduce(os.getpgrp() * (me == 2))
if ferry.agree(True) and me == 2:
    os.killpg(agent, signal.SIGKILL)
while not ferry.failed_ranks():
    with contextlib.suppress(ferry.RanksFailed):
        ferry.barrier()
view, first = members[2 if me == 0 else me], None
with contextlib.suppress(ferry.Lost, ferry.ArgumentError):
    first = ferry.alloc(view[1], group=[0, 1]) if sys.argv[1:] else ferry.alloc(1, group=view)
if first is None:
    second = ferry.alloc(1, group=[0, 1])
    if me == 0:
        second[1].put(2)
ferry.barrier()
if me == 1 and first is not None and first[1][0] == 2:
    print("DEFECT: the first segment has what was put into the second")
elif me == 1 and first is None and second[1][0] == 2:
    print("RIGHT")
ferry.finalize()
END
out=$(timeout -s KILL 25 ferry run --nodes 3 --survive -- /usr/bin/python3 test.py "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
