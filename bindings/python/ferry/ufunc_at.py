"""Has np.add.at() and its like refuse this package's read-only arrays, where NumPy would ignore the flag.

np.asarray() makes a plain ndarray of any of them, which has no hook. So the check goes into np.ufunc.at itself. It leaves
every other array to NumPy, and a NumPy that heeds the flag is not touched.

All code in the process gets that method, whether it knows of ferry or not. So it must pass for NumPy's own.
"""

import contextlib
import ctypes
import gc
import sys
import types
import weakref

import numpy as np

ADVICE = "this array is read-only: add to remote memory with accumulate()"
FROZEN_BY_PYTHON = 1000  # Python 3.12 starts with some hundreds of frozen objects. gc.freeze() adds many thousands.

_guarded: weakref.WeakValueDictionary = weakref.WeakValueDictionary()  # By id: arrays that are no view of another.


def guard(values):
    """From now on no read-only view of the same memory is stored into."""
    if FLAG_IS_IGNORED:
        root = root_of(values)
        _guarded[id(root)] = root


def root_of(values):
    while isinstance(base := _base_of(values), np.ndarray):
        values = base
    return values


def _base_of(values):
    if isinstance(values.base, memoryview):
        return values.base.obj
    if type(values.base).__name__ == "DummyArray":  # What as_strided() and its like put between two arrays.
        return getattr(values.base, "base", None)
    return values.base


def _flag_is_ignored():
    probe = np.zeros(1)
    probe.flags.writeable = False
    with contextlib.suppress(ValueError):
        np.add.at(probe, 0, 1)
    return bool(probe[0])


# In place of NumPy's method, bound or not. It has that one's attributes, and is pickled and copied as that one.
class _Checked:
    __doc__ = property(lambda self: self.__wrapped__.__doc__)
    __slots__ = ("__wrapped__", "__weakref__")
    _CALL = compile("method(*arguments, **options)", "", "eval")

    def __init__(self, method):
        self.__wrapped__ = method

    def __getattribute__(self, name):
        method = object.__getattribute__(self, "__wrapped__")
        return method if name == "__wrapped__" else getattr(method, name)

    def __get__(self, ufunc, kind=None):
        return self if ufunc is None or hasattr(self, "__self__") else _Checked(self.__wrapped__.__get__(ufunc))

    def __call__(self, /, *arguments, **options):
        for target in (arguments if hasattr(self, "__self__") else arguments[1:])[:1]:
            if isinstance(target, np.ndarray) and not target.flags.writeable and id(root_of(target)) in _guarded:
                raise ValueError(ADVICE)
        # Warnings are filtered by the line that they come from, so the call is made as if from the caller's.
        caller = sys._getframe().f_back or sys._getframe()
        call = _Checked._CALL.replace(co_filename=caller.f_code.co_filename, co_firstlineno=caller.f_lineno or 1)
        return eval(call, caller.f_globals, {"method": self.__wrapped__, "arguments": arguments, "options": options})

    def __eq__(self, other):
        return self.__wrapped__ == (other.__wrapped__ if type(other) is _Checked else other)

    def __hash__(self):
        return hash(self.__wrapped__)

    def __repr__(self):
        return repr(self.__wrapped__)


def _replace_method(kind, name, method):
    """A built-in type refuses setattr. Only CPython has a way around that."""
    if sys.implementation.name == "cpython":
        attributes, = gc.get_referents(kind.__dict__)
        attributes[name] = method
        ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(kind)


def _was_taken_earlier():
    """Whether anything may still refer to NumPy's own method, bound or not. Frozen objects cannot be searched."""
    methods = (item for item in gc.get_objects() if issubclass(type(item), types.BuiltinMethodType))
    is_bound = (method.__name__ == "at" and isinstance(method.__self__, np.ufunc) for method in methods)
    return any(is_bound) or len(gc.get_referrers(np.ufunc.at)) > 1 or gc.get_freeze_count() > FROZEN_BY_PYTHON


FLAG_IS_IGNORED = _flag_is_ignored()
WAS_TAKEN_EARLIER = FLAG_IS_IGNORED and _was_taken_earlier()
if FLAG_IS_IGNORED:
    _replace_method(np.ufunc, "at", _Checked(np.ufunc.at))
