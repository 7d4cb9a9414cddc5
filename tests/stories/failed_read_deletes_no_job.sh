#!/bin/bash
# Machine 0 of a running job is started again without --rejoin, and cannot read the job's decision just then. That must
# remove none of the job's files.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
job=(ferry run --job job --machines 2 "${place[@]}" --interface lo --survive)
for m in 0 1; do
  "${job[@]}" --machine $m -- ./steps &>>log </dev/null &
  launchers[m]=$!
done
says "a job begins" || broken "the job does not start"
run=$(echo folder/.ferry-*/job-*)
touch "$run/.witness"
((CONTROL)) && hidden=/dev/null || hidden=$run/.call
# shellcheck disable=SC2016
unshare --mount sh -c 'mount --bind /dev/null "$0" && exec "$@"' "$hidden" \
  "${job[@]}" --machine 0 --start-timeout 1s -- ./steps &>>log </dev/null
grep -q "did not turn up" log || broken "the second launcher has not waited"
[[ -e $run/.witness ]] || fail "the job's files have been removed"
finish 0 1
