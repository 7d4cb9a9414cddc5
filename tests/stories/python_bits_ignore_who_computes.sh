#!/bin/bash
# The tasks of a contraction are dealt out at random, so each is sometimes done where its tile lies, and sometimes on a
# fetched copy. The bits must be the same, also with a BLAS that adds in another order if a matrix has gaps.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import random, ferry, numpy as np
chance = random.Random(0)

def at_random(homes, _, ranks):
    tasks = chance.sample(range(len(homes)), len(homes))
    return [tasks[position::len(ranks)] for position in range(len(ranks))]

with ferry.session():
    vars(ferry.contraction_plan).update(BLOCK=8, PANEL=40, EDGE=2, LEAST=4, PIECE=4, MOVE=1)
    ferry.stealing.queues_of = at_random
    for seed in 1, 2, 3:
        x = np.random.default_rng(seed).random((8, 8))
        a, out = ferry.array(x, tile=(3, 3)), ferry.zeros((8, 8), tile=(3, 8))
        s = ferry.array(x * np.eye(2).repeat([3, 5], 0).repeat([3, 5], 1), tile=[[3, 5]] * 2, present=np.eye(2))
        assert len({ferry.einsum("ij,jk", a, s, out=out).get().tobytes() for _ in range(20)}) == 1, "the bits differ"
END
timeout -s KILL 120 ferry run --nodes 3 -- "$python" test.py >log 2>&1 </dev/null || fail "the job failed"
