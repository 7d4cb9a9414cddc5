"""An heir exits inside the library, where no handler or thread can keep it going. Its files are finished first."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import io


def _finish() -> None:
    files = [thing for thing in gc.get_objects() if issubclass(type(thing), io.IOBase)]
    layered = [file for file in files if type(file).__module__ != "_io"]  # A compressor writes its end on closing.
    for some, method in (files, "flush"), (layered, "close"), (files, "flush"):
        for file in some:
            with contextlib.suppress(Exception):  # One that is closed or broken must not cost the others their bytes.
                if file.writable():
                    getattr(file, method)()


finish = ctypes.CFUNCTYPE(None)(_finish)
