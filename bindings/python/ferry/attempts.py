"""Calls whose status must not get lost, since it says whether there is something to give back.

Python runs a signal's handler as soon as a call into C returns. If that raises, the status was never stored.
"""

import itertools

from .errors import OK, RANKS_FAILED, UNPROTECTED
from .patience import Patience


class Attempts:
    """One call, which may have to be made several times. patience.py says for how long."""

    def __init__(self, call, *arguments):
        self._call, self._arguments, self._statuses = call, arguments, [None]
        self._patience = None

    status = property(lambda self: self._statuses[-1])  # None before the first.
    is_done = property(lambda self: self.status == OK or self.status in range(UNPROTECTED, RANKS_FAILED + 1))

    def repeat_while(self, *statuses):
        while self.status in statuses:
            if self.status is None:
                self._patience = Patience()
            else:
                self._patience.bear()
            self._statuses.extend(itertools.starmap(self._call, [self._arguments]))  # No bytecode runs in between.
        return self.status

    def insist_while(self, *statuses):
        """Goes on through one interruption, and then raises it."""
        try:
            return self.repeat_while(*statuses)
        finally:
            self.repeat_while(*statuses)
