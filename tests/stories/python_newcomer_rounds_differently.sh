#!/bin/bash
# Every rank computes an item of the state for itself, and rank 0's newcomers get another value. That must never end the others, at an
# entry point, in a pool that admits, or in a save. A newcomer that only rounds differently takes their state and stays. One that is
# far off fails alone. Either way the rank and the item are named, as they are if the first processes differ.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import contextlib, os, signal, sys, time
import ferry, numpy as np

way, error, length = sys.argv[1], float(sys.argv[2]), int(sys.argv[3])

def enter():
    with contextlib.suppress(ferry.RanksFailed):
        ferry.admit(**state)

def meet():
    if way == "admit":
        enter()
    elif way == "pool":
        list(ferry.tasks(3, [state["fock"]], admit=state))
    while way == "save":
        with contextlib.suppress(ferry.NotSaved):
            return ferry.save("save", **state)

with ferry.session(carry_on=True):
    is_new = ferry.is_newcomer()
    if is_new and os.path.exists("came"):
        os._exit(0)
    state = ferry.catch_up() or {"fock": ferry.zeros(4), "scf": {"density": np.ones(length), "energy": 1.0}}
    if not is_new:
        try:
            ferry.admit(scf=[1, ferry.rank() // 2])
        except ferry.ArgumentError as refusal:
            os.write(1, f"refused: {refusal}\n".encode())
        enter()
        if ferry.rank() == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        enter()
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        enter()
    open("came", "w").close()
    for step in 2.0, 3.0:
        density = np.full(length, step + error * is_new)
        state["scf"] = {"density": density, "energy": float(density[0])}
        meet()
        assert (density == step).all() and state["scf"]["energy"] == step
        assert way != "save" or (ferry.open_save("save")["scf"]["density"] == step).all()
    os.write(1, b"finished\n")
END
export FERRY_INPUTS=none
count() { grep -cF -- "$1" log; }
for way in admit:4 pool:4 save:4 pool:40000; do
  for error in 1e-15 0.5; do
    rm -rf came save
    timeout -k 5 60 ferry run --nodes 3 --survive -- "$python" test.py "${way%:*}" $error "${way#*:}" &>log </dev/null
    (($(count "rank 2 differs from that of rank 0 in the item 'scf'[1]") == 3)) || fail "the first processes' difference is not named"
    if [[ $error == 0.5 ]]; then
      ranks=2 words="rank 0 differs from that of rank 1 in the item 'scf'['density']"
    else
      ranks=3 words="rank 0 rounds the item 'scf'['density'] differently"
    fi
    (($(count finished) == ranks)) || fail "with an error of $error in $way, not $ranks ranks have finished"
    (($(count "$words") > 0)) || fail "with an error of $error in $way, nothing says that $words"
  done
done
