#!/bin/bash
# A program gives a second array the first one's default tiles, and walks the local tiles of both side by side. It saves
# both, and goes on with another number of ranks. The tiles must still pair up.
# CONTROL=1: the same number of ranks.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >main.py <<'END'
import ferry, numpy as np
with ferry.session():
    state = ferry.load("checkpoint", missing_ok=True)
    if not state:
        speed = ferry.array(np.arange(4.0))
        state = {"speed": speed, "place": ferry.zeros(speed.shape, tile=speed.tile)}
    with state["speed"].local_tiles() as speeds, state["place"].local_tiles(write=True) as places:
        for (_, speed), (_, place) in zip(speeds, places):
            place += speed
    ferry.save("checkpoint", **state)
    if ferry.rank() == 0:
        print(state["speed"].tile, state["place"].tile, state["place"][...].tolist())
END
timeout 60 ferry run --nodes 2 -- "${python:?}" main.py &>log || broken "there is no save"
timeout 60 ferry run --nodes $((CONTROL ? 2 : 4)) -- "$python" main.py &>>log || fail "the job cannot go on from its save"
grep -qF "[0.0, 2.0, 4.0, 6.0]" log || fail "the answer is wrong"
