#!/bin/bash
# A wrapper gives the folder of an input another mode, and writes a file one folder up. The input is unchanged, but the job is refused.
# Cause: that leaves the times that a move of the folder does. With CONTROL=1 the wrapper starts the program as its child.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
mkdir data && echo 1 >data/input && touch stop
start='exec ./steps'
((CONTROL)) && start='./steps; exit'
FERRY_INPUTS=data/input timeout -s INT -k 5 100 ferry run --survive -- \
  bash -c "sleep 0.05; chmod 700 data; touch new; $start" &>log </dev/null
grep -q '^entered\|has changed since' log || broken "the rank reaches no entry point"
grep -q '^entered' log || fail "the job is refused"
