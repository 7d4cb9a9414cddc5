#!/bin/bash
# Under local_tiles(write=True), rank 1 assigns 5 to an element of rank 0's tile, fences, and raises a flag. Rank 0 sees the flag, and
# stores 0 there. After the block the element is 5. The guide asks for a collective or a lock between the two, but at fb4f3ef, whose
# blocks were in place, a flag did too.
# Cause: a block is a copy that catches up at collectives and locks, and storing the value that it has leaves no trace.
# Fix: none is known that does not lose other writes; the journal says why. With the argument `control`, a barrier comes between.
script=$(mktemp); trap 'rm -f "$script"' EXIT
cat >"$script" <<'END'
import sys, ferry
ferry.init()
a, flag = ferry.zeros(4, tile=(2,)), ferry.alloc(1, int)[0][0]
with a.local_tiles(write=True) as [(_, tile)]:
    ferry.barrier()
    if ferry.rank() == 1:
        while not flag.fetch_add(0):
            pass
        a[0] = 5
        ferry.fence()
    flag.fetch_add(1)
    while flag.fetch_add(0) < 2:
        pass
    if sys.argv[1:]:
        ferry.barrier()
    tile[0] = 0
if ferry.rank() == 0:
    print("RIGHT" if a[0] == 0 else f"DEFECT: {a[0]}, not 0")
ferry.finalize()
END
out=$(timeout -s KILL 25 ferry run --nodes 2 -- /usr/bin/python3 "$script" "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
