#!/bin/bash
# One of two machines is paused. The other expels it, ends the job, and is switched off. The sleeper finds no run and
# nobody to ask, but the other's last word is in its socket, so it exits. With the argument `abort`, the job is interrupted.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_EXPEL=6s start_job 2 0 --survive
signal_machine STOP 0
says 60 1 'node 0 has been expelled' || broken "the sleeper has not been expelled"
if [[ ${1:-} == abort ]]; then kill -INT "$(pgrep -of '^ferry run --job job --machine 1 ')"; else order 1 end; fi
says 60 1 'exits with' || broken "the job has not ended"
ip link set port1 nomaster
signal_machine CONT 0
says 60 0 'has ended without this machine' && says 60 0 'exits with 1$' || fail "the sleeper stays"
