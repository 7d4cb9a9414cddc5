#!/bin/bash
# Each machine has its own disk at `data`, and a late one has an input there that the first ones lack. It is edited, and the rank is killed.
# Its newcomer reads other bytes than the rank did, and must be refused, though the roots of those disks have one inode number.
# With CONTROL=1 the folders have different ones.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
export SAYS_ENTERED=1
# shellcheck disable=SC2016
program=(bash -c 'echo read $(cat data/*); exec /run/scene/steps' data)
for m in 0 1 2 3; do
  mkdir -p disk$m/data
  ((CONTROL)) || mount -t tmpfs none disk$m/data
  echo 1 >disk$m/data/part-$m
done
sleep 0.1
for m in 0 1 2; do
  cd disk$m && boot $m 3..4 && cd ..
  says "this is machine" $m || broken "machine $m has no number"
done
says "a job begins" || broken "the job does not start"
cd disk3 && boot 3 3..4 --pid-file ../pids3 && cd ..
says '^entered' 3 && await 30 "grep -qs 'ranks.:.[0-9]' pids3" || broken "machine 3 does not join"
echo 2 >disk3/data/part-3
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids3)"
await 90 "((\$(grep -c 'another version of\|^entered' log3) > 1))" || broken "no newcomer comes"
grep -q 'another version of' log3 || fail "a newcomer with another input is let in"
