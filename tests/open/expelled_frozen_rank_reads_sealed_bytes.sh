#!/bin/bash
# The node of one machine is frozen with its clock until it is expelled. The others unseal a segment, write to it, and fence. On
# waking, the expelled rank still gets the sealed bytes with FERRY_OK, until its node hears anything.
# Cause: a sealed get that finds its bytes on the node sends no message, and goes by NodeHeader::in_job_until.
# Fix: every such get would have to wait for another machine. See journal/bugs/stale_get_after_frozen_clock.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
# shellcheck source=tests/support/frozen_clock.sh
source "$support/frozen_clock.sh"
in_own_namespaces "$@"
machines 3
build_frozen_reader
FERRY_EXPEL=5s freeze 3 1 sealed
[[ $(<result) != 'FERRY_OK 0' ]] || fail "after the fence of 42, a get gave $(<result)"
