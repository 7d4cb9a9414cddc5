#!/bin/bash
# An input that the command does not name is changed while the job runs. A newcomer reads it, and is let in all the
# same. With CONTROL=1 the command names it.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
cat >main.py <<'END'
import os, time, ferry
scale = int(open("input").read())
with ferry.session():
    state = ferry.catch_up() or {"total": ferry.zeros(1)}
    for task in ferry.tasks(5000, outputs=[state["total"]], admit=state):
        os.write(1, f"adds {scale}\n".encode())
        time.sleep(0.2)
        state["total"].accumulate(0, scale)
END
echo 1 >input
program=("$python" main.py)
((!CONTROL)) || program+=(input)
ferry run --nodes 3 --survive --pid-file pids -- "${program[@]}" &>log </dev/null &
says "adds 1" && await 30 'grep -qs ranks pids' || broken "the job does not start"
echo 9 >input
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'adds 9\|another version of' || broken "there is no newcomer"
! grep -q "adds 9" log || fail "a newcomer adds terms of another input"
