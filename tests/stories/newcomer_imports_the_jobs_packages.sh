#!/bin/bash
# A package of a virtual environment is upgraded while a job runs, and a rank is killed. No newcomer may be started, whether the
# environment is found by the script's first line or by a wrapper, and whether the package is editable or imported by another.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
compile steps
"${python:?}" -m venv --without-pip env || broken "there is no virtual environment"
site=$(echo env/lib/python3*/site-packages)
mkdir project
echo "$PWD/project" >"$site/project.pth"
echo "from indirect import TERM" >"$site/outer.py"
printf '%s\n' '#!/usr/bin/env python3' 'import os, shebang, wrapper, editable, outer' 'os.execl("steps", "steps")' >main.py
printf '%s\n' '. env/bin/activate' 'exec python3 "main.py"' >run.sh
chmod +x main.py
echo "TERM = 1" | tee "$site"/{shebang,wrapper,indirect}.py >project/editable.py

for way in shebang editable indirect wrapper; do
  rm -f stop log
  module=$site/$way.py command=(env/bin/python3 main.py) path=$PATH
  case $way in
    shebang) command=(./main.py) path=$PWD/env/bin:$PATH ;;
    editable) module=project/editable.py ;;
    wrapper) command=(bash run.sh) ;;
  esac
  SAYS_ENTERED=1 PATH=$path ferry run --nodes 3 --survive --pid-file pids -- "${command[@]}" &>log </dev/null &
  says entered && await 30 'grep -qs ranks pids' || broken "the job does not start"
  echo "TERM = 1000" >"$module"
  kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
  says 'another version of\|has joined the job' || broken "the death goes unnoticed"
  touch stop
  wait $! || fail "$way: the job has failed"
  grep -q 'another version of' log || fail "$way: a newcomer with another package is let in"
done
