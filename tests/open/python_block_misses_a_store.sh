#!/bin/bash
# New since fb4f3ef, which was right while its accesses were in place. Under local_tiles(write=True), rank 1 assigns 5
# to an element of rank 0's tile. After a barrier rank 0 stores 0 there. After the block the element is 5: the later store is lost.
# With the argument `sum`, rank 0 does `tile[0] += 1` instead, and the result is 1, not 6: rank 1's fenced write is lost.
# Breaks local_tiles' "Stores count as writes made at the end of the block". access(write=True) does the same.
# Cause: a Python block is a copy from its beginning, and stores are found by comparing. Storing the value that it has leaves no trace.
# Putting back the whole copy is worse (python_block_overwrites_others). It needs two ranks to write ONE element during one block.
# Fix: make blocks in place again, behind a mapping that becomes a private copy at their end, as windows.py does for in_place().
# With the argument `control`, rank 0 stores 7.
script=$(mktemp); trap 'rm -f "$script"' EXIT
cat >"$script" <<'END'
import sys, ferry
ferry.init()
mode = (sys.argv[1:] or [""])[0]
a = ferry.zeros(4, tile=(2,))
with a.local_tiles(write=True) as [((mine,), tile)]:
    ferry.barrier()
    if mine.start != 0:
        a[0] = 5
    ferry.barrier()
    tile[0] = tile[0] + 1 if mode == "sum" else 7 if mode == "control" else 0
if ferry.rank() == 0:
    expected = {"sum": 6, "control": 7}.get(mode, 0)
    print("RIGHT" if a[0] == expected else f"DEFECT: {a[0]}, not {expected}")
ferry.finalize()
END
out=$(timeout -s KILL 25 ferry run --nodes 2 -- /usr/bin/python3 "$script" "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
