#!/bin/bash
# Two machines of five lose power, and the other three are paused for 2 s before those are expelled. The folder with the log is
# whole, but the three wait until they are told `ferry drain --gone`. (CONTROL=1: there is no pause.)
# Cause: they would see the same if the two had gone on without them, and the folder had then been restored.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 5
! type etcd &>/dev/null || mount --bind /dev/null "$(type -p etcd)" || broken "etcd cannot be hidden"
FERRY_MIRROR_WIDTH=1 start_job 5 1 --survive
for m in 0 3; do power_off $m; done
sleep 5 # Another machine keeps the log by then.
((CONTROL)) || for m in 1 2 4; do signal_machine STOP $m; done
sleep 2
for m in 1 2 4; do signal_machine CONT $m; done
says 60 2 'node 0 has been expelled' && exit 0
grep -q 'waits for what others know' log[124] || broken "the job waits for something else"
fail "the survivors need their operator"
