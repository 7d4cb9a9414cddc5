"""One rank's error as a number, of which every rank makes an exception of the same class."""

from __future__ import annotations

import functools
import os
from typing import Any

from .errors import DiskError, Error, class_of, status_of

ELSEWHERE = "another rank could not do its share of this call"
_BUILT_IN = (Exception, RuntimeError, NotImplementedError, ImportError, AttributeError, ArithmeticError, KeyError,
             IndexError, TypeError, ValueError, MemoryError, OSError)
_ERRNOS = 4096


def code_of(error: Exception | None) -> int:
    """ferry's own errors are the highest. Another library's class counts as the nearest of Python's."""
    if error is None:
        return 0
    if status := int(status_of(error)):
        return (len(_BUILT_IN) + status) * _ERRNOS
    kind = next(kind for kind in type(error).__mro__ if kind in _BUILT_IN)
    number = error.errno if isinstance(error, OSError) and error.errno in range(_ERRNOS) else 0
    return _BUILT_IN.index(kind) * _ERRNOS + (number or 0)


def error_for(code: int, own: Exception | None) -> Exception:
    """With the words of this rank's `own` error, if that has the code."""
    position, number = divmod(code, _ERRNOS)
    own = own if code_of(own) == code else None
    if position >= len(_BUILT_IN):
        return own or class_of(position - len(_BUILT_IN))(ELSEWHERE)
    if not number:
        return _also_ferrys(_BUILT_IN[position])(str(own or ELSEWHERE))
    of_that_number: Any = type(OSError(number, ""))
    kind = _also_ferrys(of_that_number)
    if isinstance(own, OSError):
        return kind(number, own.strerror, own.filename)
    return kind(number, f"{ELSEWHERE}: {os.strerror(number)}")


@functools.cache
def _also_ferrys(kind: type[Exception]) -> type[Exception]:
    if kind is Exception:
        return Error

    def pickled(error: Exception) -> tuple[Any, ...]:
        parts = kind.__reduce__(error)
        return _unpickled, (kind, parts[1]), *parts[2:]

    bases = kind, DiskError if issubclass(kind, OSError) else Error
    return type(kind.__name__, bases, {"__module__": "ferry", "__reduce__": pickled})


def _unpickled(kind: Any, arguments: tuple[Any, ...]) -> Exception:
    return _also_ferrys(kind)(*arguments)
