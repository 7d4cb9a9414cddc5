"""Notices a store into what np.asarray() gave, which would never reach the remote memory.

That is a plain ndarray, and some versions of NumPy let np.add.at() and its like ignore that it is read-only. ufunc_at.py
refuses those, unless the program took the method before it imported ferry. Nothing shows such a store as it happens. So
the copy's checksum is taken again when its last view goes, or when the job ends.
"""

import sys
import weakref
import zlib

import numpy as np

from .read_only import read_only
from .ufunc_at import FLAG_IS_IGNORED

_checks: dict = {}  # By the id of a copy that is still referred to.
_found: list = []


class _Shown:
    """The base of a watched copy and its views. It is no buffer, so NumPy lets nobody make them writeable."""

    def __init__(self, values):
        self._values = values
        self.__array_interface__ = dict(version=3, data=(values.ctypes.data, True), shape=(values.nbytes,), typestr="u1")


def as_array(fetched, dtype, copy):
    """What __array__ returns. With another type, NumPy would give a copy too."""
    values = np.asarray(fetched, dtype)
    if copy:
        return values
    if not FLAG_IS_IGNORED or values.dtype != fetched.dtype or values.size == 0 or _is_for_scipy():
        return read_only(values)
    values = np.asarray(values, order="C")
    shown = _Shown(values)
    _checks[id(values)] = weakref.finalize(shown, _check, values, _checksum(values))
    _checks[id(values)].atexit = False
    return read_only(np.asarray(shown).view(values.dtype).reshape(values.shape))


def raise_any(*, check_all=False):
    if check_all:
        for check in list(_checks.values()):
            check()
    if _found:
        _found.clear()
        raise ValueError("an earlier store into a read-only copy from np.asarray(), as by np.add.at(), never reached the "
                         "remote memory: use accumulate(), or get() for a copy that may be changed")


def _is_for_scipy():
    """With `overwrite_b=True` and its like, SciPy takes an operand for scratch space, and nobody expects a store."""
    frame = sys._getframe()
    while frame and (package := frame.f_globals.get("__name__", "").partition(".")[0]) in ("ferry", "numpy"):
        frame = frame.f_back
    return package == "scipy"


def _check(values, checksum):
    _checks.pop(id(values), None)
    if _checksum(values) != checksum:
        _found.append(True)


def _checksum(values):
    return zlib.crc32(values.reshape(-1).view(np.uint8))
