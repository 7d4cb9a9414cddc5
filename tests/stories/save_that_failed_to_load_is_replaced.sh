#!/bin/bash
# One part of a save is still on its way when a job loads it. The job begins afresh, and must not replace the save that
# it never got. That holds for an array, which is read, and for a segment, which is restored. CONTROL=1 makes the
# manifest late instead.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
run() { timeout -s KILL 100 ferry run --nodes 2 -- "$python" job.py "$@" &>>log </dev/null; }
cat >job.py <<'END'
import contextlib, os, sys
import ferry

def move(old, new):
    ferry.barrier()
    if ferry.rank() == 0:
        os.rename(old, new)
    ferry.barrier()

with ferry.session():
    for path, item in ("array", ferry.zeros(1000)), ("segment", ferry.alloc(8)):
        if sys.argv[1] == "first":
            ferry.save(path, item=item, step=1000)
            continue
        late = f"{path}/save-1/" + ("ferry-1.saved" if os.environ["CONTROL"] == "1" else "rank-1")
        move(late, "away")
        with contextlib.suppress(ferry.DiskError):
            sys.exit(f"loaded {ferry.load(path)}")
        move("away", late)
        with contextlib.suppress(ferry.DiskError):
            ferry.save(path, step=1)
        print(f"{path}: step {ferry.load(path)['step']}.", flush=True)
        ferry.save(path, step=1001)  # Now that it has got it.
END
run first || broken "no save"
run second || fail "the second job failed"
! grep -qF "step 1." log || fail "the save of step 1000 was replaced by a job that could not load it"
