#!/bin/bash
# Two machines that hold both copies of some memory are paused, and an operator wrongly says `ferry drain --gone`. They wake,
# and until the log reaches them their own ranks read what the others have been told is lost. This is a job of the check. It uses build/.
# Cause: the two renew each other's leases, which needs no view store. Fix: none that lets healthy memory carry on without the store.
cd "$(dirname "$0")/../.." && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
TMPDIR=$work python3 -B -m check long --faults 0 --first give_up_live_ranks >"$work/verdict" 2>&1
status=$?
cat "$work/verdict"
grep -qE '^(flushed|lost-is-final):' "$work/verdict" && exit 1
((status == 0)) || exit 2
