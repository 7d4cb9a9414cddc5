"""Lets any collective free the global arrays that have been dropped. unused.py does that, and lies above them all.

A collective of the library takes no further round unless a rank has dropped one since the ranks last compared notes.
Nor does it if a rank has entered it from compiled code, which would not follow.
"""

from __future__ import annotations

import functools
from typing import Any, Callable, Protocol, TypeVar, cast

from . import own_work
from ._c import AGAINST, lib, open_pools
from .errors import Inexact, Lost, NoMemory, held
from .late_warnings import postpone

Call = TypeVar("Call", bound=Callable[..., Any])


class Collector(Protocol):
    def is_watching(self) -> bool:
        """Whether there are any global arrays. All ranks say the same."""

    def has_dropped(self, least_bytes: int = 0) -> bool:
        """Whether this rank has, since the last collection, and holds so many of their bytes."""

    def collect(self) -> bool:
        """Collective, and raises no warning. Whether ranks have failed meanwhile."""


collector: Collector  # Set by unused.py.


def then_tidying(call: Call) -> Call:
    """Decorates a collective of the library that gives a verdict on failed ranks, and can be made twice."""
    return _tidying(call, repeats=True)


def once_then_tidying(call: Call) -> Call:
    """Decorates any other, if the program makes it."""
    return _tidying(call, repeats=False)


def _tidying(call: Call, repeats: bool) -> Call:
    @functools.wraps(call)
    def whole(*arguments: Any, **options: Any) -> Any:
        if held.warnings is not None:
            return call(*arguments, **options)
        if not repeats:
            own_work.before_telling_call()
        if not collector.is_watching():
            return call(*arguments, **options)
        warning = None
        lib.ferry_swap_wish(AGAINST if open_pools else collector.has_dropped())  # Others may end a pool elsewhere.
        try:
            try:
                return call(*arguments, **options)
            except (Inexact, Lost) as raised:
                warning = type(raised)(*raised.args)
                raise
            finally:  # One rank alone may have an exception.
                if (has_collected := lib.ferry_swap_wish(AGAINST)) and collector.collect():
                    lib.ferry_report_again()
                    if repeats:  # It raises, with a result that lacks just the ranks that failed_ranks() now lists.
                        if warning:
                            postpone(warning)
                        call(*arguments, **options)
        except NoMemory:  # It has changed nothing, and there may be room now.
            if not has_collected:
                raise
        return call(*arguments, **options)
    return cast(Call, whole)
