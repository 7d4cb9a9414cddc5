#!/bin/bash
# Machine 1 of two has been lost, the folder is backed up, and the job appends more events. While machine 0 is paused,
# the folder loses those, and machine 1 starts with --rejoin and appends. When machine 0 wakes, it takes the newcomer's
# events out and puts its own back, and the job finishes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
batches="find folder -name '.log-*' | sort"
rejoin() {
  ip netns exec m1 unshare --pid --fork --mount-proc ferry run --job job --machine 1 --machines 2 --interface eth0 \
    "${store[@]}" --survive --rejoin --pid-file "pids$1" &>"log$1" </dev/null &
  await 60 "grep -Eqs '\"port\": *[1-9]' pids$1" || broken "machine 1 has not rejoined"
}
machines 2
start_job 2 0 --survive
signal_machine KILL 1
says 60 0 'node 1 has' || broken "node 1 was not expelled"
eval "$batches" >backup
rejoin 2
told=$(grep -c 'node 1 has' log0)
signal_machine KILL 1
await 60 "((\$(grep -c 'node 1 has' log0) > $told))" || broken "node 1 was not expelled again"
ip link set port0 nomaster && signal_machine STOP 0
eval "$batches" | comm -13 backup - | xargs rm
rejoin 3
ip link set port0 master hub && signal_machine CONT 0
order 0 get
says 60 0 'the get gave FERRY_OK and 1|exits with' && ! grep -q 'exits with' log0 && ends_well 0 ||
  fail "the newcomer has ended the job"
