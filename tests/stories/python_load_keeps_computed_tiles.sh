#!/bin/bash
# A job saves a product and a transpose, and a job of the same size loads them. They must have the same tiles, so that
# the resumed run has the bits of one that was never stopped.
# CONTROL=1: the program names the operand's tiles, which are the default ones.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >main.py <<'END'
import os, ferry, numpy as np
with ferry.session():
    state = ferry.load("checkpoint", missing_ok=True)
    if not state:
        random = np.random.default_rng(1)
        points = ferry.array(random.normal(size=(100, 8)), tile=(25, 8) if os.environ["CONTROL"] == "1" else None)
        state = {"scores": points @ random.normal(size=(8, 200)), "turned": points.T}
        ferry.save("checkpoint", **state)
    scores, turned = state["scores"], state["turned"]
    sums = scores.sum().hex(), turned.sum().hex()
    with scores.local_tiles(write=True) as tiles:
        for _, rows in tiles:
            rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    squares = scores.vdot(scores)
    if ferry.rank() == 0:
        print("tiles", scores.tile, turned.tile, "sums", *sums, f"squares of 100 unit rows {squares:.0f}")
END
for run in 1 2; do timeout 60 ferry run --nodes 4 -- "${python:?}" main.py >log$run || broken "run $run has failed"; done
cmp -s log1 log2 || fail "the resumed run differs from the one that went on"
