"""Whether any rank may have written anything.

The rounds of the package's own calls say whether a rank has written since the last of them. If one has, an era ends. So
what a rank has read in this era is still there, as of the last such round, unless a rank has failed.
"""

from __future__ import annotations

current = object()
_last_write, _announced = object(), object()  # Each is only stored, so threads and signal handlers lose no write.


def note_write() -> None:
    """Before a write and after it, since another thread may begin a round in between."""
    global _last_write
    _last_write = object()


def has_written() -> bool:
    return _last_write is not _announced


class Round:
    """It takes `vote` along. Unless end() gets the highest of those, as after an exception, the era is over."""

    def __init__(self) -> None:
        global current
        self._write, self._era = _last_write, current
        self.vote = int(self._write is not _announced)
        current = object()

    def end(self, outcome: int) -> None:
        global current, _announced
        _announced = self._write
        if not outcome:
            current = self._era
