"""Which elements an index with arrays in it selects, by NumPy's rules. No data moves here."""

from __future__ import annotations

from typing import Any, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .read_only import Collective

REDUCTIONS = {np.add: "sum", np.minimum: "min", np.maximum: "max"}


def has_arrays(index: Any) -> bool:
    for item in index if isinstance(index, tuple) else (index,):
        if isinstance(item, (list, tuple, range)) or getattr(item, "ndim", 0) > 0:
            return True
    return False


def integers(values: ArrayLike) -> NDArray[Any]:
    if np.ma.is_masked(values):
        raise IndexError("a masked element is no index")
    numbers = np.asarray(values)
    if numbers.size and numbers.dtype.kind not in "iu":
        raise IndexError(f"indices must be integers, and not {numbers.dtype}")
    return numbers


def coordinates(index: Any, shape: Sequence[int]) -> tuple[NDArray[np.intp], ...]:
    """For each axis, where along it each element of a[index] lies. It takes no memory for the other elements."""
    items, spans = _items_and_spans(index)
    if sum(spans) > len(shape):
        raise IndexError(f"too many indices for the shape {shape}")
    # Each axis is cut down to the coordinates that the index names, and NumPy selects from that.
    named: list[NDArray[np.intp]] = []
    rest: list[Any] = []  # The index, with the number of its axis in place of each array.
    for item, span in zip(items, spans):
        lengths = tuple(shape[len(named):][:len(shape) - sum(spans) if item is ... else span])
        if not span:
            named += map(np.arange, lengths)
            rest.append(item)
        elif isinstance(item, slice):
            named.append(np.arange(*item.indices(lengths[0])))
            rest.append(slice(None))
        elif _is_mask(item) and item.shape != lengths:
            raise IndexError(f"a mask of the shape {item.shape} does not fit axes of {lengths}")
        else:
            rest += range(len(named), len(named) + span)
            named += map(_within, item.nonzero() if _is_mask(item) else [item], lengths)
    if rest == list(range(len(shape))):
        return tuple(_broadcast(named))
    named += map(np.arange, shape[len(named):])

    def along(axis: int) -> NDArray[np.intp]:
        lengths = [1 if other in rest and other != axis else some.size for other, some in enumerate(named)]
        grid = np.broadcast_to(named[axis].reshape(-1, *[1] * (len(shape) - axis - 1)), lengths)
        return np.asarray(grid[tuple(np.arange(named[item].size).reshape(named[item].shape) * (item == axis)
                                     if isinstance(item, int) else item for item in rest)])

    return tuple(map(along, range(len(shape))))


def as_rows(index: Any, shape: Sequence[int]) -> tuple[tuple[Any, ...], range | None]:
    """If a[index] ends with a stretch of the last axis: an index for the other axes, and that. Else the whole index."""
    items, spans = _items_and_spans(index)
    unnamed, has_inner_dots = len(shape) - sum(spans), any(item is ... for item in items[:-1])
    if unnamed > 0 and not has_inner_dots:
        return items, range(shape[-1])
    if unnamed >= 0 and isinstance(items[-1], slice) and (columns := range(shape[-1])[items[-1]]).step == 1:
        return items[:-1], columns
    return items, None


def _items_and_spans(index: Any) -> tuple[tuple[Any, ...], list[int]]:
    """A span is the number of axes that an item names."""
    items = tuple(map(_as_array, index if isinstance(index, tuple) else (index,)))
    return items, [0 if item is None or item is ... else item.ndim if _is_mask(item) else 1 for item in items]


def _as_array(item: Any) -> Any:
    if item is None or item is ... or isinstance(item, slice):
        return item
    if isinstance(item, Collective) and getattr(item, "dtype", None) == bool:
        raise IndexError("a global mask would be fetched whole: use np.where(mask, x, a), or pass np.asarray(mask)")
    array = np.asanyarray(item)
    return np.asarray(array) if array.dtype == bool and array.ndim else integers(array)


def _is_mask(item: Any) -> bool:
    return isinstance(item, np.ndarray) and item.dtype == bool


def _within(numbers: NDArray[Any], length: int) -> NDArray[np.intp]:
    least, greatest = (int(numbers.min()), int(numbers.max())) if numbers.size else (0, -1)
    if least < -length or greatest >= length:
        raise IndexError(f"index {least if least < -length else greatest} is out of bounds for an axis of {length}")
    positions = np.asarray(numbers, np.intp)
    return np.where(positions < 0, positions + length, positions) if least < 0 else positions


def _broadcast(arrays: Sequence[NDArray[np.intp]]) -> Sequence[NDArray[np.intp]]:
    try:
        return np.broadcast_arrays(*arrays)
    except ValueError:
        raise IndexError(f"indices of the shapes {[array.shape for array in arrays]} do not go together") from None
