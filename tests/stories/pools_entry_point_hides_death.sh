#!/bin/bash
# In Python, rank 1 is killed before its share of work. The entry point of ferry.tasks(admit=) is the first to meet that, and the
# newcomer joins the pool. The next ferry.admit() must raise on every rank. With CONTROL=1 ferry.agree() meets the death first.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, signal, time
import ferry

with ferry.session(carry_on=True):
    state = ferry.catch_up() or {"shares": ferry.zeros(3)}
    if not ferry.is_newcomer():
        ferry.admit(**state)
        if ferry.rank() == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        state["shares"][ferry.rank()] = 1
        if os.environ["CONTROL"] == "1":
            ferry.agree(True)
    pool = ferry.tasks(4, admit=state)
    if ferry.rank() == 1:
        os.mkdir("back")
    while not os.path.exists("back"):
        time.sleep(0.01)
    list(pool)
    try:
        ferry.admit(**state)
        os.write(1, f"untold: {state['shares'][:]}\n".encode())
    except ferry.RanksFailed:
        os.write(1, b"told\n")
END
timeout -k 5 90 ferry run --nodes 3 --survive -- "$python" test.py >log 2>&1 </dev/null
(($(grep -cE '^(un)?told' log) == 3)) || broken "the job did not finish"
! grep -q ^untold log || fail "no entry point has told of the death"
