#!/bin/bash
# In a job on three machines, the node of one is frozen with its clock, as a virtual machine may be. Meanwhile another rank puts a
# word into its memory, and fences. With the default settings its rank reads the new word on waking, by a get or by a direct
# access, though its own clock says that its lease still holds.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
# shellcheck source=tests/support/frozen_clock.sh
source "$support/frozen_clock.sh"
in_own_namespaces "$@"
machines 3
build_frozen_reader
for how in get access; do
  freeze 3 1 "$how"
  [[ $(<result) == 'FERRY_OK 42' ]] || fail "after the fence of 42, the $how gave $(<result)"
done
