#!/bin/bash
# A long lease makes the default of FERRY_EXPEL longer, and so that of FERRY_GIVE_UP. `ferry info` must show those.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
FERRY_LEASE=1min ferry info >log || broken "ferry info failed"
grep -qx FERRY_EXPEL=240s log || fail "FERRY_EXPEL is not four leases"
grep -qx FERRY_GIVE_UP=960s log || fail "FERRY_GIVE_UP is not four times that"
FERRY_EXPEL=2min FERRY_GIVE_UP=1h ferry info >log || broken "ferry info failed"
grep -qx 'FERRY_EXPEL=2min  (default: 30s)' log || fail "the default of FERRY_EXPEL is wrong"
grep -qx 'FERRY_GIVE_UP=1h  (default: 480s)' log || fail "the default of FERRY_GIVE_UP is wrong"
