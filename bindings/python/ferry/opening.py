"""Keeps the ranks together when only some of them have passed bad arguments to a call that makes an array."""

import contextlib
from typing import Iterator

from . import job, unused
from .errors import Expelled, GaveUp, Lost, StateError, Unreachable


@contextlib.contextmanager
def checking_arguments() -> Iterator[None]:
    """For a call whose first collective is unused.agree_and_free. A rank that finds a fault enters that all the same,
    so the others hear that the calls differ, and do not take its next call for this one."""
    with job.reading_arguments():
        try:
            yield
        except (Expelled, GaveUp, Lost, Unreachable):  # None of these is a fault of the call.
            raise
        except Exception:
            with contextlib.suppress(ValueError, StateError):
                unused.agree_and_free("bad arguments")
            raise
