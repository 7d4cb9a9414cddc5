#!/bin/bash
# All ranks are killed while a ferry_admit writes its record, after several entry points. The heirs must still find the
# segment that was fenced long ago.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile dies_in_admit
for mib in 24 32 48; do
  timeout -s INT -k 5 70 ferry run --nodes 2 --survive -- ./dies_in_admit "$mib" &>log </dev/null
  grep -q fenced log || broken "nothing was fenced"
  grep -q 'an heir has 42' log || fail "with $mib MiB, no heir could read what was fenced"
done
