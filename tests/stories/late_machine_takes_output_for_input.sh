#!/bin/bash
# Files appear in named folders after the job has begun, and are read while a late machine's first rank starts, as by a monitor.
# They are rewritten, and that machine's next newcomer must get in. But it must be refused after a change to a file that is older
# than the job, or to one that was copied to that machine's own disk just before it came.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 5
export SAYS_ENTERED=1
program=(bash -c 'cat data/* data/*/* out/* &>/dev/null; exec /run/scene/steps' data out)

# comes MACHINE WORDS: waits for the next newcomer there, and tells whether the words are said of it.
verdicts=()
comes() {
  await 90 "((\$(grep -c 'another version of\|^entered' log$1) > ${verdicts[$1]:-0}))" || broken "no newcomer comes"
  verdicts[$1]=$((verdicts[$1] + 1))
  grep "another version of\|^entered" "log$1" | tail -n 1 | grep -q "$2"
}

# kill_rank MACHINE: once the file has its present process.
rank_on() { grep -soP '"ranks": *\[\K[0-9]+' "pids$1"; }
export -f rank_on
kill_rank() { await 30 "[[ -e /proc/\$(rank_on $1)/cwd ]]" && kill -KILL "$(rank_on "$1")" || broken "the rank is not listed"; }

mkdir data
echo 1 >data/older
boot_in_turn 3..5 0 1 2
says "a job begins" || broken "the job does not start"
mkdir -p out data/deep own/data
echo 1 | tee {data,data/deep,out}/progress >own/data/copied
sleep 0.1 # The times of files are coarse.
boot 3 3..5 --pid-file pids3
comes 3 entered || broken "machine 3 does not join"
cd own && boot 4 3..5 --pid-file ../pids4 && cd ..
comes 4 entered || broken "machine 4 does not join"

echo 2 | tee {data,data/deep,out}/progress >/dev/null
kill_rank 3
comes 3 entered || fail "a file that is younger than the job keeps a newcomer out"
echo 2 | tee data/older >own/data/copied
kill_rank 3
comes 3 data/older || fail "a newcomer with another input is let in"
kill_rank 4
comes 4 data/copied || fail "a newcomer with another input on its own disk is let in"
