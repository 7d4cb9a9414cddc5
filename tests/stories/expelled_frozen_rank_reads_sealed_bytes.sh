#!/bin/bash
# The node of one machine is frozen with its clock until it is expelled. The others unseal a segment, write to it, and fence. On
# waking, the expelled rank does not get the sealed bytes, though they are on its own node and its leases seem to hold.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
# shellcheck source=tests/support/frozen_clock.sh
source "$support/frozen_clock.sh"
in_own_namespaces "$@"
machines 3
build_frozen_reader
FERRY_EXPEL=8s freeze 3 1 sealed
[[ $(<result) == FERRY_ERR_* ]] || fail "after the fence of 42, a get gave $(<result)"
