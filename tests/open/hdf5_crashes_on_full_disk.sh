#!/bin/bash
# A chunked to_hdf5 on a full disk raises, as it should, but the rank that wrote then dies of SIGSEGV.
# Cause: HDF5 cannot close a file whose cached chunks it cannot write, and later touches what it has half freed.
# Fix: write from a child process, or turn the cache of chunks off. With the argument `control`, the disk has room.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.py <<'END'
import ferry, h5py
with ferry.session():
    a = ferry.zeros((512, 512))
    a.fill(1)
    try:
        ferry.to_hdf5(a, "disk/a.h5", "a", chunks=(64, 64))
    except Exception as error:
        print("raised", repr(error), flush=True)
    print("returned", flush=True)
END
mkdir disk; ulimit -c 0
unshare -m sh -c "mount -t tmpfs -o size=$(($# ? 8192 : 256))k none disk &&
  timeout -s KILL 25 ferry run -- /usr/bin/python3 test.py" >log 2>&1 && { echo "RIGHT: the rank ended well"; exit 0; }
grep -i 'SEGV\|signal 11\|segmentation' log || { cat log; exit 2; }
echo "DEFECT: a full disk crashed the rank"; exit 1
