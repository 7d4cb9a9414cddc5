"""Operations in flight."""

from __future__ import annotations

import ctypes
from typing import Any

from . import _c, lost_stores
from ._c import lib
from .errors import Error, StateError, Timeout, check
from .values import NoValue


class Request(NoValue):
    """An accepted operation. It keeps its arrays alive, and belongs to one thread at a time."""

    _advice = "wait() gives its result, and test() says whether it is done"

    def __init__(self, local, returns):
        self._handle = _c.Handle()
        self._local = local
        self._returns = returns
        self._failure = None

    def wait(self) -> Any:
        """Returns what a get or an atomic fetched. After Timeout, wait again."""
        self._advance(lib.ferry_wait)
        if not self._returns:
            return None
        return self._local if self._local.ndim else self._local[()]

    def test(self) -> bool:
        """Whether wait() would return at once."""
        done = ctypes.c_int(1)
        self._advance(lib.ferry_test, done)
        return bool(done.value)

    def abandon(self) -> None:
        """Gives the arrays back. A write still goes ahead."""
        if self._handle.id:
            if self._returns:
                self._failure = StateError("the request was abandoned, and has no result")
            check(lib.ferry_abandon(self._handle))

    def _advance(self, call, *arguments):
        """The library reports a failure once. It is raised every time here, since the array was never filled."""
        if self._failure:
            raise self._failure
        try:
            if self._handle.id:
                check(call(self._handle, *arguments))
        except Timeout as timeout:
            timeout.request = self
            raise
        except Error as error:
            self._failure = error
            raise

    def __del__(self, abandon=lib.ferry_abandon):
        if self._handle.id:
            abandon(self._handle)


def run(call, arguments, local, *, returns, wait):
    """Issues an operation on the array `local`, and returns its result, or its Request if `wait` is false."""
    lost_stores.raise_any()
    request = Request(local, returns)
    if wait and not returns:  # A write that has timed out has been copied, and leaves nothing to wait for.
        return check(call(*arguments, None))
    try:
        check(call(*arguments, request._handle))
    except Timeout:
        pass  # It was accepted, which is all that a request promises.
    return request.wait() if wait else request
