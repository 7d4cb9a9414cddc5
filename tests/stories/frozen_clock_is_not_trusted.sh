#!/bin/bash
# One of a machine's three nodes has a clock of its own, and is frozen with it. Meanwhile another rank puts a word into its memory,
# and fences. With FERRY_TRUST_CLOCK=off its rank reads the new word on waking, though its clock says that its lease still holds.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
# shellcheck source=tests/support/frozen_clock.sh
source "$support/frozen_clock.sh"
in_own_folder
build_frozen_reader
for how in get access; do
  FERRY_TRUST_CLOCK=off freeze 1 3 "$how"
  [[ $(<result) == 'FERRY_OK 42' ]] || fail "after the fence of 42, the $how gave $(<result)"
done
