#!/bin/bash
# Rank 2 of three is killed from outside, before its share of some work. However the program has shared that out, and whichever call it then
# trusts, both survivors must get RanksFailed from that call, once, and before anything can read the sum. A program that can have no work of
# its own, or says so, must get none.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >frame.py <<'END'
import ctypes, os, signal
import ferry, numpy as np

def is_told(call):
    try:
        call()
    except ferry.RanksFailed as failure:
        assert "carry_on" in str(failure) or call in (s.seal, ferry.barrier), failure
        return True
    return False

def pool():
    for _ in ferry.tasks(1):
        assert not (is_first and TOLD), "a task could read the sum"

def block():
    with a.local_tiles():
        pass

with ferry.session(OPTIONS):
    a, b, s = ferry.zeros(4), ferry.zeros(4), ferry.alloc(1, "int64")
    BEFORE
    if ferry._c.lib.ferry_own_rank() == 2:  # As if from outside.
        os.kill(os.getpid(), signal.SIGKILL)
    SHARE
    is_first = True
    told = [is_told(CALL)]
    is_first = False
    told += [is_told(CALL if CALL not in (b.free, s.seal) else a.sum), is_told(ferry.barrier)]
    os.write(1, b"right\n" if told == [TOLD, False, not TOLD] else f"wrong: {told}\n".encode())
END
# expect TOLD SHARE [CALL]. BEFORE, OPTIONS and WRAPPER may be set.
expect() {
  local program call=${3:-a.sum}
  program=$(<frame.py)
  program=${program//TOLD/$1} program=${program//SHARE/$2} program=${program//CALL/($call)}
  program=${program//BEFORE/${BEFORE:-pass}} program=${program//OPTIONS/${OPTIONS:-}}
  echo "$program" >test.py
  timeout -k 5 100 ferry run --ranks-per-node 3 --survive -- sh -c "${WRAPPER:-exec \"\$@\"}" sh "$python" test.py &>log </dev/null
  (($(grep -c '^right' log) == 2)) || fail "it is not $1 that $call tells, once, after: ${BEFORE:-} $2"
}
for call in a.sum 'lambda: b @ a' 'lambda: b.fill(1)' 'lambda: ferry.agree(True)' b.seal b.free pool s.seal; do
  expect True 'a.accumulate(..., 0.25)' "$call"
done
expect True pass block
expect True 'if ferry.rank() == 2: a[0] = 1'
expect True 'if ctypes.CDLL(ferry._c.lib._name).ferry_rank() == 2: a[0] = 1'
expect True 'if os.environ["FERRY_CONNECT"][0] == "2": a[0] = 1'
# shellcheck disable=SC2016
WRAPPER='exec "$@" "${FERRY_CONNECT%%@*}"' expect True 'if __import__("sys").argv[1] == "2": a[0] = 1'
expect True 'a[[0, 1]] = 1'
expect True 'b.fill(0); s[0].accumulate(1)' s.seal
BEFORE='ticket = s[0].fetch_add(1)' expect True pass
BEFORE='ferry.barrier(group=[0, 1, 2])' expect True pass
BEFORE='ferry._c.lib.ferry_own_rank() == 2 and a.accumulate(0, 1); a.sum()' expect True pass

expect False 'a = a + ferry.array(np.ones(4)); a.fill_tiles(lambda _: 1); a.get()'
expect False 'for task in ferry.tasks(4, outputs=[a]): a.accumulate(task, 1); b[task] = 1' pool
OPTIONS='carry_on=True' expect False 'a[ferry.rank()] = 1'
FERRY_CARRY_ON=on expect False 'a[ferry.rank()] = 1' pool
