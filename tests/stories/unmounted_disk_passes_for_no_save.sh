#!/bin/bash
# A program has saved on a disk, and is started again while that is not mounted. It is refused, and leaves the bare mount point
# empty. With the disk back, the next job goes on from the last save. A path whose disk has gone for good can be used again
# once the note that the message names is removed. A machine without that note is refused too, unless the path's parent is there.
# shellcheck source=tests/support/scene.sh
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
job() { timeout -s KILL 120 ferry run --nodes 2 -- "$python" test.py "$1" </dev/null; }
export XDG_STATE_HOME=$PWD/state
mkdir device disk && mount -t tmpfs none device && mkdir device/project && mount --bind device disk || broken "no disk"
[[ $(job A && job B) == *AB ]] && umount disk || broken "the first jobs failed"
! job C &>log || fail "a job has begun from nothing"
grep -q 'is not mounted' log && [[ ! -e disk/project ]] || fail "the refusal is not as it should be"
! XDG_STATE_HOME=$PWD/fresh job C &>log && grep -q 'disk/project is missing' log && [[ ! -e disk/project ]] ||
  fail "a job on a fresh machine has begun from nothing"
mkdir disk/project # From here on only the note can tell.
! job C &>log && grep -q 'is not mounted' log || fail "a job has begun from nothing beside its parent"
mount --bind device disk && [[ $(job D) == ABD ]] || fail "the job has not gone on from its last save"
umount disk && rm "$(grep -om1 "$XDG_STATE_HOME/[^ ]*" log | head -1)" || fail "the message names no note"
[[ $(job E) == E ]] || fail "the path cannot be used again"
