#!/bin/bash
# One rank enters a barrier from compiled code, and the other from Python, after an array has been dropped. Only Python's would go on to free
# that, so neither may. The next barrier of both in Python does.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import ctypes, os
import ferry

with ferry.session():
    compiled, a = ctypes.CDLL(ferry._c.lib._name), ferry.zeros(4)
    handle = ferry.zeros(2**20)._segment._handle
    assert not (compiled.ferry_barrier if ferry.rank() == 0 else ferry.barrier)()
    ferry.barrier()
    assert ferry._c.lib.ferry_segment_size(handle, 0, ctypes.c_size_t()) != 0 and a.sum() == 0
    os.write(1, b"right\n")
END
timeout -k 5 60 ferry run --nodes 2 -- "$python" test.py &>log </dev/null
(($(grep -c '^right' log) == 2)) || fail "the barriers have not met"
