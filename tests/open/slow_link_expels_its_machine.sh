#!/bin/sh
# One of four machines, each of 16 nodes, has its link slowed to 20 Mbit/s. The link works, and yet nodes there are expelled.
# (CONTROL=1: the link keeps its speed.)
# Breaks faults.md: a slow link is "a delay".
# Cause: a full link starves some connections for 7 leases, which looks like a half-failure. The large probes with which
# both ends then examine themselves fill it further.
# Might mend it: journal/overload.md has the designs that were tried, and what is left to try.
speed=20
[ -z "$CONTROL" ] || speed=500
output=$("$(dirname "$0")/../../scripts/rig" --build "$(dirname "$(command -v ferry)")" --machines 4 --nodes 16 \
  --ranks-per-node 1 --set FERRY_EXPEL=10s --at "2:link=$speed:3" --expect 'expelled==0' --timeout 150 \
  -- halcyon --mib-per-rank 2 --seconds 20 --prefetch 15)
status=$?
printf '%s\n' "$output" | tail -n 20
case $output in *"expected expelled==0, but it was"*) exit 1 ;; esac
[ $status = 0 ] || exit 2
