#!/bin/bash
# 16 ranks take turns at a mutex, and each keeps it for 100 ms, as on a machine that is overloaded. A turn then costs its
# node more than the 25 requests that behaviour.crowd_of_ranks allows. With CONTROL=1 nobody keeps it.
# Cause: waiters poll (MutexNaps), so their requests grow with the time that a turn takes.
# A fix: a queue of waiters.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
compile turns
timeout -s KILL 100 ferry run --nodes 2 --ranks-per-node 8 -- ./turns 1 $((CONTROL ? 0 : 100)) >log 2>&1 ||
  broken "the job failed"
(($(sed -n 's/ requests for each turn//p' log) < 25)) || fail "the mutex was asked for too often"
