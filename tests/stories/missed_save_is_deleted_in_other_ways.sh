#!/bin/bash
# A job finds no save, and makes its own. Then the real one arrives, which the job must keep: also if it has gone back
# to its own save meanwhile, if only its last rank had looked, and if it has to make room. CONTROL=1 leaves those out.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
run() { timeout -s KILL 100 ferry run --nodes 2 -- "$python" "$@" &>>log </dev/null; }
cat >job.py <<'END'
import contextlib, itertools, os, pathlib, shutil
import ferry

ferry.init()
for path in "rollback", "alone", "full":
    twist = os.environ["CONTROL"] == "0" and path
    if twist != "alone":
        ferry.load(path, missing_ok=True)
    elif ferry.rank() == 1:
        with contextlib.suppress(ferry.DiskError):
            ferry.open_save(path)
    ferry.save(path, step=1)
    if twist == "rollback":
        ferry.load(path)
    if ferry.rank() == 0:
        shutil.copytree("archive", path, dirs_exist_ok=True)
        if twist == "full":  # What a crash has left takes every inode.
            os.mkdir("full/save-3")
            pathlib.Path("full/save-3/ferry-3.begun").touch()
            os.mkdir("full/save-4")
            with contextlib.suppress(OSError):
                for rank in itertools.count():
                    pathlib.Path(f"full/save-3/rank-{rank}").touch()
    with contextlib.suppress(ferry.DiskError):
        ferry.save(path, step=2)
ferry.finalize()
END
mkdir full && mount -t tmpfs -o nr_inodes=30 none full && mkdir -p {rollback,alone,full}/save-1 || broken "no disk"
run -c $'import ferry\nwith ferry.session(): ferry.save("archive", step=1000)' || broken "no save"
run job.py || broken "the job failed"
lost=()
for path in rollback alone full; do
  [[ -e $path/save-1/ferry-1.saved ]] || lost+=("$path")
done
((${#lost[@]} == 0)) || fail "the save of step 1000 has been deleted by a job that never saw it: ${lost[*]}"
