#!/bin/bash
# A node is stopped, and FERRY_TIMEOUT is an hour. Four ranks of the other node wait for it: in a put, a gather, a fence and a
# barrier. None hears Ctrl-C. Nor does a fifth, which waits for a request under a handler of its own. With CONTROL=1 all five sleep instead.
# Cause: Python runs handlers only between calls, and the library asks it only in waits for requests and values.
# See journal/bugs/python_calls_miss_ctrl_c.md.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import glob, os, signal, sys, threading, time
import numpy as np
import ferry

ferry.init()
me = ferry.rank()
signal.signal(signal.SIGINT, signal.default_int_handler if me != 4 else lambda *_: signal.default_int_handler(*_))
segment = ferry.alloc(1 << 21, np.int64, mirrored=False)
array = ferry.zeros((10, 8), mirrored=False)
segment[me][:1].put(np.array([os.getpgrp()]))  # A node is a process group.
ferry.barrier()
far = segment[5]
node = int(far[:1].get()[0])
ferry.barrier()
if me >= 5:
    open(f"idle{me}", "w").close()
    time.sleep(1000)
if me == 0:
    while len(glob.glob("idle*")) < 5:
        time.sleep(0.01)
    os.killpg(node, signal.SIGSTOP)
while not all("stopped" in open(path).read() for path in glob.glob(f"/proc/{node}/task/*/status")):
    time.sleep(0.01)
name, call = [("put", lambda: [far.put(np.zeros(1 << 21, np.int64)) for _ in range(100)]),
              ("gather", lambda: array[np.arange(10), np.arange(10) % 8]),
              ("fence", lambda: (far[:1].put(np.array([0])), ferry.fence())),
              ("barrier", ferry.barrier),
              ("wait", far[:1].get)][me]


def interrupt():
    os.kill(os.getpid(), signal.SIGINT)
    os.write(1, f"sent to the {name}\n".encode())


try:
    threading.Timer(2, interrupt).start()
    time.sleep(1000) if sys.argv[1] == "1" else call()
except KeyboardInterrupt:
    os.write(1, f"heard in the {name}\n".encode())
time.sleep(1000)
END
OPENBLAS_NUM_THREADS=1 FERRY_TIMEOUT=1h FERRY_LEASE=10min FERRY_EXPEL=1h \
  ferry run --nodes 2 --ranks-per-node 5 -- "$python" test.py "$CONTROL" &>log </dev/null &
await 200 'grep -sc ^sent log | grep -qx 5' || broken "not all ranks were interrupted"
await 5 'grep -c ^heard log | grep -qx 5' || fail "some calls have not heard Ctrl-C"
