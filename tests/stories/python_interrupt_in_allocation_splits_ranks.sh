#!/bin/bash
# One rank is interrupted as a new array's memory is allocated. It catches that, and all ranks drop the array.
# They must be able to make further arrays. With CONTROL=1 both ranks are interrupted.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >program.py <<'END'
import os
from unittest import mock
import ferry


def interrupted(*arguments, allocate=ferry.segment.alloc_bytes, **options):
    memory = allocate(*arguments, **options)
    if ferry.rank() == 1 or os.environ["CONTROL"] == "1":
        raise KeyboardInterrupt  # Python runs a signal's handler as soon as the library returns.
    return memory


with ferry.session():
    ones = ferry.zeros(6) + 1
    with mock.patch.object(ferry.segment, "alloc_bytes", interrupted):
        try:
            ferry.zeros(7)
        except KeyboardInterrupt:
            print("interrupted", flush=True)
    ferry.barrier()
    os.write(1, f"the sum is {(ones + 1).sum()}\n".encode())
END
timeout -s INT -k 5 100 ferry run --ranks-per-node 2 -- "$python" program.py &>log </dev/null
grep -q 'interrupted' log || broken "no rank was interrupted"
grep -q 'the sum is 12' log || fail "the ranks can make no further array"
