#!/bin/bash
# A job writes a module beside its script, and imports it. A killed rank must be started again, unless somebody has
# edited that module since.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
compile steps
cat >main.py <<'END'
import os, pathlib
draft = pathlib.Path(f"draft{os.getpid()}")
draft.write_text("TERM = 1\n")
draft.rename("kernel.py")
__import__("importlib").invalidate_caches()
import kernel
os.execl("steps", "steps")
END
kill_rank() { kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | sed -n "$(($1 + 1))p")"; }
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- "${python:?}" main.py &>log </dev/null &
says entered && await 30 '[[ -e pids ]]' || broken "the job does not start"
kill_rank 2
says 'another version of\|has joined the job' || broken "no newcomer comes"
grep -q "has joined the job" log || fail "a module that the job has written keeps a newcomer out"
echo "TERM = 9" >kernel.py
kill_rank 1
says 'not starting rank 1: .*another version of' || fail "an edit of that module goes unnoticed"
touch stop
wait $! || fail "the job has failed"
