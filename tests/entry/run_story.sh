#!/bin/bash
# run_story.sh COUNT COMMAND...: passes if COUNT ranks print "right" and none "WRONG". It runs in an empty folder.
set -uo pipefail
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch" || exit
export FERRY_PHASE_EXACT=on FERRY_TIMEOUT=1min
timeout 100 "${@:2}" | tee printed && ! grep -q WRONG printed && [[ $(grep -c '^right$' printed) == "$1" ]]
