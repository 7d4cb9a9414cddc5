#!/bin/bash
# A machine of four nodes loses its large packets under load. Now and then a call takes up to twice its timeout to fail, or one node's
# memory takes over 13 leases to move. The cause is not known, so this is the job of the check in which both were seen. It uses build/.
cd "$(dirname "$0")/../.." && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
TMPDIR=$work python3 -B -m check known --only 5 >"$work/verdict" 2>&1
status=$?
cat "$work/verdict"
grep -qE '^(deadline|carry-on):' "$work/verdict" && exit 1
((status == 0)) || exit 2
