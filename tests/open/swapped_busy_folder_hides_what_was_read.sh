#!/bin/bash
# A wrapper reads data/input. Before the program has declared it, `data` is swapped for an older folder with other bytes, and gets a new
# file. The job takes those bytes for what it has read, so a newcomer that reads them is let in. With CONTROL=1 the folder stays.
# Cause: the new file sets both of the folder's times, and so wipes out the trace of its move.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
mkdir data next && echo 1 >data/input && echo 9 >next/input && touch held
# shellcheck disable=SC2016
program=(bash -c 'echo "read $(<data/input)"; while [[ -e held ]]; do sleep 0.1; done; exec ./steps')
FERRY_INPUTS=data/input ferry run --ranks-per-node 3 --survive --pid-file pids -- "${program[@]}" &>>log </dev/null &
await 90 "((\$(grep -sc 'read 1' log) == 3))" || broken "the ranks are not started"
((CONTROL)) || { mv data old && mv next data; }
touch data/new
rm held
says '^entered\|has changed since' || broken "the ranks reach no entry point"
! grep -q 'has changed since' log || exit 0
verdicts 3 && kill_rank "" && verdicts 4 || broken "no newcomer comes"
! grep -q 'read 9' log || [[ $(last_verdict "") != entered ]] || fail "a newcomer that has read other bytes is let in"
