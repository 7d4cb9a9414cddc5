#!/bin/bash
# profiled.sh FERRY COMMAND...: an MPI job of 4 ranks on 2 nodes ends with one table of all of them, and leaves a timeline.
set -euo pipefail
ferry=$1
shift
folder=$(mktemp -d)
trap 'cat "$folder/table"; rm -r "$folder"' EXIT
FERRY_PROFILE=$folder/runs "$@" 2>"$folder/table"
[[ $(grep -c '^Profile of job .*: 4 ranks on 2 nodes' "$folder/table") = 1 ]]
[[ $(grep -c -E 'no record|breaks off|could not be read' "$folder/table") = 0 ]]
grep -q 'ferry_put' "$folder"/runs/*/timeline.json
"$ferry" profile "$folder/runs" | grep '^Profile of job .*: 4 ranks on 2 nodes'
