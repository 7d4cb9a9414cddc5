#!/bin/bash
# An input that the command does not name is changed while the job runs. A newcomer reads it, and must be refused. The program
# declares it only after it has read it. Without that line, every rank of the job is told what to add.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
cat >main.py <<'END'
import os, time, ferry
scale = int(open("input").read())
ferry.declare_inputs("input")
with ferry.session():
    state = ferry.catch_up() or {"total": ferry.zeros(1)}
    for task in ferry.tasks(5000, outputs=[state["total"]], admit=state):
        os.write(1, f"adds {scale}\n".encode())
        time.sleep(0.2)
        state["total"].accumulate(0, scale)
END
echo 1 >input
unset FERRY_INPUTS
grep -v declare main.py >undeclared.py
ferry run --nodes 3 --survive -- "${python:?}" undeclared.py &>log </dev/null && fail "a job with undeclared inputs ends well"
(($(grep -o 'FERRY_INPUTS=none' log | wc -l) == 3)) && ! grep -q adds log || fail "not every rank is told what to add"
sed s/5000/3/ undeclared.py >short.py
ferry run --nodes 3 -- "$python" short.py &>log </dev/null || fail "a job that cannot have newcomers is refused"
rm log

ferry run --nodes 3 --survive --pid-file pids -- "$python" main.py &>log </dev/null &
says "adds 1" && await 30 'grep -qs ranks pids' || broken "the job does not start"
echo 9 >input
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'adds 9\|another version of' || broken "there is no newcomer"
! grep -q "adds 9" log || fail "a newcomer adds terms of another input"
