"""An heir exits inside the library, where no handler or thread can keep it going. Its files are finished first."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import io
import os
import stat
import threading

# These write their end on closing. Other classes may publish what they have then, which is half-done work here.
COMPRESSORS = "gzip", "bz2", "lzma"
PIPE_SECONDS = 5  # Nobody may ever read it.

_lock = threading.RLock()


def _finish() -> None:
    with _lock:
        gc.unfreeze()
        files = [thing for thing in gc.get_objects() if issubclass(type(thing), io.IOBase)]
        _flush(list(filter(_is_on_disk, files)))
        others = threading.Thread(target=_flush, args=[files], daemon=True)
        others.start()
        others.join(PIPE_SECONDS)


def _is_on_disk(file: io.IOBase) -> bool:
    with contextlib.suppress(Exception):
        return file.writable() and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
    return False


def _flush(files: list[io.IOBase]) -> None:
    compressed = [file for file in files if type(file).__module__ in COMPRESSORS]
    for some, method in (files, "flush"), (compressed, "close"), (files, "flush"):
        for file in some:
            with contextlib.suppress(Exception):  # One that is closed or broken must not cost the others their bytes.
                if file.writable():
                    getattr(file, method)()


finish = ctypes.CFUNCTYPE(None)(_finish)
