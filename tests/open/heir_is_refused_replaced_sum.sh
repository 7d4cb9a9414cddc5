#!/bin/bash
# With FERRY_PHASE_EXACT=on, the end of a phase rounds a sum and says so. The program puts a new value and fences. All ranks are then
# killed, and an heir is refused that value. With CONTROL=1 the sum stays in range.
# Cause: the record marks the whole segment, and is not written again before the next phase or entry point.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile rounded_sum
FERRY_PHASE_EXACT=on timeout -s INT -k 5 100 ferry run --nodes 3 --survive -- ./rounded_sum replaced &>log </dev/null
grep -q 'an heir gets' log || broken "there was no heir"
grep -q 'FERRY_OK, 7$' log || fail "an heir is refused a sound value"
