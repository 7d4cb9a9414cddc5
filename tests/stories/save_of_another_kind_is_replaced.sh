#!/bin/bash
# ferry.load meets the save of a bare segment, and raises ValueError. The job begins afresh, and must not replace the
# save that it never got.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
run() { timeout -s KILL 100 ferry run --nodes 2 -- "$python" job.py "$@" &>>log </dev/null; }
cat >job.py <<'END'
import contextlib, sys
import ferry

with ferry.session():
    if sys.argv[1] == "first":
        ferry.alloc(8).save("kept")
    else:
        with contextlib.suppress(ValueError):
            sys.exit(f"loaded {ferry.load('kept')}")
        with contextlib.suppress(ferry.DiskError):
            ferry.save("kept", step=1)
            sys.exit("replaced")
        ferry.restore("kept")
END
run first || broken "no save"
run second || fail "a save that could not be loaded was replaced"
