#!/bin/bash
# The command names a log that was there before the job, and grows. A newcomer must get in though another process reads
# that log while it starts, or has followed it since the first ranks were starting.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
cat >slow.sh <<'END'
[[ ! -e held ]] || echo "held back"
while [[ -e held ]]; do sleep 0.1; done
SAYS_ENTERED=1 exec ./steps
END
are_held() { await 90 "((\$(grep -c 'held back' log) == $1))" || broken "the ranks are not started"; }

for reader in passing following; do
  rm -f stop log
  echo old >output
  touch held
  ferry run --nodes 3 --survive --pid-file pids -- bash slow.sh output &>log </dev/null &
  are_held 3
  [[ $reader != following ]] || { exec 9<output && cat <&9; }
  rm held
  says entered && await 30 'grep -qs ranks pids' || broken "the job does not start"
  echo new >>output
  touch held
  kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
  are_held 4
  echo newer >>output
  if [[ $reader == following ]]; then cat <&9; else cat output; fi
  rm held
  says 'another version of\|has joined the job' || broken "no newcomer comes"
  touch stop
  wait $! || fail "a newcomer is refused for what a $reader process has read"
done
