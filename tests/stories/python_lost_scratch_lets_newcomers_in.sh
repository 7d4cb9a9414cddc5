#!/bin/bash
# A node crashes and comes back, so its part of an unmirrored segment is lost. A Python program goes on putting scratch data
# to every rank, so each ferry.admit raises Lost. Then a rank of a healthy node dies in a pool, which carries on through that.
# Its newcomer must be let in, so ferry.admit must raise RanksFailed for once. CONTROL=1 leaves out the puts to the lost part.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >scratch.py <<'END'
import contextlib, itertools, os, signal, time
import ferry

with ferry.session(carry_on=True):
    state = ferry.catch_up()
    items = state or {"scratch": ferry.alloc(4, mirrored=False), "step": 0}
    scratch = items["scratch"]
    for step in itertools.count(items["step"]):
        outcome = "nothing"
        try:
            ferry.admit(scratch=scratch, step=step)
        except (ferry.Lost, ferry.RanksFailed) as error:
            outcome = type(error).__name__
        if step == items["step"]:
            print(f"rank {ferry.rank()} is in {'again' if state else 'at first'}", flush=True)
        if ferry.rank() == 0:
            print(f"step {step}: admit raised {outcome}, failed: {ferry.failed_ranks()}", flush=True)
        with contextlib.suppress(ferry.Lost):
            ferry.agree(step)  # So that the pool is no way in.
            for task in ferry.tasks(8):
                if ferry.rank() == 1 and not state and os.path.exists("die"):
                    os.kill(os.getpid(), signal.SIGKILL)
                time.sleep(0.05)
        for rank in range(3 if os.environ["CONTROL"] == "1" else 4):
            with contextlib.suppress(ferry.Lost):
                scratch[rank][ferry.rank()] = step
END
ferry run --nodes 4 --survive --restart-agents --pid-file pids -- "$python" scratch.py &>log &
await 60 "grep -qs 'step 5:' log && [[ -e pids ]]" || broken "the job has not begun"
kill -KILL -- "-$(grep -o '"group": *[0-9]*' pids | sed -n '4s/.*: *//p')"
await 90 "grep -q 'rank 3 is in again' log || ((\$(grep -c 'failed: .3' log) >= 150))" || broken "the job stands still"
grep -q 'rank 3 is in again' log || fail "150 entry points have passed, and rank 3 has not come back"
sleep 1
touch die
await 90 "grep -q 'rank 1 is in again' log || ((\$(grep -c 'failed: .1' log) >= 150))" || broken "the job stands still"
grep -q 'rank 1 is in again' log || fail "150 entry points have passed, and rank 1 has not come back"
