#!/bin/bash
# A crash has left a replaced save below the newest. A job loads the newest, and then the folder gets another device or
# inode, as when it is mounted again. The job must be able to save. CONTROL=1 leaves the folder as it is.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
run() { timeout -s KILL 60 ferry run --nodes 2 -- "$python" job.py "$@" &>>log </dev/null; }
cat >job.py <<'END'
import os, shutil, sys
import ferry

with ferry.session():
    step = (ferry.load("saves", missing_ok=True) or {"step": 0})["step"]
    if ferry.rank() == 0 and sys.argv[1] == "1":
        os.rename("saves", "earlier")
        shutil.copytree("earlier", "saves")
    ferry.save("saves", step=step + 1)
END
run 0 && cp -r saves/save-1 . && run 0 && mv save-1 saves || broken "no saves"
run $((1 - CONTROL)) || fail "the job cannot replace the save that it has loaded"
