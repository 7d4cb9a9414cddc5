#!/bin/bash
# A job with --machines 3..4 has saved step 1 on four machines, and is started again on three. In each step every rank does its share,
# and then the job saves. Rank 3 has no process, so the save must be refused once, and the program finishes that share.
#
# CONTROL=1: the second job has four machines too, and rank 3 exits before its share.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, os, ferry, numpy as np
with ferry.session():
    state = ferry.catch_up("checkpoint") or {"a": ferry.zeros(8), "step": 0}
    state["step"] += 1
    def do_share_of(rank):
        state["a"][rank::ferry.size()] = state["step"]
    if state["step"] == 2 and ferry.rank() == 3:  # Only the control has such a rank.
        os._exit(1)
    do_share_of(ferry.rank())
    while True:
        try:
            ferry.barrier()
            ferry.save("checkpoint", **state)
            break
        except (ferry.RanksFailed, ferry.NotSaved):
            for rank in ferry.failed_ranks():
                do_share_of(rank)
    with contextlib.suppress(ferry.RanksFailed):
        ferry.admit(**state)
END
job() { # NAME MACHINES COUNT
  for ((m = 0; m < $3; ++m)); do
    timeout -s KILL 100 ferry run --job "$1" --machines "$2" --machine $m --meet-in "$PWD" --interface 127.0.0.1 --survive \
      -- "$python" test.py >>log 2>&1 </dev/null &
  done
  wait
  "$python" -c 'import ferry; s = ferry.open_save("checkpoint"); print("step", s["step"], s["a"][:])'
}
[[ $(job first 4 4) == "step 1 [1. 1. 1. 1. 1. 1. 1. 1.]" ]] || broken "the first job did not save"
if [[ $CONTROL == 1 ]]; then saved=$(job second 4 4); else saved=$(job second 3..4 3); fi
[[ $saved == "step 2 [2. 2. 2. 2. 2. 2. 2. 2.]" ]] || fail "the folder holds $saved"
