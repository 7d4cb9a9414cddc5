#!/bin/bash
# Contractions and sums must give the same bits before and after a rank's crash: with a label that is summed first, with
# operands that are made after the crash, and with a result whose tiles are the default.
# CONTROL=1 kills no rank.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, ferry, numpy as np
with ferry.session(carry_on=True):
    random = np.random.default_rng(1).random
    a = ferry.array(random((600, 40, 300)), tile=(200, 10, 100))
    b, v = ferry.array(random((300, 600)), tile=(100, 200)), ferry.array(random(300), tile=(100,))
    d, w = ferry.array(random((1200, 1200)), tile=(300, 300)), random(1200)
    out = ferry.zeros(600, tile=(150,))
    def results():
        return [ferry.einsum("ijk,k->i", a, v, out=out).get(), ferry.einsum("ijk,ki->i", a, b, out=out).get(),
                ferry.einsum("ij,i->j", d.copy(), w, tile=(300,)).get(), ferry.sum_over(d @ d, 0).get(),
                np.array([(d - k / 16).sum() for k in range(16)])]
    before = results()
    ferry.barrier()
    if ferry.rank() == 1 and os.environ["CONTROL"] != "1":
        os.kill(os.getpid(), 9)
    after = results()
    if ferry.rank() == 0:
        print("CHANGED", *[int((x != y).sum()) for x, y in zip(before, after)], flush=True)
END
timeout -s KILL 100 ferry run --nodes 4 --survive -- "$python" test.py >log 2>&1 </dev/null
counts=$(sed -n 's/^CHANGED //p' log)
[[ $counts ]] || { cat log; echo "the job did not finish"; exit 2; }
[[ $counts == "0 0 0 0 0" ]] && { echo "right: the same bits"; exit 0; }
echo "elements with other bits after the crash: $counts"; exit 1
