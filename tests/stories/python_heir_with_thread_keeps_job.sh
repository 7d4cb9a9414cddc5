#!/bin/bash
# A Python program has a thread that runs until the work is done. All ranks are killed. The heirs must exit at
# ferry.admit all the same. With CONTROL=1 the thread is a daemon.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import os, signal, threading
import ferry

done = threading.Event()
threading.Thread(target=done.wait, daemon=os.environ["CONTROL"] == "1").start()
with ferry.session():
    state = ferry.catch_up()
    sums = state["sums"] if state else ferry.zeros(4)
    ferry.admit(sums=sums)
    ferry.barrier()
    os.kill(os.getpid(), signal.SIGKILL)
done.set()
END
{
  ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
  touch ended
} &
await 30 'grep -qs "cannot go on" log' || broken "there was no heir"
await 20 '[ -e ended ]' || fail "heirs that cannot go on keep the job"
