#!/bin/bash
# Two groups save to one path, one after the other. Each part whose save was confirmed must be in the folder. CONTROL=1
# gives each group a path of its own.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >job.py <<'END'
import os, pathlib, time
import ferry

with ferry.session():
    me = ferry.rank()
    path = f"checkpoint{me // 2 * int(os.environ['CONTROL'])}"
    state = ferry.catch_up() or {"mine": ferry.alloc(4, group=[me // 2 * 2, me // 2 * 2 + 1]), "step": 0}
    ferry.admit(**state)
    state["mine"][me].put(me + 1.0)
    while me >= 2 and not os.path.exists("confirmed-0"):  # The second group has more work.
        time.sleep(0.02)
    try:
        ferry.save(path, **state)
        pathlib.Path(f"confirmed-{me}").write_text(path)
    except (ferry.DiskError, ferry.ArgumentError) as error:
        print(error)
END
timeout -s KILL 60 ferry run --nodes 2 --ranks-per-node 2 -- "$python" job.py &>log </dev/null || broken "the job failed"
"$python" - &>>log <<'END' || fail "a confirmed save has gone"
import pathlib
import ferry

for note in sorted(pathlib.Path().glob("confirmed-*")):
    rank = int(note.name[-1])
    found = ferry.open_save(note.read_text())["mine"][rank][...].tolist()
    assert found == [rank + 1] * 4, f"rank {rank} was told that its part is saved, and the save has {found}"
END
