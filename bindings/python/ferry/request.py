"""Operations in flight."""

from __future__ import annotations

import collections
import ctypes
import itertools
from typing import Any, Iterable

from . import _c, eras, lost_stores, own_work
from ._c import lib
from .attempts import Attempts
from .errors import (OK, TIMEOUT, UNREACHABLE, ArgumentError, Error, GaveUp, StateError, Timeout, Unreachable, check,
                     status_of, with_message)
from .patience import Patience, persist_in_a_pool
from .values import NoValue

_REFUSED = status_of(ArgumentError())
_REPORTED = 2**64 - 1  # FERRY_REQUEST_REPORTED


class Request(NoValue):
    """An accepted operation. It keeps its arrays alive, and belongs to one thread at a time."""

    _advice = "wait() gives its result, and test() says whether it is done"
    __array_function__ = NoValue._refuse

    def __init__(self, local, returns):
        self._handle = _c.Handle()
        self._local = local
        self._returns = returns
        self._last_status = collections.deque([OK], maxlen=1)
        self._failure = None
        self._was_reported = False  # By wait_any().
        self._is_unsettled = False  # A write whose call timed out. It may not be applied, though its buffer is free.

    def wait(self) -> Any:
        """Returns what a get or an atomic fetched. After Timeout, wait again."""
        self._advance(lib.ferry_wait)
        if not self._returns:
            return None
        return self._local if self._local.ndim else self._local[()]

    def test(self) -> bool:
        """Whether wait() would return at once."""
        done = ctypes.c_int(1)
        try:
            self._advance(lib.ferry_test, done)
        except Timeout:
            if self._handle.id:
                raise
            return False
        return bool(done.value)

    def abandon(self) -> None:
        """Gives the arrays back. A write still goes ahead."""
        if self._handle.id:
            if self._returns:
                self._failure = StateError("the request was abandoned, and has no result")
            self._last_status.append(OK)
            check(lib.ferry_abandon(self._handle))

    def _advance(self, call, *arguments):
        """The library reports a failure once. It is raised every time here, since the array was never filled."""
        if self._failure:
            raise self._failure
        try:
            if self._handle.id:
                persist_in_a_pool(self._noting_status, call, self._handle, *arguments)
            check(self._last_status[0])
            if self._is_unsettled and not self._handle.id:
                check(persist_in_a_pool(lib.ferry_settle))
                self._is_unsettled = False
        except Timeout as timeout:
            timeout.request = self
            raise
        except GaveUp:
            raise
        except Error as error:
            self._failure = error
            raise

    def _raise_timeout(self):
        try:
            check(TIMEOUT)
        except Timeout as timeout:
            timeout.request = self
            raise

    def _noting_status(self, call, *arguments):
        """No signal's handler can come between the call and the note, as attempts.py explains."""
        self._last_status.extend(itertools.starmap(call, [arguments]))
        return self._last_status[0]

    def _drop(self, abandon=lib.ferry_abandon):
        """For a request that nobody will wait for. It raises nothing, so it hides no exception."""
        if self._handle.id:
            abandon(self._handle)

    __del__ = _drop


def run(call, arguments, local, *, returns, wait):
    """Issues a write or an atomic on the array `local`, and returns its result, or its Request if `wait` is false."""
    own_work.note_write()
    try:
        eras.note_write()
        return _issue(Request(local, returns), call, arguments, wait)
    finally:
        eras.note_write()


def run_get(call, arguments, out, *, wait):
    """The same for a get. As in C, one that raises is over: nothing more arrives in `out`, and a timeout is Unreachable.
    That is also true of any call that was only reading its arguments, which Timeout would call accepted."""
    request = Request(out, returns=True)
    try:
        return _issue(request, call, arguments, wait)
    except BaseException as error:
        request._drop()  # The traceback would keep it alive.
        if isinstance(error, Timeout):
            reason = str(error).partition(": it is still under way")[0]
            raise Unreachable(f"{reason}: the get was given up, and may be issued again") from None
        raise


def _issue(request, call, arguments, wait):
    lost_stores.raise_any()
    handle = None if wait and not request._returns else request._handle  # A write has been copied once it is accepted.
    patience = Patience() if _c.open_pools else None  # As in persist_in_a_pool.
    while (status := call(*arguments, handle)) == UNREACHABLE and patience:
        patience.bear()
    if status != TIMEOUT or (handle is None and not patience):
        check(status)
    request._is_unsettled = status == TIMEOUT and not request._returns
    if status == TIMEOUT and wait and request._handle.id and not patience:  # The call has waited for an atomic.
        request._raise_timeout()
    return request.wait() if wait else request


def wait_all(requests: Iterable[Request]) -> list[Any]:
    """Waits for all, and returns what each one's wait() does. After Timeout, wait again."""
    listed = list(requests)
    statuses = (ctypes.c_int * len(listed))()
    status = _wait_for_list(listed, lib.ferry_wait_all, statuses, statuses)
    if status in (_REFUSED, TIMEOUT):
        check(status)
    return [request.wait() for request in listed]


def wait_any(requests: Iterable[Request]) -> int | None:
    """Waits until one is done, and returns its index, each only once. Returns None once all have been returned.
    If that one has failed, this raises its error, whose `result` is the index. After Timeout, wait again."""
    index = ctypes.c_int(-1)
    try:
        check(_wait_for_list(listed := list(requests), lib.ferry_wait_any, index))
        if index.value >= 0 and listed[index.value]._is_unsettled:
            listed[index.value].wait()
    except Error as error:
        if isinstance(error, Timeout) and index.value >= 0:
            listed[index.value]._was_reported, index.value = False, -1
        error.result = index.value if index.value >= 0 else None
        raise
    return index.value if index.value >= 0 else None


def _wait_for_list(requests: list[Request], call: Any, answer: Any, statuses: Any = ()) -> int:
    """Each request that the call completes gets its status, even if a signal's handler raises."""
    if not all(isinstance(request, Request) for request in requests):
        raise TypeError("expected requests, as calls with wait=False return them")
    if len(set(map(id, requests))) < len(requests):  # The library cannot tell those apart that are complete.
        raise ArgumentError("a request is in the list twice; nothing was done")
    ids = (ctypes.c_uint64 * len(requests))(*(_REPORTED if one._was_reported else one._handle.id for one in requests))
    waiting = Attempts(call, ids, len(ids), answer)
    try:
        return waiting.repeat_while(None, *[TIMEOUT] * bool(_c.open_pools))
    finally:
        for request, now, status in zip(requests, ids, statuses if any(statuses) else itertools.repeat(waiting.status)):
            request._was_reported = now == _REPORTED
            if request._handle.id and now in (0, _REPORTED):
                request._last_status.append(with_message(status) if status else OK)
                request._handle.id = 0
