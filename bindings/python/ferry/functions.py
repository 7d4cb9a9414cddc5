"""Plain functions of global arrays: element by element, and who owns what."""

from __future__ import annotations

import operator
from typing import Any, Callable

import numpy as np

from . import arithmetic, job
from .bad_calls import refused_together
from .global_array import GlobalArray
from .late_warnings import after_the_work
from .selection import Selection


@after_the_work
@refused_together
def elementwise(function: Callable[..., Any], *operands: Any) -> GlobalArray:
    """Collective. A new global array of function(*operands), such as np.exp or `lambda x, y: x / (1 + y)`.

    An operand is a global array, or a number or local array that is the same on every rank. The function is given
    copies of matching blocks of them, perhaps more than once, and first empty ones to learn the type. It must
    treat each element by itself. A tile that is absent from all arrays stays so, if the function makes zero of zeros.
    """
    arrays = [operand for operand in operands if isinstance(operand, GlobalArray)]
    if not callable(function) or not arrays:
        raise TypeError("elementwise() takes a function, and then its operands, with a global array among them")
    if isinstance(function, np.ufunc) and function.nin != len(operands):  # NumPy would store into the next.
        raise TypeError(f"{function.__name__} takes {function.nin} operand(s), and not {len(operands)}")
    applied: Any = function if isinstance(function, np.ufunc) else _on_copies(function, operands)
    result: GlobalArray = arithmetic.elementwise(applied, *operands, like=max(arrays, key=lambda array: array.size))
    return result


def _on_copies(function: Callable[..., Any], operands: tuple[Any, ...]) -> Callable[..., Any]:
    """The function may work in place. A global operand's block is a copy already, but a local one's is a view."""
    def applied(*blocks: Any) -> Any:
        return function(*(block.copy() if isinstance(block, np.ndarray) and not isinstance(operand, GlobalArray)
                          else block for block, operand in zip(blocks, operands)))

    applied.__name__ = str(getattr(function, "__name__", ""))
    return applied


def owner_of(a: GlobalArray, index: Any) -> int | None:
    """The rank in whose memory the element a[index] lies, even if that rank has failed. None if its tile is absent."""
    selection = Selection(index, _global(a).shape)
    if selection.shape:
        raise IndexError(f"owner_of() takes one element: an integer for each axis of {a.shape}, and not {index!r}")
    holder, _ = a._tiling.locate([side.start for side in selection.ranges])
    return None if holder < 0 else int(a._owners[holder])


def tiles_of(a: GlobalArray, rank: int) -> list[tuple[slice, ...]]:
    """The index of each tile that lies in that rank's memory. Absent and empty tiles lie in none."""
    owners = _global(a)._owners
    if not 0 <= operator.index(rank) < job.size():
        raise ValueError(f"a job of {job.size()} ranks has no rank {rank}")
    return list(a._regions(owners.index(rank))) if rank in owners else []


def _global(a: Any) -> GlobalArray:
    if not isinstance(a, GlobalArray):
        raise TypeError(f"only a global array has owners, and not a {type(a).__name__}")
    return a
