#!/bin/bash
# One of two machines is paused for more than half of FERRY_EXPEL. Meanwhile the other's processes are killed, and the folder
# is emptied. The sleeper does not take that for the end of the job. It cannot know whether its copy is current, so it keeps
# that, and refuses `ferry drain --gone`. Once the job's files are back, it goes on.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_EXPEL=6s start_job 2 0 --survive
signal_machine STOP 0
signal_machine KILL 1
cp -a folder backup && rm -r folder/.ferry-*
sleep 5
signal_machine CONT 0
says 60 0 'exits with|waits for what others know' || broken "the survivor says nothing"
! grep -q 'exits with' log0 || fail "the survivor has thrown the job away"
on_machine 0 ferry drain job 1 --gone &
says 60 0 'node 1 cannot be given up' || fail "the survivor has not refused"
mv backup/.ferry-* folder/
order 0 get
says 60 0 'the get gave FERRY_OK and 1' && ends_well 0 || fail "the job has not gone on"
