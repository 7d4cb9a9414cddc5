#!/bin/bash
# One of two machines is paused and expelled. The other goes on, fences a put, and is killed. Its leftovers are deleted by `rm -r .ferry-UID`.
# The sleeper wakes, refuses `ferry drain --gone`, and never serves the value from before the put. With CONTROL=1 the files stay.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_LEASE=2s FERRY_EXPEL=6s start_job 2 0 --survive
signal_machine STOP 0
says 60 1 'has been expelled' && order 1 put 2 && says 60 1 'has put 2' || broken "machine 1 has not gone on"
signal_machine KILL 1
((CONTROL)) || rm -r folder/.ferry-*
signal_machine CONT 0
says 60 0 'exits with|gone on without this node|waits for what others know' || broken "the sleeper says nothing"
! grep -q 'exits with' log0 || exit 0
order 0 get
! on_machine 0 ferry drain job 1 --gone || fail "the other machine has been given up"
! grep -q 'the get gave FERRY_OK and 1' log0 || fail "a get has given an old value"
grep -q 'node 1 cannot be given up' log0 || fail "the sleeper does not say why it refuses"
