#!/bin/bash
# A Python program finishes dead ranks' shares when ferry.admit raises RanksFailed, and calls it again when it raises Lost, since only
# scratch data is unmirrored. Rank 1 dies before its share, ferry.agree carries on through that, and one put goes to a lost part.
# The sum must have every share. CONTROL=1 leaves out that put.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >shares.py <<'END'
import contextlib, itertools, os, signal, time
import ferry

with ferry.session(carry_on=True):
    state = ferry.catch_up()
    items = state or {"scratch": ferry.alloc(4, mirrored=False), "shares": ferry.zeros(4), "step": 0}
    scratch, shares = items["scratch"], items["shares"]
    for step in itertools.count(items["step"]):
        while True:
            try:
                ferry.admit(scratch=scratch, shares=shares, step=step)
                break
            except ferry.Lost:
                os.write(1, b"admit raised Lost\n")
            except ferry.RanksFailed:
                os.write(1, b"admit raised RanksFailed\n")
                for rank in ferry.failed_ranks():
                    shares[rank] = step
        os.write(1, f"rank {ferry.rank()} is in {'again' if state else 'at first'}, at step {step}.\n".encode())
        if not ferry.agree(not os.path.exists("done")):
            break
        is_last = ferry.agree(os.path.exists("die"))
        if is_last and ferry.rank() == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        shares[ferry.rank()] = step + 1
        ferry.agree(True)
        if is_last:
            for rank in range(3 if os.environ["CONTROL"] == "1" else 4):
                with contextlib.suppress(ferry.Lost):
                    scratch[rank][ferry.rank()] = step
            open("done", "w").close()
        time.sleep(0.05)
    os.write(1, f"the shares are {'whole' if all(shares[:] == step) else 'wrong'}: {shares[:]}\n".encode())
END
ferry run --nodes 4 --survive --restart-agents --pid-file pids -- "$python" shares.py &>log &
await 60 "grep -qs 'step 5' log && [[ -e pids ]]" || broken "the job has not begun"
kill -KILL -- "-$(grep -o '"group": *[0-9]*' pids | sed -n '4s/.*: *//p')"
await 90 "grep -q 'rank 3 is in again' log" || broken "rank 3 has not come back"
touch die
await 90 "grep -q 'the shares are' log" || broken "the job stands still"
grep -q 'the shares are whole' log || fail "rank 1's death was never reported, so its share is missing"
