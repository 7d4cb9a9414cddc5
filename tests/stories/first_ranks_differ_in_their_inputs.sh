#!/bin/bash
# The first ranks have different copies of an input, or one declares nothing, or the input cannot be compared. None may pass the entry
# point, and they must say why.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
touch stop
mkdir -p {0,1}/data && touch {0,1}/data/{a,b,c,d,e} && echo 9 >1/data/d && mkfifo pipe

# all_say WORDS PREPARATION: one of three ranks prepares so.
all_say() {
  rm -rf taken
  ferry run --ranks-per-node 3 --survive -- bash -c "if mkdir taken 2>/dev/null; then $2; fi; exec ./steps" &>log </dev/null
  (($(grep -c "$1" log) == 3)) && ! grep -q ^entered log || fail "not every rank says '$1'"
}
FERRY_INPUTS=0/data all_say 'differ at .*/data/d:' FERRY_INPUTS=1/data
FERRY_INPUTS=0/data all_say 'FERRY_INPUTS=none' 'unset FERRY_INPUTS'
FERRY_INPUTS=' ""' all_say 'FERRY_INPUTS=none' :
FERRY_INPUTS=pipe all_say 'pipe is no file or folder' :
FERRY_INPUTS='0/*.h5' all_say 'patterns and variables are not expanded' :
