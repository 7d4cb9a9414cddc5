#!/bin/bash
# A job's wrapper unpacks its Python environment, or installs a package into one that is there. A killed rank must be started
# again, unless somebody has changed that package since. With CONTROL=1 all is there from the start.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
compile steps
"${python:?}" -m venv --without-pip env || broken "there is no virtual environment"
site=$(echo env/lib/python3*/site-packages)
echo "TERM = 1" >"$site/model.py"
tar cf env.tar env
printf '%s\n' 'import os, model' 'os.execl("steps", "steps")' >main.py
printf '%s\n' 'flock lock tar xf env.tar --skip-old-files' 'exec env/bin/python3 main.py' >run.sh
kill_rank() { kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | sed -n "$(($1 + 1))p")"; }

for missing in env "$site/model.py"; do
  rm -f stop log
  echo "TERM = 1" >"$site/model.py"
  ((CONTROL)) || rm -r "$missing"
  SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash run.sh &>log </dev/null &
  job=$!
  says entered && await 30 'grep -qs ranks pids' || broken "the job does not start"
  kill_rank 2
  says 'another version of\|has joined the job' || broken "no newcomer comes"
  grep -q "has joined the job" log || fail "$missing, which the job has unpacked, keeps a newcomer out"
  echo "TERM = 1000" >"$site/model.py"
  kill_rank 1
  says 'another version of\|rank 1 has joined the job' || broken "the second death goes unnoticed"
  grep -q "another version of" log || fail "a change of the package goes unnoticed"
  touch stop
  wait "$job" || fail "the job has failed"
done
