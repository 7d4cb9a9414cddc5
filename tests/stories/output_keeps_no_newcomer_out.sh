#!/bin/bash
# A file that the command names has changed. A newcomer that does not read it must get in, though another is started
# while it is on its way, or a wrapper hands it no descriptors. If it is declared, one behind that wrapper must be kept out,
# even if the file has the name of a program.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
cat >slow.sh <<'END'
[[ ! -e held ]] || echo "held back"
while [[ -e held ]]; do sleep 0.1; done
exec ./steps
END
cat >wrapper.sh <<'END'
./steps 7<&-
status=$?
((status < 128)) || kill -KILL $$
exit $status
END
echo 'exec ./steps 7<&-' >closer.sh
echo 'cat test; source ./wrapper.sh' >reader.sh

for script in slow.sh wrapper.sh closer.sh reader.sh; do
  rm -f stop log
  file=output.txt
  [[ $script != reader.sh ]] || export file="test" FERRY_INPUTS="test"
  echo old >$file
  ferry run --nodes 3 --survive --pid-file pids -- bash $script $file &>log </dev/null &
  job=$!
  says "a job begins" && await 30 'grep -qs ranks pids' || broken "the job does not start"
  mapfile -t ranks < <(grep -oP '"ranks": *\[\K[0-9]+' pids)
  echo new >>$file
  if [[ $script == slow.sh ]]; then
    touch held
    for rank in 1 2; do
      kill -KILL "${ranks[rank]}"
      await 90 "((\$(grep -c 'held back' log) == $rank))" || broken "rank $rank is not started again"
    done
    rm held
  else
    kill -KILL "$(pgrep -P "${ranks[1]}" || echo "${ranks[1]}")"
  fi
  says 'another version of\|ranks\? 1.* joined the job' || fail "no newcomer comes behind $script"
  touch stop
  if [[ $script == reader.sh ]]; then
    wait $job
    grep -q "another version of" log || fail "a wrapper hides a changed input"
  else
    wait $job && ! grep -q "another version of" log || fail "a newcomer is refused for nothing behind $script"
  fi
done
