#!/bin/bash
# No fault. Under access(write=True), rank 0 stores 99 into a counter, and then assigns 100 to it through the segment. It takes turns
# with rank 1 at fetch_add, with a barrier between any two. Both draw 100, and one of the four additions is lost.
# Breaks: "Fetch-add, swap and compare-swap are atomic". It needs two ranks to write ONE element during one block.
# Cause: the put replaces the store, but the element still counts as stored (Access::changed). So Accesses::publish sends the copy's
# value ahead of rank 0's next atomic, as the block's end would, and undoes rank 1's.
# Fix: let an element stop counting as stored once a put of the rank has covered it whole.
# With the argument `control`, the store is left out.
script=$(mktemp); trap 'rm -f "$script"' EXIT
cat >"$script" <<'END'
import sys, numpy, ferry
ferry.init()
segment = ferry.alloc(1, numpy.int64)
with segment[ferry.rank()].access(write=True) as array:
    if ferry.rank() == 0:
        if not sys.argv[1:]:
            array[0] = 99
        segment[0][0] = 100
    for turn in 1, 0, 1, 0:
        ferry.barrier()
        if ferry.rank() == turn:
            print(f"rank {turn} draws {segment[0][0].fetch_add(1)}", flush=True)
    ferry.barrier()
if ferry.rank() == 0:
    counter = segment[0].get()[0]
    print("RIGHT" if counter == 104 else f"DEFECT: {counter}, not 104")
ferry.finalize()
END
out=$(timeout -s KILL 25 ferry run --nodes 2 -- /usr/bin/python3 "$script" "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
