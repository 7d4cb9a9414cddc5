"""An heir exits inside the library, where no handler or thread can keep it going. Its files are finished first."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import io
import os
import stat
import sys
import threading
from typing import Any

# These write their end on closing. Other classes may publish what they have then, which is half-done work here.
COMPRESSORS = "gzip", "bz2", "lzma", "zipfile"
# These keep their data or their index until they are closed: the module, the class, and where it has its file's name.
ARCHIVES = ("scipy.io", "netcdf_file", "filename"), ("tarfile", "TarFile", "name"), ("zipfile", "ZipFile", "filename")
PIPE_SECONDS = 5  # Nobody may ever read it.

_lock = threading.RLock()


def _finish() -> None:
    with _lock:
        gc.unfreeze()
        things = gc.get_objects()
        files = _of_class(things, "io", "IOBase")
        archives = [(one, path) for module, name, path in ARCHIVES for one in _of_class(things, module, name)]
        on_disk = [archive for archive, path in archives if _lies_on_disk(archive, path)]
        _flush(list(filter(_is_on_disk, files)), _of_class(things, "shelve", "Shelf") + on_disk)
        others = threading.Thread(target=_flush, args=[files, [archive for archive, _ in archives]], daemon=True)
        others.start()
        others.join(PIPE_SECONDS)


def _of_class(things: list[Any], module: str, name: str) -> list[Any]:
    """None if the program has not imported that module."""
    wanted = getattr(sys.modules.get(module), name, ())
    return [thing for thing in things if issubclass(type(thing), wanted)]


def _lies_on_disk(archive: Any, attribute: str) -> bool:
    """One that was opened on another file object has no name. A tar stream has one more object between the two."""
    with contextlib.suppress(Exception):
        if os.path.isfile(getattr(archive, attribute) or ""):
            return True
    with contextlib.suppress(Exception):
        file = getattr(archive, "fp", None) or archive.fileobj
        return _is_on_disk(file) or _is_on_disk(file.fileobj)
    return False


def _is_on_disk(file: io.IOBase) -> bool:
    with contextlib.suppress(Exception):
        return file.writable() and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
    return False


def _flush(files: list[io.IOBase], archives: list[Any]) -> None:
    compressed = [file for file in files if type(file).__module__ in COMPRESSORS]
    compressed.sort(key=lambda file: type(file).__module__ == "zipfile")  # A member of a ZIP file may hold another.
    # An archive may lie in a compressor, and a ZIP file cannot be closed before its open member.
    steps = (files, "flush"), (archives, "close"), (compressed, "close"), (archives, "close"), (files, "flush")
    for some, method in steps:
        for file in some:
            with contextlib.suppress(Exception):  # One that is closed or broken must not cost the others their bytes.
                if some is archives or file.writable():
                    getattr(file, method)()


finish = ctypes.CFUNCTYPE(None)(_finish)
