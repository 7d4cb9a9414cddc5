"""How long a call that waits out a silent node goes on, and what it says meanwhile.

A silent node is back or expelled after FERRY_EXPEL. But nothing ends the wait for a rank that is stopped in a write, or
for a job that cannot expel anybody. So FERRY_GIVE_UP does. It does not run while a repair advances.
"""

import logging
import os
import re
import time

from ._c import lib, open_pools
from .errors import NO_MEMORY, TIMEOUT, UNREACHABLE, GaveUp

_UNITS = {"us": 1e-6, "ms": 1e-3, "s": 1, "min": 60, "h": 3600}


class Patience:
    """For one wait. Time for which this process was itself stopped counts as one timeout at most."""

    def __init__(self):
        self._since = self._said_at = time.monotonic()
        self._waited = 0.0

    def bear(self, reason=None):
        """After a call has timed out, and before it is made again. By default the reason is the library's."""
        reason = reason or lib.ferry_last_error().decode(errors="replace")
        timeout, now = _seconds("FERRY_TIMEOUT", 10), time.monotonic()
        self._waited += min(now - self._since, timeout)
        self._since = now
        if lib.ferry_has_given_up():
            raise GaveUp(f"gave up after FERRY_GIVE_UP: {reason}") from None
        if lib.ferry_was_only_queued():
            self._waited = 0.0
        expel = _seconds("FERRY_EXPEL", 4 * _seconds("FERRY_LEASE", 0))
        if self._waited >= _seconds("FERRY_GIVE_UP", max(300, 4 * expel)):
            raise GaveUp(f"gave up after {self._waited:.3g} s (FERRY_GIVE_UP): {reason}") from None
        if now - self._said_at >= timeout / 2:
            self._said_at = now
            logging.getLogger("ferry").warning("ferry: rank %d still waits: %s", lib.ferry_rank(), reason)


def persist(call, *arguments):
    """For calls that may be repeated whichever way they timed out."""
    patience = Patience()
    while (status := call(*arguments)) in (UNREACHABLE, TIMEOUT):
        patience.bear()
    return status


def persist_even_without_memory(call, *arguments):
    """For calls that the program has not made, and so could not make again."""
    patience = Patience()
    while (status := call(*arguments)) in (UNREACHABLE, TIMEOUT, NO_MEMORY):
        patience.bear()
        time.sleep(0.01)
    return status


def persist_in_a_pool(call, *arguments):
    """A pool needs no recovery code, and an exception would hand a task back to ranks that meet the same silence."""
    return persist(call, *arguments) if open_pools else call(*arguments)


def _seconds(setting, default):
    """The library has checked the setting already."""
    match = re.fullmatch(r"\s*(\S*[0-9.])\s*(us|ms|s|min|h)\s*", os.environ.get(setting, ""))
    return float(match[1]) * _UNITS[match[2]] if match else default
