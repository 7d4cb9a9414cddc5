#!/bin/bash
# A loop makes an array, contracts it and drops it, in a job with room for two and a half. Then an expression is refused
# for lack of memory, and a leaner one follows. Arrays that nobody refers to must be freed without Python's collector.
# CONTROL=1 calls gc.collect().
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import gc, os, ferry
collect = gc.collect if os.environ["CONTROL"] == "1" else lambda: None
def batches():
    for n in range(12):  # Batches of different lengths, each of 31 MiB for a node.
        a = ferry.zeros((2000 + n, 2000))
        a.fill(1)
        assert ferry.einsum("ij,ij", a, a) == a.size
        del a
        collect()
def fallback():
    a = ferry.zeros((2000, 2000))
    try:
        a = (a + 1) * 2  # Three arrays.
    except ferry.NoMemory:
        pass
    collect()
    a += 1  # Two.
with ferry.session():
    refused = []
    for case in batches, fallback:
        gc.collect()
        try:
            case()
        except ferry.NoMemory:
            refused.append(case.__name__)
    if ferry.rank() == 0:
        print(f"wrong: NoMemory for arrays that nobody refers to, in {' and '.join(refused)}" if refused else "right: all fitted")
END
FERRY_MEMORY=80MiB timeout -s KILL 90 ferry run --nodes 2 -- "$python" test.py >log 2>&1 </dev/null
grep ^wrong log && exit 1
grep ^right log && exit 0
cat log; echo "the job did not finish"; exit 2
