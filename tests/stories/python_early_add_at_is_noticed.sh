#!/bin/bash
# A module that is imported before ferry takes np.add.at, bound or not, which ignores that an array is read-only. The
# program calls that on what it has read. The rank must get an error, at once or later.
# CONTROL=1 imports ferry first.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import functools, os, sys, numpy as np
if os.environ["CONTROL"] == "1":
    import ferry
add_at = np.add.at if sys.argv[1] == "bound" else functools.partial(np.ufunc.at, np.add)
import ferry

def in_block(block):
    with block as copy:
        add_at(copy[0][1] if isinstance(copy, list) else copy, [0, 0], 1)

with ferry.session():
    a, part = ferry.zeros(4), ferry.alloc(4)[ferry.rank()]
    for store in (lambda: add_at(np.asarray(a[...]), [0, 0, 3], 1), lambda: in_block(a.local_tiles()),
                  lambda: in_block(part.access()), lambda: in_block(part.access(snapshot=True))):
        with np.testing.assert_raises_regex((ValueError, ferry.Conflict), "read-only|while a block"):
            store()
            a.save("save")
END
for method in bound unbound; do
  timeout -s KILL 90 ferry run --nodes 2 -- "$python" test.py $method >log 2>&1 </dev/null ||
    fail "a store by the $method method went unnoticed"
done
