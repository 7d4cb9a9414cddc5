#!/bin/bash
# np.array_equal([a.get(wait=False)], [x]) is False, though the array equals x. It should be True, or raise, as it does without the lists.
# Cause: NumPy does not ask the elements of a list whether they take a function, and answers False if they refuse to become an array.
# Fix: let the handle become an array, by waiting. With the argument `control`, the program calls wait() itself.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.py <<'END'
import sys, ferry, numpy as np
ferry.init()
x = np.arange(4.0)
with ferry.array(x) as a:
    handle = a.get(wait=False)
    try:
        answer = np.array_equal([handle.wait() if sys.argv[1:] else handle], [x])
    except TypeError:
        answer = "refused"
    assert np.array_equal(handle.wait(), x)
print("RIGHT:" if answer else "DEFECT:", "the answer is", answer)
ferry.finalize()
END
out=$(timeout -s KILL 25 ferry run --nodes 1 -- /usr/bin/python3 test.py "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
