#!/bin/bash
# A program takes a view inside a block of local_tiles() or access(), and stores through it after the block. The store
# must arrive, or the rank must get an error by the end of the job.
# CONTROL=1 stores inside the block.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, sys, ferry
is_control = os.environ["CONTROL"] == "1"
with ferry.session():
    a, segment = ferry.zeros((8, 8)), ferry.alloc((8, 8))
    has_tiles = sys.argv[1] == "local_tiles"
    with a.local_tiles(write=True) if has_tiles else segment[ferry.rank()].access(write=True) as block:
        flat = [tile.reshape(-1) for _, tile in block] if has_tiles else [block.reshape(-1)]
        for view in flat:
            view[:] = 7 if is_control else 1
    os.write(1, b"ended\n")
    if not is_control:
        for view in flat:
            view[:] = 7
    ferry.barrier()
    os.write(1, f"has {(a[...] if has_tiles else segment[0].get()).min():.0f}\n".encode())
END
result=0
for block in local_tiles access; do
  timeout -s KILL 50 ferry run --nodes 2 -- "$python" test.py $block >log 2>&1 </dev/null
  status=$?
  grep -q ^ended log || broken "the job failed"
  if ((status != 0)) && grep -q "never reached the remote memory" log; then echo "right, $block: refused with $(tail -n 1 log)"
  elif [[ $(grep -c '^has 7' log) == 2 ]]; then echo "right, $block: the store has arrived"
  else echo "$block: 7 was stored, the array $(grep -m 1 ^has log), and the job exits with 0"; result=1; fi
done
exit $result
