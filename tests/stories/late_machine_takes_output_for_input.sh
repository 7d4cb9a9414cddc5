#!/bin/bash
# Late machines have their own copies of the input, in other places. One with the job's bytes must get in, though the output that
# it reads has changed, and be refused once its copy is edited. One with other bytes, or with one more file, must never get in.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
machines 6
program=(bash -c 'cat data/* out/* &>/dev/null; exec /run/scene/steps' data out)
export FERRY_INPUTS=data

mkdir data
echo 1 >data/part
boot_in_turn 3..6 0 1 2
says entered 0 || broken "the job does not start"
for m in 3 4 5; do mkdir -p own$m/out && cp -r data own$m && echo 1 >own$m/out/progress; done
echo 2 >own4/data/part
echo 1 >own5/data/extra
for m in 3 4 5; do cd own$m && boot $m 3..6 --pid-file ../pids$m && cd ..; done

# comes MACHINE COUNT WORDS
comes() { verdicts "$2" "$1" && last_verdict "$1" | grep -q "$3"; }
comes 3 1 entered || fail "a machine with a true copy is refused"
comes 4 1 own4/data/part || fail "a machine with another input is let in"
comes 5 1 own5/data/extra || fail "a machine with one more input is let in"
echo 2 >own3/out/progress
kill_rank 3
comes 3 2 entered || fail "an output keeps a newcomer out"
echo 2 >own3/data/part
kill_rank 3
comes 3 3 own3/data/part || fail "a newcomer with another input on its own disk is let in"
