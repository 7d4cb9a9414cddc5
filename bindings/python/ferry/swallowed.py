"""Gets an error past the comparisons of NumPy's that would answer "unequal" to it.

array_equal() and array_equiv() do so for any Exception from making an array. Before NumPy 1.25, `==` and `!=` do too,
with a warning. Such an error may be a handle's refusal, a silent node, or a save that cannot be read.
"""

import builtins
import functools
import re
import sys
import threading
import warnings

import numpy as np

from . import statements


class Unswallowable(BaseException):
    """Stands for `error`, whose class it has too, but without Exception among its bases."""
    error: Exception

    def __reduce_ex__(self, protocol):
        return self.error.__reduce_ex__(protocol)


def never_swallowed(convert):
    """Decorates an __array__."""
    @functools.wraps(convert)
    def __array__(self, *arguments, **options):
        caller = sys._getframe().f_back
        if caller is None:
            return convert(self, *arguments, **options)
        swallows = caller.f_code.co_name in ("array_equal", "array_equiv") and _module(caller).startswith("numpy.")
        is_asked_again = vars(self).pop("_ufunc_failed_at", None) == _place(caller)
        try:
            if "_swallowed" in vars(self):  # NumPy asks only to word its warning.
                raise TypeError
            values = convert(self, *arguments, **options)
            if values.ndim == 0 and swallows and not any(self is operand for operand in caller.f_locals.values()):
                _keep_element(self, values[()], caller)
        except Exception as error:
            if swallows:
                raise _unswallowable(error) from None
            if not is_asked_again:
                _let_comparison_fail(caller)
            raise
        if values.ndim == 0 and not is_asked_again and statements.is_comparing(caller):
            _let_comparison_fail(caller)
        return values
    return __array__


def noting_failure(apply):
    """Decorates an __array_ufunc__. If that fails in `x == handle`, the handle's own __eq__ is asked in the end. That
    raises the true error, which is better than NumPy's warning."""
    @functools.wraps(apply)
    def __array_ufunc__(self, *arguments, **options):
        try:
            return apply(self, *arguments, **options)
        except Exception:
            vars(self)["_ufunc_failed_at"] = _place(sys._getframe().f_back)
            raise
    return __array_ufunc__


def keep_for_comparison(handle, error, frame):
    """For an __array_ufunc__ that is collective, and so must not be run again when NumPy asks the handle's __eq__."""
    if np.lib.NumpyVersion(np.__version__) < "1.25.0" and statements.is_comparing(frame):
        _let_comparison_fail(frame, "ignore")
        vars(handle).update(_swallowed=error, _ufunc_failed_at=_place(frame))


def raise_swallowed(handle):
    """For that __eq__."""
    if "_swallowed" in vars(handle):
        raise vars(handle).pop("_swallowed")


def element_of(view):
    """For int(), float() and their like: what _keep_element() has kept for their caller, or else a get."""
    asker, element = vars(view).get("_kept", (None, None))
    return element if asker == (threading.get_ident(), _place(sys._getframe(1).f_back)) else view.get()


def _keep_element(handle, element, caller):
    """In a list, NumPy drops an array without dimensions, and converts the handle again where no error gets out.
    So that must not be able to fail."""
    can_convert = hasattr(handle, "__complex__") and _are_numbers([element, *caller.f_locals.values()])
    if not can_convert or (element.dtype.kind in "iu" and float(element) != int(element)):
        raise TypeError("this single element cannot be compared in a list: read it first")
    vars(handle)["_kept"] = (threading.get_ident(), _place(caller)), element


def _are_numbers(values):
    """And of types that a complex double can hold."""
    if isinstance(values, (list, tuple)):
        return all(map(_are_numbers, values))
    dtype = np.asarray(values).dtype if isinstance(values, (int, float, complex)) else getattr(values, "dtype", None)
    return isinstance(dtype, np.dtype) and np.can_cast(dtype, complex)


def _place(frame):
    return frame and (frame.f_code, frame.f_lasti)


def _module(frame):
    return str(frame.f_globals.get("__name__", "<string>"))


def _let_comparison_fail(frame, action="error"):
    """Makes an error of NumPy's warning, on this one line."""
    warnings.filterwarnings(action, "elementwise .*comparison failed", module=re.escape(_module(frame)) + r"\Z",
                            lineno=frame.f_lineno or 0)


def _unswallowable(error):
    """Another library's class may take other arguments, so the nearest of Python's stands in for it."""
    kind = next(kind for kind in type(error).__mro__
                if kind.__module__ == "ferry.errors" or kind is getattr(builtins, kind.__name__, None))
    result = _without_exception(kind)(*error.args)
    vars(result).update(vars(error), error=error)
    return result.with_traceback(error.__traceback__)


class _Bypassing(type):
    def mro(cls):
        return [kind for kind in super().mro() if kind is not Exception]


@functools.cache
def _without_exception(kind):
    """A subclass that every handler of `kind` catches, but for `except Exception`."""
    return _Bypassing(kind.__name__, (kind, Unswallowable), {"__module__": kind.__module__})
