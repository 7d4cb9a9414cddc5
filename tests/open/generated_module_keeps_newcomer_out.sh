#!/bin/bash
# A job writes a module beside its script, and imports it. No rank is started again after that, since the code on the
# disk is no longer what the job began with. CONTROL=1: an earlier run has left the same module.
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
((!CONTROL)) || echo "TERM = 1" >kernel.py
ferry run --nodes 3 --survive --pid-file pids -- "${python:?}" main.py &>log </dev/null &
says "a job begins" || broken "the job does not start"
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "no newcomer comes"
touch stop
wait $!
grep -q "has joined the job" log || fail "a module that the job has written keeps a newcomer out"
