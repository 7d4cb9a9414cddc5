#!/bin/bash
# The node of some unmirrored memory is stopped, and FERRY_TIMEOUT is an hour. Ctrl-C ends each of Python's waits for
# it, and the request can still be completed afterwards.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import glob, os, signal, threading, time
import numpy as np
import ferry

signal.signal(signal.SIGINT, signal.default_int_handler)
ferry.init()
segment = ferry.alloc(1, np.int64, mirrored=False)
segment[ferry.rank()].put(np.array([os.getpgrp()]))  # A node is a process group.
ferry.barrier()
if ferry.rank() == 0:
    word = segment[1]
    node = int(word.get()[0])
    os.killpg(node, signal.SIGSTOP)
    while not all("stopped" in open(path).read() for path in glob.glob(f"/proc/{node}/task/*/status")):
        time.sleep(0.01)
    request = word.get(wait=False)
    for wait in (request.wait, lambda: ferry.wait_any([request]), lambda: ferry.wait_all([request]), word.get,
                 lambda: word.wait_until("==", -1)):
        try:
            threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
            wait()
        except KeyboardInterrupt:
            print("interrupted", flush=True)
    os.killpg(node, signal.SIGCONT)
    print("completed:", request.wait()[0] == node, flush=True)
ferry.finalize()
END
FERRY_TIMEOUT=1h FERRY_EXPEL=10min timeout -s KILL 100 ferry run --nodes 2 --survive -- "$python" test.py >log 2>&1 </dev/null
(($(grep -c '^interrupted' log) == 5)) || fail "a wait did not hear Ctrl-C"
grep -q '^completed: True' log || fail "the request could not be completed"
