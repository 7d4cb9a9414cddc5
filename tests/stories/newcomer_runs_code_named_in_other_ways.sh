#!/bin/bash
# A module is edited while the job runs, and a rank is killed. No newcomer may compute with the new code, though the program is
# named in `bash -c '...'`, in `python3 -c 'import ...'`, or by a wrapper as ~/steps.py or `steps.py>>out`; or though the import
# follows a byte order mark or a backslash. With CONTROL=1 it is named plainly.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >body <<'END'
import contextlib, os, signal, time
import ferry
with ferry.session():
    is_first = ferry.catch_up() is None
    while True:
        with contextlib.suppress(ferry.RanksFailed):
            ferry.admit(step=0)
            most, stop = ferry.allreduce([model.VALUE, os.path.exists("stop")], "max")
            os.write(2, f"value {most}\n".encode())
            if stop:
                break
        if is_first and ferry.rank() == 1 and os.path.exists("edited"):
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.05)
END
ways=(bash_c python_c tilde redirect bom backslash) missed=()
((CONTROL)) && ways=(plain)
for way in "${ways[@]}"; do
  rm -f stop edited log
  command=("$python" steps.py) first='import model'
  case $way in
    bash_c) command=(bash -c "ulimit -c 0; exec $python steps.py") ;;
    python_c) command=("$python" -c 'import steps') ;;
    tilde) echo "exec $python ~/steps.py" >run.sh && command=(bash run.sh) ;;
    redirect) echo "exec $python steps.py>>out" >run.sh && command=(bash run.sh) ;;
    bom) first=$'\xef\xbb\xbfimport model' ;;
    backslash) first=$'import sys, \\\n    model' ;;
  esac
  { echo "$first" && cat body; } >steps.py
  echo "VALUE = 1" >model.py
  HOME=$PWD ferry run --nodes 2 --survive -- "${command[@]}" &>log </dev/null &
  await 90 'grep -qs "value 1" log' || broken "$way: the job did not start"
  echo "VALUE = 777" >model.py && touch edited
  await 90 'grep -qE "value 777|not starting" log' || broken "$way: no newcomer came"
  touch stop && wait
  ! grep -q "value 777" log || missed+=("$way")
done
((${#missed[@]} == 0)) || fail "a newcomer has computed with other code: ${missed[*]}"
