#!/bin/bash
# Perhaps K40. A job without any fault is so short of cores that a node waits longer than a lease for its turn. It
# nearly stops, though with a long lease it ends in seconds. This was first seen with 64 nodes on one core and a lease
# of 400 ms.
# Cause: not known. Needless failovers and repeated requests seem to add to the load that causes them.
# Fix: not known; a longer FERRY_LEASE avoids it. The script runs its control first; with the argument `control`, only
# that.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
core=$(taskset -cp $$ | sed 's/.*[ ,-]//')
run() { # LEASE SECONDS
  FERRY_LEASE=$1 taskset -c "$core" \
    timeout -s KILL "$2" ferry run --nodes 32 -- halcyon --mib-per-rank 1 --tasks 500 &>log
} 2>/dev/null
run 60s 9 || { cat log; exit 2; }
usual=$((SECONDS + 1))
[ $# = 0 ] || exit 0
run 20ms $((3 * usual + 5)); status=$?
[ $status = 0 ] && { echo "RIGHT: the job has ended"; exit 0; }
[ $status = 137 ] || { cat log; exit 2; }
echo "DEFECT: a job that needs under $usual s had not ended after $((3 * usual + 5)) s"; exit 1
