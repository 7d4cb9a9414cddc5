#!/bin/bash
# A node crashes, and its repair takes several timeouts. A Python rank that polls a read with test() must not say
# "still waits" at every call. With CONTROL=1 the rank calls wait().
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import os
import signal
import time

import ferry
import numpy as np

with ferry.session():
    a = ferry.array(np.random.default_rng(1).random(3 << 19))
    node = int(ferry.allreduce(os.getpgrp() * (ferry.rank() == 2)))  # A node is a process group.
    if ferry.rank() == 0:
        assert os.system("tc qdisc add dev lo root tbf rate 8mbit burst 64k latency 50ms") == 0
        os.killpg(node, signal.SIGKILL)
        while not ferry.dead_ranks():
            time.sleep(0.01)
        began = time.monotonic()
        a[-1] = 1
        reading = a.get(np.s_[-2:], wait=False)
        while os.environ["CONTROL"] == "0" and not reading.test():
            time.sleep(0.0002)
        reading.wait()
        print(f"it took {time.monotonic() - began:.0f}", flush=True)
        os.system("tc qdisc del dev lo root")
END
ip link set lo mtu 1500
FERRY_TIMEOUT=2s timeout -s KILL 55 ferry run --nodes 3 --survive -- "$python" test.py >log 2>&1 </dev/null
seconds=$(sed -n 's/^it took //p' log) lines=$(grep -c 'still waits' log)
((${seconds:-0} > 2)) || broken "the get did not outlast a timeout"
((lines <= 2 * seconds)) || fail "$lines lines in $seconds s"
