#!/bin/bash
# In a write block, every rank stores into its tiles. Then one is killed, and the others export the array. No file may
# appear without the dead rank's stores, and the program must be able to do the step again and export that.
# CONTROL=1: nobody dies.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python h5py
cat >main.py <<'END'
import contextlib, os, ferry, h5py
with ferry.session():
    a = ferry.zeros(4)
    with contextlib.suppress(ferry.RanksFailed), a.local_tiles(write=True) as tiles:
        for _, tile in tiles:
            tile[...] = 1
        assert a.sum() == 4
        ferry.agree(True)
        if ferry.rank() == 2 and os.environ["CONTROL"] == "0":
            os.kill(os.getpid(), 9)
        ferry.to_hdf5(a, "result.h5", "a")
    if ferry.rank() == 0 and os.path.exists("result.h5") and not (values := h5py.File("result.h5")["a"][...]).all():
        print("torn", values)
    if not ferry.agree(os.path.exists("result.h5")):
        a.fill(1)
        ferry.to_hdf5(a, "result.h5", "a")
END
timeout 60 ferry run --nodes 4 --survive -- "${python:?}" main.py &>log || broken "the job has failed"
! grep -q torn log || fail "an export has returned well with a torn file"
[[ -s result.h5 ]] || fail "there is no export"
