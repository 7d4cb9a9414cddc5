#!/bin/bash
# A job resumes from a save on a bare mount point, and the disk is then mounted. Its folder has the same inode number as
# the one that it hides. The job must not replace the disk's save.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile count
run() { timeout -s KILL 60 ferry run --nodes 2 -- ./count "$@" &>>log </dev/null; }
mkdir root disk && mount -t tmpfs none root && mount -t tmpfs none disk && mkdir root/scratch disk/lost+found ||
  broken "there are no disks"
((CONTROL)) && mkdir disk/other
run disk/run 1000 && run root/scratch/run 1 || broken "the first jobs failed"
((CONTROL)) || [[ $(stat -c %i disk/run) == $(stat -c %i root/scratch/run) ]] || broken "the inode numbers differ"

run root/scratch/run 1 mounted &
await 40 'grep -qx "found step 1" log' && mount --bind disk root/scratch && touch mounted && wait $! || broken "no late mount"
run root/scratch/run 0
[[ $(tail -n 1 log) == 'found step 1000' ]] || fail "the disk's save has been replaced by a job that never saw it"
