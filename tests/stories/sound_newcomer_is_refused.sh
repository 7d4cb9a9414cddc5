#!/bin/bash
# A file changes on which no rank's values depend. A rank is killed, and its newcomer must get in. CONTROL=1 changes nothing.
#   restart  The ranks have read a restart file in a named folder, which is then rewritten.
#   copied   The wrapper has only copied that folder aside.
#   rotated  A named output is held with O_RDWR, and is replaced by an empty one.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps

refused=()
for way in restart copied rotated; do
  rm -rf stop log pids out
  mkdir out
  echo true | tee out/state >result
  change='echo 2 >out/state'
  # shellcheck disable=SC2016
  case $way in
    restart) words=('cat $0/state >/dev/null; exec ./steps' out) ;;
    copied) words=('cp -r $0 old.$$; exec ./steps' out) ;;
    rotated) words=('exec ./steps 9<>$0' result) change='rm result; : >result' ;;
  esac
  sleep 0.1 # The files must be older than the job.
  SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash -c "${words[@]}" &>log </dev/null &
  says entered || broken "the job does not start"
  await 30 'grep -qs ranks pids' || broken "the ranks are not listed"
  ((CONTROL)) || eval "$change"
  kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
  says 'another version of\|has joined the job' || broken "the death goes unnoticed"
  touch stop
  wait
  ! grep -m 1 "another version of" log || refused+=("$way")
done
((${#refused[@]} == 0)) || fail "a sound newcomer is refused: ${refused[*]}"
