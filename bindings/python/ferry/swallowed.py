"""Gets an error past the comparisons of NumPy's that would answer "unequal" to it.

array_equal() and array_equiv() do so for any Exception from making an array. Before NumPy 1.25, `==` and `!=` do too,
with a warning. Such an error may be a handle's refusal, a silent node, or a save that cannot be read.
"""

import builtins
import functools
import re
import sys
import warnings

from . import statements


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
            values = convert(self, *arguments, **options)
            # In a list, NumPy drops an array without dimensions, and converts the handle again where no error gets out.
            if values.ndim == 0 and swallows and not any(self is operand for operand in caller.f_locals.values()):
                raise TypeError("a single element in a list cannot be compared: read it first")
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


def _place(frame):
    return frame and (frame.f_code, frame.f_lasti)


def _module(frame):
    return str(frame.f_globals.get("__name__", "<string>"))


def _let_comparison_fail(frame):
    """Makes an error of NumPy's warning, on this one line."""
    warnings.filterwarnings("error", "elementwise .*comparison failed", module=re.escape(_module(frame)) + r"\Z",
                            lineno=frame.f_lineno or 0)


def _unswallowable(error):
    """Another library's class may take other arguments, so the nearest of Python's stands in for it."""
    kind = next(kind for kind in type(error).__mro__
                if kind.__module__ == "ferry.errors" or kind is getattr(builtins, kind.__name__, None))
    result = _without_exception(kind)(*error.args)
    vars(result).update(vars(error))
    return result.with_traceback(error.__traceback__)


class _Bypassing(type):
    def mro(cls):
        return [kind for kind in super().mro() if kind is not Exception]


@functools.cache
def _without_exception(kind):
    """A subclass that every handler of `kind` catches, but for `except Exception`."""
    return _Bypassing(kind.__name__, (kind,), {"__module__": kind.__module__})
