#!/bin/bash
# A wrapper reads data/deep/input. Before the program has declared it, a folder on the way is swapped for an older one with other bytes.
# The job must not take those for what it has read. Folders that only get new files must not stop it.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps

# job_says WORDS INPUT CHANGE
job_says() {
  rm -rf data next old link stop && mkdir -p {data,next}/deep && ln -s data/deep link && touch held && : >log
  echo 1 >data/deep/input && echo 9 >next/deep/input
  # shellcheck disable=SC2016
  FERRY_INPUTS=$2 ferry run --ranks-per-node 3 --survive -- \
    bash -c 'echo "read $(<$FERRY_INPUTS)"; while [[ -e held ]]; do sleep 0.1; done; exec ./steps' &>>log </dev/null &
  await 90 "((\$(grep -sc 'read 1' log) == 3))" || broken "the ranks are not started"
  sleep 0.05 # The start of a process, and the times of files, are known only to a tick.
  eval "$3"
  rm held
  says '^entered\|has changed since' || broken "the ranks reach no entry point"
  grep -q "$1" log || fail "the job does not say '$1' after: $3"
  touch stop
  wait
}
job_says '^entered' data/deep/input 'touch data/new data/deep/new && mkdir data/more && mv data/more data/other'
((CONTROL)) && exit
job_says 'data/ has changed since' data/deep/input 'mv data old && mv next data'
job_says 'data/ has changed since' data/deep/input 'mv data old && mv next data && touch output'
job_says 'deep/ has changed since' data/deep/input 'mv data/deep old && mv next/deep data'
job_says 'data/ has changed since' link/input 'mv data old && mv next data'
