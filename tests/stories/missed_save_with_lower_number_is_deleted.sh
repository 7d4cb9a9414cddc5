#!/bin/bash
# A job finds no save, and begins afresh. The real one arrives after the job's first save, under a lower number. The
# job's next save must not delete it. CONTROL=1 lets it arrive before the first.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
run() { timeout -s KILL 60 ferry run --nodes 2 -- "$python" "$@" &>>log </dev/null; }
cat >job.py <<'END'
import contextlib, os, pathlib, time
import ferry

with ferry.session():
    assert ferry.load("scratch", missing_ok=True) is None
    for step in 1, 2:
        pathlib.Path(f"before-{step}").touch()
        while not os.path.exists(f"go-{step}"):
            time.sleep(0.02)
        with contextlib.suppress(ferry.DiskError):
            ferry.save("scratch", step=step)
END
run -c $'import ferry\nwith ferry.session(): ferry.save("archive", step=1000)' && mkdir -p scratch/save-1 || broken "no save"
run job.py &
for step in 1 2; do
  await 40 "[[ -e before-$step ]]" || broken "the job does not get to step $step"
  ((step == 2 - CONTROL)) && mv archive/save-1/* scratch/save-1
  touch go-$step
done
wait $! || broken "the job failed"
[[ -e scratch/save-1/ferry-1.saved ]] || fail "the save of step 1000 has been deleted by a job that never saw it"
