#!/bin/bash
# A Python heir copies an array into ZIP files (as .npz is; one with its member still open), a netCDF file, a shelf and a
# streamed tar file, all open in a `with` block around ferry.session(). It exits in the library, and each can be read.
# With CONTROL=1 the heir closes them by hand.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python "numpy, scipy"
cat >steps.py <<'END'
import io, os, shelve, signal, tarfile, zipfile
import ferry
import scipy.io

name = f"rescued-{os.getpid()}"
with (zipfile.ZipFile(name + ".zip", "w") as archive, shelve.open(name + ".shelf") as shelf,
      tarfile.open(name + ".tgz", "w|gz") as tar, scipy.io.netcdf_file(name + ".nc", "w") as netcdf, ferry.session()):
    if state := ferry.catch_up():
        values = state["sums"].get()
        archive.writestr("sums", values.tobytes())
        shelf["sums"] = values
        unfinished = zipfile.ZipFile(name + ".npz", "w")
        (entry := unfinished.open("sums", "w")).write(values.tobytes())
        (member := tarfile.TarInfo("sums")).size = values.nbytes
        tar.addfile(member, io.BytesIO(values.tobytes()))
        netcdf.createDimension("x", 4)
        netcdf.createVariable("sums", "d", ("x",))[:] = values
        os.write(2, f"an heir has written {name}\n".encode())
        for file in (archive, shelf, tar, netcdf, entry, unfinished) if os.environ["CONTROL"] == "1" else ():
            file.close()
    else:
        ferry.admit(sums=ferry.zeros(4) + 42)
        ferry.barrier()
        os.kill(os.getpid(), signal.SIGKILL)
END
cat >read.py <<'END'
import shelve, sys, tarfile, zipfile
import numpy as np
import scipy.io

for kind, read in {".zip": lambda path: np.frombuffer(zipfile.ZipFile(path).read("sums")),
                   ".npz": lambda path: np.frombuffer(zipfile.ZipFile(path).read("sums")),
                   ".shelf": lambda path: shelve.open(path)["sums"],
                   ".tgz": lambda path: np.frombuffer(tarfile.open(path).extractfile("sums").read()),
                   ".nc": lambda path: scipy.io.netcdf_file(path, mmap=False).variables["sums"][:]}.items():
    try:
        assert list(read(sys.argv[1] + kind)) == [42] * 4
    except Exception as error:
        print("unreadable:", kind, type(error).__name__)
END
timeout -s INT -k 5 50 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
name=$(grep -om1 'rescued-[0-9]*' log) || broken "there was no heir"
"$python" read.py "$name" &>>log || broken "the reader failed"
! grep -q unreadable log || fail "what the heir wrote is lost"
