#!/bin/bash
# A rank adds to unmirrored memory on its node while another is paused in a write there, with a request and in a pool.
# Once the call has returned, in_place() must show the sum. CONTROL=1 keeps the pause shorter than the timeout.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >program.py <<'END'
import os, signal, threading, time
import ferry, numpy as np

pause = 0.3 if os.environ["CONTROL"] == "1" else 3


def disturb(name):
    end, zeros = own[-8192:], np.zeros(8192)
    while not os.path.exists(name):
        end.accumulate(zeros)


def add_and_look(name, add):
    while True:  # Until the pause falls within the other's write, as one in twenty does.
        time.sleep(0.02)
        os.kill(pids[1], signal.SIGSTOP)
        time.sleep(0.02)
        waking = threading.Timer(pause, os.kill, (pids[1], signal.SIGCONT))
        waking.start()
        before, began = own.in_place()[0], time.monotonic()
        try:
            add()
            outcome = "right" if (own.in_place() == before + 1).all() else "old values"
        except (ferry.Timeout, ferry.Unreachable):
            outcome = "raised"
        has_waited = time.monotonic() - began > 0.2
        waking.cancel(), os.kill(pids[1], signal.SIGCONT), ferry.fence()
        if has_waited or outcome == "old values":
            print(f"{name}: {outcome}", flush=True)
            break
    open(name, "w").close()


with ferry.session():
    me, pids = ferry.rank(), ferry.allgather(os.getpid())
    own = ferry.alloc(65536, mirrored=False)[0]
    disturb("request") if me else add_and_look("request", lambda: own.accumulate(1, wait=False).wait())
    for task in ferry.tasks(2):
        disturb("pool") if me else add_and_look("pool", lambda: own.accumulate(1))
END
FERRY_TIMEOUT=1s timeout 100 ferry run --ranks-per-node 2 -- "$python" program.py >log 2>&1 || broken "the job failed"
! grep -q 'old values' log || fail "a write had returned, and was not there"
grep -q '^request:' log && grep -q '^pool:' log || broken "no pause fell within a write"
