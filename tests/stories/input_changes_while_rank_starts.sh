#!/bin/bash
# An input changes after a process has read it, and before ferry has. A newcomer that has read other bytes than the job's must
# not get in, though the file is right again by then. The next one must. First ranks must give an error instead.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
# shellcheck disable=SC2016
program=(bash -c 'echo "read $(<input)"; while [[ -e held ]]; do sleep 0.1; done; exec ./steps')
export FERRY_INPUTS=input

ln -s one input
for change in 'echo 1 >two' 'ln -sfn one input'; do
  echo 1 >one && echo 9 >two && ln -sfn one input
  begin_job
  ln -sfn two input && touch held
  kill_rank ""
  says 'read 9' || broken "no newcomer is started"
  eval "$change" && rm held
  end_job entered "after: $change"
  [[ $(grep ^read log | tail -n 1) == 'read 1' ]] || fail "a newcomer that has read other bytes is let in after: $change"
done

touch held && : >log
ferry run --ranks-per-node 3 --survive -- "${program[@]}" &>>log </dev/null &
await 90 "((\$(grep -c 'read 1' log) == 3))" || broken "the ranks are not started"
echo 9 >one && rm held
! wait $! && grep -q 'input has changed since' log || fail "the job takes for its own what it has not read"
