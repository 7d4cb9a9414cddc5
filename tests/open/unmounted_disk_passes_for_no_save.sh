#!/bin/bash
# A program has saved on a disk, and is started again while that is not mounted. It finds no save, begins from nothing,
# and saves on the bare mount point. The disk later hides that confirmed save, and the next job goes on from the old
# one, which is unharmed. Cause: nothing outside the folder records that it has held a save. A note of the mount point
# in the user's home might mend it. CONTROL=1 leaves the disk mounted.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python ""
cat >test.py <<'END'
import sys, ferry
with ferry.session():
    state = ferry.load("disk/project/checkpoint", missing_ok=True) or {"a": ferry.zeros(4), "jobs": ""}
    state["jobs"] += sys.argv[1]
    ferry.save("disk/project/checkpoint", **state)
    if ferry.rank() == 0:
        print(state["jobs"])
END
job() { timeout -s KILL 20 ferry run --nodes 2 -- "$python" test.py "$1" </dev/null; }
mkdir device disk && mount -t tmpfs none device && mkdir device/project && mount --bind device disk || exit 2
[[ $(job A && job B && job C) == *ABC ]] || exit 2
[[ $CONTROL == 1 ]] || umount disk || exit 2
fourth=$(job D); status=$?
[[ $CONTROL == 1 ]] || mount --bind device disk || exit 2
fifth=$(job E) && ((status != 137)) || exit 2
echo "job D exited with $status and saved the work of '$fourth'; job E then had that of '$fifth'"
[[ ($status == 0 && $fifth == ABCDE) || ($status != 0 && $fifth == ABCE) ]]
