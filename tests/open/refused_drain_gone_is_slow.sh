#!/bin/bash
# One of two machines sleeps while the other is killed and the job's files are deleted. Its launcher refuses `ferry drain --gone`
# at once, but the command fails only after 75 s, and lists every cause that it could have.
# Cause: an order has no answer, and the launcher's report lacks the refusal.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_EXPEL=6s start_job 2 0 --survive
signal_machine STOP 0
signal_machine KILL 1
rm -r folder/.ferry-*
sleep 5
signal_machine CONT 0
says 60 0 'waits for what others know' || broken "the survivor does not wait"
{ on_machine 0 ferry drain job 1 --gone || echo "it fails"; } &>log-drain &
says 60 0 'node 1 cannot be given up' || broken "the survivor has not refused"
says 10 -drain 'it fails' || fail "the command has not heard of the refusal"
