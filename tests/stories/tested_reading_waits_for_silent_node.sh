#!/bin/bash
# The agent of node 1 is paused for several timeouts, while rank 0 polls a read of a global array with test(). As all
# calls of a global array do, that must say that it waits, raise nothing, and give the elements once the node is back.
# With CONTROL=1 the rank calls wait().
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >program.py <<'END'
import os, time, ferry, numpy
with ferry.session():
    array = ferry.array(numpy.ones(1 << 16))
    ferry.barrier()
    if ferry.rank() == 0:
        print("ready", flush=True)
        while not os.path.exists("paused"): time.sleep(0.01)
        reading = array.get(wait=False)
        while os.environ["CONTROL"] == "0" and not reading.test(): time.sleep(0.01)
        print("sum", reading.wait().sum(), flush=True)
    time.sleep(1000)
END
FERRY_TIMEOUT=2s FERRY_LEASE=1min ferry run --nodes 4 --pid-file pids -- "$python" program.py >log 2>&1 &
await 60 'grep -q ready log && [[ -e pids ]]' || broken "the job did not start"
agent=$(python3 -c 'import json; print(json.load(open("pids"))["nodes"][1]["agent"])')
kill -STOP "$agent" || broken "there is no agent"
await 30 "! grep -h ^State /proc/$agent/task/*/status | grep -qv stopped" || broken "the agent did not stop"
touch paused
await 60 'grep -q "rank 0 still waits\|Traceback" log' || fail "rank 0 did not say that it waits"
! grep -q Traceback log || fail "the read raised an exception"
kill -CONT "$agent"
await 60 'grep -q "sum 65536" log' || fail "the read did not end"
