#!/bin/bash
# One rank's program is in C, and the others' in Python. They must be able to allocate a segment of doubles together,
# add to it, save it and restore it, whichever comes first. If the Python ranks differ in its type, all are refused.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >program.c <<'END'
#include <ferry.h>
int main(void) {
  ferry_segment sums, again;
  double sum = 0;
  if (ferry_init() || ferry_alloc(32, 0, &sums) || ferry_save(sums, "saved") || ferry_restore("saved", &again)) return 1;
  if (ferry_get(&sum, (ferry_address){again, 0, 24}, 8, 0) || sum != 3) return 1;
  return ferry_alloc(8, 0, &sums) != FERRY_ERR_ARGUMENT || ferry_finalize();
}
END
cat >program.py <<'END'
import ferry, numpy as np
with ferry.session():
    sums = ferry.alloc((2, 2))
    sums[0].accumulate(1.5)
    sums.save("saved")
    assert (ferry.restore("saved", (2, 2))[0] == 3).all()
    print("shared", flush=True)
    np.testing.assert_raises(ferry.ArgumentError, ferry.alloc, 8, "u1" if ferry.rank() == 1 else float)
END
compile program
for node_in_c in 0 2; do
  echo "[ \"\${FERRY_CONNECT%%@*}\" = $node_in_c ] && exec ./program; exec '$python' program.py" >choose
  timeout -s KILL 90 ferry run --nodes 3 -- sh choose >log 2>&1 </dev/null || fail "the job failed"
  rm -r saved
done
