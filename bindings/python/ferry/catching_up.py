"""How the copies of open blocks get other ranks' writes. blocks.py says when they must.

These calls wait out a silent node. The program has not made them, so a refusal would have it repeat a call that is done,
or a statement that may be half done. A block that another thread has just ended needs nothing.
"""

import os
import threading

from ._c import lib
from .errors import Expelled, Lost, check, class_of, with_message
from .patience import persist_even_without_memory

FLAG_BYTES = 4096  # A longer read is taken for data. To catch up after each would fetch a block once for every tile.

open_copies: dict = {}  # By the array's id: each Copy that the library may still write to.


class Copy:
    def __init__(self, array, segment):
        self.array, self.segment = array, segment
        self.start = array.ctypes.data
        self.failure = None  # The status that says why it can never catch up.
        self.lock = threading.RLock()  # Held while it is fetched.
        self.is_being_freed = False  # A get that overlaps that may bring any bytes.

    def catch_up_part(self, first, end):
        """Between those addresses. It may be a flag, and then the others follow."""
        self._catch_up(lib.ferry_access_refresh_part, first - self.start, end - self.start)
        self.raise_failure()
        after_read(self.array)

    def raise_failure(self):
        if self.failure:
            check(self.failure)

    def _catch_up(self, *call):
        status = persist_even_without_memory(self._fetch, *call)
        if class_of(status) in (Lost, Expelled):
            self.failure = with_message(status)

    def _fetch(self, call, *arguments):
        with self.lock:
            return 0 if self.is_being_freed else call(self.start, *arguments)


def after_read(values):
    """After a get or an atomic has fetched them."""
    if open_copies and values.nbytes <= FLAG_BYTES:
        catch_up(thorough=False, but=values)


def catch_up(*, thorough=True, but=None):
    """A block whose memory is gone hears of that at its next use, and at its end."""
    for copy in [copy for copy in list(open_copies.values()) if copy.array is not but]:
        copy._catch_up(lib.ferry_access_refresh, thorough)


def _with_copies_at_rest(call):
    """For ferry_free, and for ferry_finalize, which names no segment. Other threads may go on using the blocks."""
    def freeing(*segment):
        copies = [copy for copy in list(open_copies.values()) if not segment or copy.segment == segment[0].id]
        try:
            for copy in copies:
                copy.is_being_freed = True
                with copy.lock:
                    pass
            return call(*segment)
        finally:
            for copy in copies:
                copy.is_being_freed = False
    return freeing


def _release_in_child():
    for copy in open_copies.values():
        copy.lock = threading.RLock()


lib.ferry_free, lib.ferry_finalize = map(_with_copies_at_rest, (lib.ferry_free, lib.ferry_finalize))
os.register_at_fork(after_in_child=_release_in_child)
