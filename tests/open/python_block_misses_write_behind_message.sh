#!/bin/bash
# Under local_tiles(write=True), rank 1 assigns 5 to an element of rank 0's tile, fences, and says so without ferry: here by a file, but a
# message of MPI's is the same. Rank 0 then stores 0 there through np.asarray(tile), as compiled code would. After the block the element
# is 5. The guide asks for a call of ferry's between the two, but at fb4f3ef, whose blocks were in place, none was needed.
# Cause: a block is a copy. A plain ndarray has no hook in which it could catch up, and storing the value that it has leaves no trace.
# Fix: none is known that does not lose other writes; the journal says why. With the argument `control`, rank 0 stores into the tile itself.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.py <<'END'
import os, sys, time, ferry, numpy as np
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.01)
ferry.init()
a = ferry.zeros(4, tile=(2,))
with a.local_tiles(write=True) as [(_, tile)]:
    if ferry.rank() == 1:
        wait_for("begun")
        a[0] = 5
        ferry.fence()
        os.mkdir("written")
    else:
        os.mkdir("begun")
        wait_for("written")
        (tile if sys.argv[1:] else np.asarray(tile))[0] = 0
if ferry.rank() == 0:
    print("RIGHT" if a[0] == 0 else f"DEFECT: {a[0]}, not 0")
ferry.finalize()
END
out=$(timeout -s KILL 25 ferry run --nodes 2 -- /usr/bin/python3 test.py "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
