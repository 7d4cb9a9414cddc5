#!/bin/bash
# A Python program runs its steps in a thread, joins it, and writes the total to a file. All ranks are killed half way.
# No heir may write the half-done total. With CONTROL=1 the steps run in the main thread.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import os, pathlib, signal, threading
import ferry

def work():
    global total
    with ferry.session():
        state = ferry.catch_up() or {"step": 0, "total": 0}
        total = state["total"]
        for step in range(state["step"], 10):
            ferry.admit(step=step, total=total)
            ferry.barrier()
            if step == 5:
                os.kill(os.getpid(), signal.SIGKILL)
            total += step

if os.environ["CONTROL"] == "1":
    work()
else:
    thread = threading.Thread(target=work)
    thread.start()
    thread.join()
pathlib.Path("result").write_text(f"{total}\n")
END
timeout -s INT -k 5 50 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
grep -q "cannot go on" log || broken "there was no heir"
[[ ! -e result ]] || fail "an heir has written $(<result) as the result, which is 45"
