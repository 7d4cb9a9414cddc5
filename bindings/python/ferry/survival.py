"""Calls that carry on through failures, for the parts of the package that promise to need no recovery code.

Mirrored memory outlives its rank, and a silent node either returns or is expelled. So a wait that timed out is worth
repeating, as far as patience.py allows. The news that ranks have failed matters only to work that was shared out among
them: see own_work.py.
"""

from __future__ import annotations

import numpy as np

from . import job, own_work
from ._c import lib
from .errors import Inexact, Lost, RanksFailed, Timeout, Unreachable, check
from .late_warnings import after_the_work, hold
from .patience import Patience, persist


def survivors():
    """The ranks that the whole job's last collective has counted. Every rank has the same list."""
    if size := lib.ferry_size_if_whole():
        return list(range(size))
    return [rank for rank in range(job.size()) if not lib.ferry_went_without(rank, True)]


@after_the_work
def collective(call, *arguments, **options):
    """The result of a collective among the survivors. One that timed out has not been entered."""
    patience = Patience()
    while True:
        try:
            return call(*arguments, **options)
        except Timeout as timeout:
            patience.bear(timeout)
        except (Inexact, Lost) as warning:
            if (handle := getattr(warning.result, "_handle", None)) and not handle.id:
                raise  # It was the new segment itself that was lost.
            return hold(warning)
        except RanksFailed as failure:
            pass_over()
            result = failure.result
            break
    # A collective that reports failed ranks leaves Inexact to this.
    return collective(lambda: check(persist(lib.ferry_fence), result))


def pass_over():
    """A call here keeps the library's report from the program, so the calls that tell of failures still must."""
    check(lib.ferry_pass_over(False))


def require_no_news() -> None:
    """Collective. Raises RanksFailed as a barrier would, but bears all else as collective() does."""
    def news() -> RanksFailed | None:
        try:
            job.allreduce(np.empty(0), "min")  # A barrier could match one of the program's.
        except RanksFailed as failure:
            return RanksFailed(f"{failure}; their work may be half done, so nothing was written")
        return None

    own_work.keep_silent()  # The caller finishes through a later death.
    if failure := collective(news):
        raise failure


def started(operation, *arguments):
    """The Request of an operation, once the library has accepted it."""
    patience = Patience()
    while True:
        try:
            return operation(*arguments, wait=False)
        except Unreachable as timeout:
            patience.bear(timeout)


def finished(request):
    patience = Patience()
    while True:
        try:
            return request.wait()
        except Timeout as timeout:
            patience.bear(timeout)
