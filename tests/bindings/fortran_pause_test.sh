#!/bin/bash
# fortran_pause_test.sh FERRY PROGRAM CALL: resumes the node that the program has paused, once it says that it waits.
set -euo pipefail
export FERRY_TIMEOUT=2s FERRY_EXPEL=10min FERRY_STAGING=1MiB
if [ "$3" = outage ]; then export FERRY_EXPEL=6s; fi # For so long a pool takes the store to be paused.
"$1" run --nodes 2 -- "$2" "$3" 2>&1 | {
  while read -r line; do
    echo "$line"
    if [[ $line == "pausing "* ]]; then paused=${line#pausing }; fi
    if [[ $line == *"still waits"* && -v paused ]]; then kill -CONT -- -${paused/ / -} && resumed=1 && unset paused; fi
  done
  [[ -v resumed ]]
}
