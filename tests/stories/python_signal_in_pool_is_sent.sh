#!/bin/bash
# A task sends 32 MB with put_signal() while the other node is paused for three timeouts, and waits for the answer. The
# signal must arrive. CONTROL=1 pauses nothing.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >program.py <<'END'
import os, time
import ferry

with ferry.session():
    me, other = ferry.rank(), 1 - ferry.rank()
    data, flags = ferry.alloc(4_000_000), ferry.alloc(1, "int64")
    for task in ferry.tasks(2):
        open(f"ready{me}", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.01)
        try:
            if me == 0:
                data[other].put_signal(1.0, flags[other][0])
                print("put_signal has returned", flush=True)
            flags[me][0].wait_until("==", 1, timeout=20)
            if me == 1:
                data[other][:1].put_signal(1.0, flags[other][0])
        except ferry.Timeout:
            print(f"rank {me} waited in vain", flush=True)
END
FERRY_TIMEOUT=1s timeout 60 ferry run --nodes 2 --pid-file pids -- "$python" program.py >log 2>&1 &
job=$!
await 30 '[[ -e ready0 && -e ready1 && -e pids ]]' || broken "the ranks did not get a task each"
agent=$("$python" -c 'import json; print(json.load(open("pids"))["nodes"][1]["agent"])') || broken "there is no agent"
((CONTROL)) || kill -STOP "$agent"
touch go
((CONTROL)) || { sleep 3 && kill -CONT "$agent"; }
wait "$job" || broken "the job failed"
! grep -q 'in vain' log || fail "the signal never came"
