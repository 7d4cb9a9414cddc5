#!/bin/bash
# A folder of saves is compressed with `gzip -r`. A job must not be told that there is no save: it would begin from nothing, and its saves
# would outrank the real one, and remove it once it is unpacked. With CONTROL=1 it is unpacked before that job.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import ferry

with ferry.session():
    state = ferry.load("saves", missing_ok=True)
    print("goes on" if state else "begins from nothing")
    ferry.save("saves", density=ferry.zeros(8))
END
ferry run --nodes 1 -- "$python" steps.py &>log </dev/null && gzip -r saves || broken "there is no save"
((!CONTROL)) || gunzip -r saves
ferry run --nodes 1 -- "$python" steps.py &>log </dev/null
((CONTROL)) || grep -q 'is missing. Was it compressed' log || fail "a compressed save passes for none"
gunzip -rq saves
ferry run --nodes 1 -- "$python" steps.py &>log </dev/null && grep -q 'goes on' log || fail "the save does not open once it is unpacked"
