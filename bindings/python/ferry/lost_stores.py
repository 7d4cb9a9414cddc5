"""Notices a store into a copy that nobody will put back, and which would never reach the remote memory.

Such copies are read-only, but that does not stop every store. A view that was made inside a block stays writeable after
it. And some versions of NumPy let np.add.at() and its like ignore the flag: ufunc_at.py refuses those, unless the program
took the method before it imported ferry. Nothing shows such a store as it happens. So the copy's checksum is taken
again when its last view goes, before a save or an export, and when the job ends.
"""

import sys
import weakref
import zlib

import numpy as np

from .read_only import freeze, read_only
from .ufunc_at import FLAG_IS_IGNORED, WAS_TAKEN_EARLIER

_watched: dict = {}  # By the id of a copy that is still referred to: the copy, its checksum, and its last check.
_found: list = []


class Loan:
    """The base of the arrays that show a C-contiguous copy, which lives as long as any of them. It is no buffer, so
    NumPy lets nobody make them writeable again."""

    def __init__(self, values):
        self._values = values
        self.__array_interface__ = dict(version=3, data=(values.ctypes.data, False), shape=(values.nbytes,), typestr="u1")

    def array(self):
        return np.asarray(self).view(self._values.dtype).reshape(self._values.shape)

    def end(self, array):
        """From now on a store into that array is refused, or else noticed."""
        freeze(array).base.flags.writeable = False
        if (key := id(self._values)) not in _watched:
            last_check = weakref.finalize(self, _check_for_the_last_time, key)
            last_check.atexit = False
            _watched[key] = self._values, _checksum(self._values), last_check
        return array


def for_reading(values):
    """A copy that the program may only read."""
    return _under_watch(values) if WAS_TAKEN_EARLIER else freeze(values)


def as_array(fetched, dtype, copy):
    """What __array__ returns. With another type, NumPy would give a copy too."""
    values = np.asarray(fetched, dtype)
    if copy:
        return values
    if not FLAG_IS_IGNORED or values.dtype != fetched.dtype or values.size == 0 or _is_for_scipy():
        return read_only(values)
    return read_only(_under_watch(values))


def raise_any(*, check_all=False):
    if check_all:
        for values, checksum, last_check in list(_watched.values()):
            if _checksum(values) != checksum:
                last_check()
    if _found:
        _found.clear()
        raise ValueError("an earlier store into a read-only copy never reached the remote memory. It came from np.add.at() "
                         "or its like, or through a view that was kept past its block: store inside the block, use "
                         "accumulate(), or get() for a copy that may be changed")


def is_any_found() -> bool:
    return bool(_found)


def _under_watch(values):
    loan = Loan(np.asarray(values, order="C"))
    return loan.end(loan.array())


def _is_for_scipy():
    """With `overwrite_b=True` and its like, SciPy takes an operand for scratch space, and nobody expects a store."""
    frame = sys._getframe()
    while frame and (package := frame.f_globals.get("__name__", "").partition(".")[0]) in ("ferry", "numpy"):
        frame = frame.f_back
    return package == "scipy"


def _check_for_the_last_time(key):
    values, checksum, _ = _watched.pop(key, [None] * 3)
    if values is not None and _checksum(values) != checksum:
        _found.append(True)


def _checksum(values):
    return zlib.crc32(values.reshape(-1).view(np.uint8))
