#!/bin/bash
# A Python heir copies an array into a tar stream that lies in a gzip, bz2 or xz file, and into a ZIP file in an xz file. All are
# open in a `with` block around ferry.session(). It exits in the library, and each must be readable.
# With CONTROL=1 the heir closes them by hand.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import bz2, contextlib, gzip, io, lzma, os, signal, tarfile, zipfile
import ferry

name = f"rescued-{os.getpid()}"
with contextlib.ExitStack() as files, ferry.session():
    if state := ferry.catch_up():
        values = state["sums"].get().tobytes()
        for end, module in {".tar.gz": gzip, ".tar.bz2": bz2, ".tar.xz": lzma}.items():
            tar = files.enter_context(tarfile.open(fileobj=files.enter_context(module.open(name + end, "wb")), mode="w|"))
            (member := tarfile.TarInfo("sums")).size = len(values)
            tar.addfile(member, io.BytesIO(values))
        files.enter_context(zipfile.ZipFile(files.enter_context(lzma.open(name + ".zip.xz", "wb")), "w")).writestr("sums", values)
        os.write(2, f"an heir has written {name}\n".encode())
        if os.environ["CONTROL"] == "1":
            files.close()
    else:
        ferry.admit(sums=ferry.zeros(4) + 42)
        ferry.barrier()
        os.kill(os.getpid(), signal.SIGKILL)
END
cat >read.py <<'END'
import io, lzma, sys, tarfile, zipfile
import numpy as np

for end in ".tar.gz", ".tar.bz2", ".tar.xz", ".zip.xz":
    path = sys.argv[1] + end
    try:
        values = (tarfile.open(path).extractfile("sums").read() if "tar" in end
                  else zipfile.ZipFile(io.BytesIO(lzma.open(path).read())).read("sums"))
        assert list(np.frombuffer(values)) == [42] * 4
    except Exception as error:
        print("unreadable:", end, type(error).__name__)
END
timeout -s INT -k 5 50 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
name=$(grep -om1 'rescued-[0-9]*' log) || broken "there was no heir"
"$python" read.py "$name" &>>log || broken "the reader failed"
! grep -q unreadable log || fail "what the heir wrote is lost"
