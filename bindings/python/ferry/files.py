"""Care for the files that other libraries write for us."""

from __future__ import annotations

import contextlib
import ctypes
import errno
import os
import pathlib

AT_FDCWD, RENAME_NOREPLACE = -100, 1
NOTE = ".claims"
libc = ctypes.CDLL(None, use_errno=True)


def fill_closed_standard_streams() -> None:
    """Otherwise the next file takes the number of one, and gets whatever another thread prints."""
    while (null := os.open(os.devnull, os.O_RDWR)) <= 2:
        pass
    os.close(null)


def absolute(path: str | os.PathLike) -> str:
    """Of a name that is yet to be made. os.path.abspath would take `link/..` for the folder that the link is in."""
    name = pathlib.PurePath(path)
    return os.path.normpath(os.path.join(os.path.realpath(name.parent), name.name))


def sync(path: str | os.PathLike) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_folders_above(path: str) -> None:
    """Any of them may be new. Other file systems, and folders that we may not read, are not ours."""
    device = os.stat(path).st_dev
    for folder in pathlib.Path(path).resolve().parents:
        if os.access(folder, os.R_OK) and folder.stat().st_dev == device:
            sync(folder)


def rename_without_replacing(old: str, new: str) -> None:
    """Within one folder. Where the file system cannot do that in one step, a file claims its name first. A folder need
    not, since its rename can replace only an empty one."""
    if libc.renameat2(AT_FDCWD, os.fsencode(old), AT_FDCWD, os.fsencode(new), RENAME_NOREPLACE) == 0:
        return
    if (error := ctypes.get_errno()) not in (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP):
        raise OSError(error, os.strerror(error), new)
    if not os.path.isdir(old):
        _claim(old, new)
    os.rename(old, new)
    pathlib.Path(old + NOTE).unlink(missing_ok=True)


def _claim(old: str, new: str) -> None:
    """A symbolic link says whose claim it is, and shows the whole file even if nobody is left to go on. An empty file
    says nothing, so a note beside `old` does."""
    try:
        os.symlink(os.path.basename(old), new)
    except FileExistsError:
        raise
    except OSError:
        pathlib.Path(old + NOTE).touch()
        try:
            open(new, "x").close()
        except OSError:
            pathlib.Path(old + NOTE).unlink(missing_ok=True)
            raise


def finish_rename(old: str, new: str) -> None:
    """Does what is left of a rename_without_replacing that got as far as its claim."""
    with contextlib.suppress(FileNotFoundError):
        if os.path.islink(new):
            is_claimed = os.readlink(new) == os.path.basename(old)
        else:
            is_claimed = os.path.exists(old + NOTE) and os.path.isfile(new) and os.path.getsize(new) == 0
        if is_claimed:
            os.rename(old, new)
    pathlib.Path(old + NOTE).unlink(missing_ok=True)
