#!/bin/bash
# A backup that was taken during a save and again after it has ferry-1.begun beside ferry-1.saved. A job goes on from
# it, and finds the disk full. The failed save must leave the old one whole. CONTROL=1 has only the second backup.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile count
run() { timeout -s KILL 60 ferry run --nodes 2 -- ./count "$@" &>>log </dev/null; }
mkdir disk && mount -t tmpfs -o nr_inodes=30 none disk || broken "there is no small disk"

run disk/checkpoint 1000 || broken "the first job failed"
((CONTROL)) || touch disk/checkpoint/save-1/ferry-1.begun

for i in {1..30}; do touch "disk/other-$i" 2>/dev/null; done
run disk/checkpoint 1 && grep -q 'found step 1000' log && grep -q 'No space left' log || broken "the disk was not full"
rm disk/other-*
run disk/checkpoint 0
[[ $(tail -n 1 log) == 'found step 1000' ]] || fail "the failed save has destroyed the old one: $(echo disk/checkpoint/*/*)"
