"""Has np.add.at() and its like refuse this package's read-only arrays, where NumPy would ignore the flag.

np.asarray() makes a plain ndarray of any of them, which has no hook. So the check goes into np.ufunc.at itself. It leaves
every other array to NumPy, and a NumPy that heeds the flag is not touched.
"""

import contextlib
import ctypes
import functools
import gc
import weakref

import numpy as np

ADVICE = "this array is read-only: add to remote memory with accumulate()"

_guarded: weakref.WeakValueDictionary = weakref.WeakValueDictionary()  # By id: arrays that are no view of another.


def guard(values):
    """From now on no read-only view of the same memory is stored into."""
    if FLAG_IS_IGNORED:
        root = _root_of(values)
        _guarded[id(root)] = root


def _root_of(values):
    while isinstance(values.base, np.ndarray):
        values = values.base
    return values


def _flag_is_ignored():
    probe = np.zeros(1)
    probe.flags.writeable = False
    with contextlib.suppress(ValueError):
        np.add.at(probe, 0, 1)
    return bool(probe[0])


def _add_check(unchecked):
    @functools.wraps(unchecked)
    def at(ufunc, target, /, *arguments, **options):
        if isinstance(target, np.ndarray) and not target.flags.writeable and id(_root_of(target)) in _guarded:
            raise ValueError(ADVICE)
        return unchecked(ufunc, target, *arguments, **options)

    attributes, = gc.get_referents(np.ufunc.__dict__)  # A built-in type refuses setattr.
    attributes["at"] = at
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(np.ufunc)


FLAG_IS_IGNORED = _flag_is_ignored()
if FLAG_IS_IGNORED:
    _add_check(np.ufunc.at)
