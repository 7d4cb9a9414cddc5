"""Telling another rank that its data has come, and waiting to be told. docs/signals.md has examples."""

from __future__ import annotations

import ctypes
import math
import time
from typing import TYPE_CHECKING, Any, cast

import numpy as np
from numpy.typing import ArrayLike

from . import _c
from ._c import lib
from .attempts import Attempts
from .errors import TIMEOUT, UNREACHABLE, check
from .patience import Patience
from .request import run

if TYPE_CHECKING:
    from .remote import RemoteArray

_ANY_RANK = -1
_COMPARISONS = ("==", "!=", ">", ">=", "<", "<=")
_SLICE = 0.2  # Seconds. Python runs a signal's handler only between calls into C.


class Signals:
    """Those methods of RemoteArray."""

    def put_signal(self, values: ArrayLike, signal: RemoteArray, value: int = 1, *, add: bool = False) -> None:
        """put(), and then sets `signal` to `value`, or adds that. Whoever sees the signal sees the values.
        `signal` is a view of one int64 on the same rank."""
        view = cast(Any, self)
        if not isinstance(signal, Signals) or cast(Any, signal).dtype != np.int64:
            raise TypeError(f"a signal is a view of one int64, such as flags[rank][0], and not {signal!r}")
        data = view._operand(values, view.shape)
        arguments = (view._address, view._pointer(data), view._patch(), signal._word(8),
                     _c.integer(value, ctypes.c_int64), bool(add))
        run(_put_signal, arguments, data, returns=False, wait=True)

    def wait_until(self, comparison: str, value: int, *, sender: int | None = None,
                   timeout: float | None = None) -> int:
        """Sleeps until this view of one int32 or int64 is "==", "!=", ">", ">=", "<" or "<=" `value`, and returns it.

        Raises Timeout after `timeout` seconds, and DeadRank once `sender` is dead. Without a sender, that is any rank
        whose death neither an exception of a collective nor failed_ranks() has shown yet."""
        view = cast(Any, self)
        if timeout is not None and not timeout >= 0:
            raise ValueError(f"timeout is 0 or more seconds, or None for no limit, and not {timeout}")
        if sender == _ANY_RANK:
            raise ValueError("there is no rank -1; None stands for any sender")
        arguments = (view._word(view.dtype.itemsize), _c.type_of(view.dtype), _c.choice(comparison, _COMPARISONS),
                     _c.integer(value, ctypes.c_int64), _ANY_RANK if sender is None else _c.integer(sender))
        left = math.inf if timeout is None else timeout
        deadline, seen = time.monotonic() + left, ctypes.c_int64()
        patience = Patience() if _c.open_pools else None
        while True:
            status = lib.ferry_wait_until(*arguments, min(left, _SLICE), seen)
            if status == UNREACHABLE and patience:
                patience.bear()
            elif status != TIMEOUT or left <= _SLICE:
                check(status)
                return seen.value
            left = max(deadline - time.monotonic(), 0)

    def try_lock(self) -> bool:
        """As lock(), but returns False at once if a live rank holds the mutex, and otherwise True."""
        word, taken = cast(Any, self)._word(8), ctypes.c_int()
        locking = Attempts(lib.ferry_try_lock, word, taken)
        try:
            status = locking.repeat_while(None, *[UNREACHABLE] * bool(_c.open_pools))
        except BaseException:
            if taken.value:
                check(Attempts(lib.ferry_unlock, word).insist_while(None, UNREACHABLE, TIMEOUT))
            raise
        return bool(check(status, bool(taken.value)))


def _put_signal(*arguments: object) -> int:
    """It has no use for the request that run() passes last."""
    return cast(int, lib.ferry_put_signal_strided(*arguments[:-1]))


def dead_ranks() -> list[int]:
    """The ranks that have no process in the job, as far as this node has heard. Other ranks may differ."""
    return [rank for rank in range(lib.ferry_size()) if lib.ferry_rank_dead(rank)]
