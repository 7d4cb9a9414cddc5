#!/bin/bash
# All links of three machines lose their large packets under load. In about half of the runs, some calls take 9 to 11 s to fail with
# a timeout of 6 s. They end one timeout after their memory has moved. This is the job of the check in which that was seen. It uses build/.
cd "$(dirname "$0")/../.." && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
TMPDIR=$work python3 -B -m check known --only 28 >"$work/verdict" 2>&1
status=$?
cat "$work/verdict"
grep -q '^deadline:' "$work/verdict" && exit 1
((status == 0)) || exit 2
