"""A rank takes part in a collective even if its own call raises first.

The others would otherwise wait for it, or take its next collective for this one. So whatever is raised before the call
has reached the library, the rank enters a round that is refused: it keeps its own error, and they get ArgumentError.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import inspect
import numbers
import threading
from typing import Any, Callable, TypeVar, cast

import numpy as np

from ._c import COLLECTIVES, Address, Handle, lib
from .errors import Expelled, GaveUp, RanksFailed, TaskError, Timeout, Unreachable
from .patience import persist

Call = TypeVar("Call", bound=Callable[..., Any])
# After a timeout the rank may still make the call again. With the others it is to exit, or every rank has them.
_NO_MISTAKES = Unreachable, Timeout, Expelled, GaveUp, RanksFailed, TaskError
_CONTAINERS = list, tuple, set, frozenset, range, np.ndarray
_NOBODY = -1


class _Entered(threading.local):
    rounds = 0


_entered = _Entered()


def refused_together(call: Call) -> Call:
    """Decorates a collective of the whole job, or of the ranks in its parameter `group`."""
    parameters = inspect.signature(call).parameters
    positions = sum(parameter.kind is parameter.POSITIONAL_OR_KEYWORD for parameter in parameters.values())

    def refuse(arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        if "group" not in parameters:
            return _refuse_among(None)
        strays = *arguments[positions:], *(value for name, value in options.items() if name not in parameters)
        _refuse_among(options.get("group", next(filter(_is_a_group, strays), None)))

    return _voting(call, refuse)


def refused_by_its_team(call: Call) -> Call:
    """Decorates a collective of the ranks that share the segments in its arguments. With none, that is the job."""
    def refuse(arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        if (handle := _first_handle([arguments, options])) is None:
            return _refuse_among(None)
        persist(lib.ferry_save, handle, None)

    return _voting(call, refuse)


def _voting(call: Call, refuse: Callable[[tuple[Any, ...], dict[str, Any]], None]) -> Call:
    @functools.wraps(call)
    def entering(*arguments: Any, **options: Any) -> Any:
        before = _entered.rounds
        try:
            return call(*arguments, **options)
        except Exception as error:
            if _entered.rounds == before and not isinstance(error, _NO_MISTAKES):
                refuse(arguments, options)
            raise
    return cast(Call, entering)


def _refuse_among(group: Any) -> None:
    """ferry.h says, at ferry_alloc_group, how the others hear of a group that is malformed."""
    if group is None:
        persist(lib.ferry_allreduce, None, 1, 0, 0)
    else:
        ranks = _ranks_in(group)
        persist(lib.ferry_allreduce_group, (ctypes.c_int * len(ranks))(*ranks), len(ranks), None, 1, 0, 0)


def _ranks_in(group: Any) -> list[int]:
    """As far as they can be made out. What lies in remote memory is not read."""
    def rank_of(member: Any) -> int:
        with contextlib.suppress(ValueError, OverflowError):
            if isinstance(member, (numbers.Real, str)) and 0 <= float(member) < lib.ferry_size():
                return int(float(member))
        return _NOBODY

    return list(map(rank_of, group)) if isinstance(group, _CONTAINERS) and np.iterable(group) else []


def _is_a_group(stray: Any) -> bool:
    """Whether an argument that fits no parameter was meant as `group`."""
    ranks = _ranks_in(stray)
    return _NOBODY not in ranks and lib.ferry_rank() in ranks and 1 < len(set(ranks)) == len(ranks)


def _first_handle(contents: Any) -> Handle | None:
    """The contents may hold themselves."""
    left, seen = [contents], set()
    while left:
        if id(item := left.pop()) in seen:
            continue
        seen.add(id(item))
        if isinstance(item, (Handle, Address)):
            return cast(Handle, getattr(item, "segment", item))
        if type(item).__module__.startswith("ferry."):
            left += [getattr(item, name, None) for name in ("_handle", "_address", "_segment")]
        elif isinstance(item, (list, tuple, set, frozenset, dict)):
            left += reversed(list(item.values() if isinstance(item, dict) else item))
    return None


def _counted(collective: Callable[..., int]) -> Callable[..., int]:
    def call(*arguments: Any) -> int:
        _entered.rounds += 1
        return collective(*arguments)
    return call


for _name in {*COLLECTIVES, "saved_open"}:
    setattr(lib, "ferry_" + _name, _counted(getattr(lib, "ferry_" + _name)))
