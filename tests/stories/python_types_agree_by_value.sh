#!/bin/bash
# h5py gives a type that equals float64, but prints otherwise. Ranks that have it in one form and ranks that have it in
# the other must agree: after a rank has come back, and after a broadcast.
# CONTROL=1 converts what is read.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python h5py
"$python" -c 'import h5py; f = h5py.File("input.h5", "w"); f["x"] = [1.0] * 6; f.close()' || exit 2
cat >test.py <<'END'
import contextlib, os, sys, time, ferry, h5py, numpy as np
def read():
    with h5py.File("input.h5", "r") as file:
        x = np.array(file["x"])
    assert x.dtype == np.float64
    return x.astype(float) if os.environ["CONTROL"] == "1" else x

def comes_back():
    state = ferry.catch_up() or {"a": ferry.array(read()), "step": 0}
    while True:
        with contextlib.suppress(ferry.RanksFailed):
            ferry.admit(**state)
        if state["step"] == 1 and ferry.rank() == 1:
            os.kill(os.getpid(), 9)
        state["a"] *= -1
        state["step"] += 1
        if state["step"] > 3 and not ferry.failed_ranks():
            return
        time.sleep(0.1)

def broadcast():
    ferry.zeros(6) + ferry.broadcast(read() if ferry.rank() == 0 else np.empty(6), 0)

with ferry.session(carry_on=True):
    globals()[sys.argv[1]]()
    print("finished", flush=True)
END
bad=0
for case in comes_back broadcast; do
  timeout -s KILL 50 ferry run --nodes 3 --survive -- "$python" test.py $case >log 2>&1 </dev/null
  refused=$(grep -o 'the ranks made different calls' log | wc -l) finished=$(grep -o finished log | wc -l)
  echo "$case: $finished ranks finished, and $refused got ValueError"
  if ((refused)); then bad=1; elif ((finished != 3)); then cat log; exit 2; fi
done
exit $bad
