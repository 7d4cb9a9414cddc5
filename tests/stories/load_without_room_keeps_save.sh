#!/bin/bash
# A job has too little memory to load its save, and starts afresh. Its own save must not replace the one that it never got,
# whether that holds an array or a segment. A job with room must still find the old values.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >job.py <<'END'
import sys
import ferry
ferry.init()
for name, make in ("array", ferry.zeros), ("segment", ferry.alloc):
    if sys.argv[1] == "save":
        ferry.save(name, data=make(2 << 20), step=7)
    elif sys.argv[1] == "load":
        assert ferry.load(name)["step"] == 7
        ferry.save(name, step=8)
    else:
        try:
            ferry.load(name)
            sys.exit("it has fitted")
        except ferry.NoMemory:
            try:
                ferry.save(name, step=0)
            except ferry.DiskError:
                pass
END
ferry run -- "$python" job.py save &>log || broken "nothing was saved"
FERRY_MEMORY=8MiB ferry run -- "$python" job.py cramped &>log || broken "the job without room has failed"
ferry run -- "$python" job.py load &>log || fail "the save has been replaced"
