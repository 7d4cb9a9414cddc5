#!/bin/bash
# In Python, each rank keeps a save of its own, as a group of one. Rank 1 is killed halfway through a step's work. The pool that comes
# next carries on through that, and lets its newcomer in. No exception has told of the death, so the newcomer's save must be refused,
# as every other rank's is.
#
# CONTROL=1: nobody dies.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, os, signal, time
import ferry

with ferry.session(carry_on=True):
    me, is_new, kills = ferry.rank(), ferry.is_newcomer(), os.environ["CONTROL"] == "0"
    state = ferry.catch_up() or {"mine": ferry.alloc(2, group=[me])}
    if not is_new:
        part = state["mine"][me]
        part.put(1)
        ferry.save(f"save{me}", step=1, **state)
        ferry.admit(**state)
        part[0].put(2)
        if me == 1 and kills:
            os.kill(os.getpid(), signal.SIGKILL)
        part[1].put(2)
    pool = ferry.tasks(4, admit=state)
    if me == 1:
        os.mkdir("back")
    while not os.path.exists("back"):
        time.sleep(0.01)
    list(pool)
    with contextlib.suppress(ferry.NotSaved):
        ferry.save(f"save{me}", step=2, **state)
        os.write(1, f"rank {me} saved {state['mine'][me].get()}\n".encode())
    os.write(1, b"finished\n")
END
timeout -k 5 90 ferry run --nodes 3 --survive -- "$python" test.py >log 2>&1 </dev/null
(($(grep -c ^finished log) == 3)) || broken "the job did not finish"
! grep -qF 'saved [2. 1.]' log || fail "half-done work has replaced a save"
