#!/bin/bash
# An exact sum leaves its range at its home, and all ranks are killed before a fence has told of that. Their heirs must hear of it,
# and still get the element. If it stays in range, they must hear nothing.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile rounded_sum

# heirs_get CONTROL WORDS
heirs_get() {
  CONTROL=$1 timeout -s INT -k 5 100 ferry run --nodes 3 --survive -- ./rounded_sum unfenced &>log </dev/null
  grep -q 'an heir gets' log || broken "there was no heir"
  ! grep 'an heir gets' log | grep -qv "$2"
}
heirs_get 0 'FERRY_ERR_INEXACT, FERRY_OK, 9007199254740992' || fail "an heir gets a rounded sum without a word"
heirs_get 1 'FERRY_OK, FERRY_OK, 9007199254740991' || fail "an heir is warned of a sum that is in range"
