#!/bin/bash
# A module, a shared library or an input file is changed while a job runs, and a rank is then killed. Its newcomer must
# be kept out. One whose output file has changed must get in.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
cat >main.py <<'END'
import os, sys, time, ferry
scale = int(open(sys.argv[1].split("=")[1]).read())
with ferry.session():
    state = ferry.catch_up() or {"total": ferry.zeros(1)}
    is_new = ferry.is_newcomer()
    for task in ferry.tasks(2000, outputs=[state["total"]], admit=state):
        import model
        if is_new:
            os.write(1, b"a newcomer works\n")
            is_new = False
        print("running", ferry.rank(), file=open(sys.argv[2], "a"), flush=True)
        time.sleep(0 if os.path.exists("stop") else 0.2)
        state["total"].accumulate(0, scale * model.TERM)
    os.write(1, f"total {state['total'][0]:.0f}\n".encode())
END
library() { echo "int term = $1;" | cc -shared -fPIC -x c - -o draft && mv draft libterm.so; }
read -ra flags < <(pkg-config --cflags --libs ferry)
library 1 && cc "${support:?}/steps.c" -Wl,--no-as-needed,-rpath,"$PWD" -L. -lterm "${flags[@]}" -o steps ||
  broken "there is no library"

for changed in module input output library; do
  rm -f stop log
  echo 'TERM = 1' >model.py && echo 1 >input && echo old >output
  program=("$python" main.py --scale=input output)
  [[ $changed != library ]] || program=(./steps)
  FERRY_INPUTS=input ferry run --nodes 3 --survive --pid-file pids -- "${program[@]}" &>log </dev/null &
  await 90 'grep -qs "a job begins" log || (($(grep running output | sort -u | wc -l) == 3))' ||
    broken "not every rank has loaded its code"
  await_started || broken "the job has not started"
  case $changed in
    module) echo 'TERM = 9' >model.py ;;
    input) echo 9 >input ;;
    library) library 9 ;;
  esac
  signal_to KILL rank -1
  says 'another version of\|a newcomer works' || fail "the newcomer with another $changed is not kept out"
  touch stop
  wait $! || [[ $changed == input ]] || fail "the job with another $changed has failed" # That newcomer exits with 1.
  [[ $changed == library ]] || grep -q "^total 2000$" log || fail "another $changed has spoilt the total"
  [[ $changed != output ]] || grep -q "a newcomer works" log || fail "the job's own output keeps a newcomer out"
done
