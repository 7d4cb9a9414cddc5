"""Calls that move elements: parts, new shapes, diagonals and joins. Each is collective, and built on compute().

Where NumPy gives a view, these give a sealed copy, since a store into it would not reach the array that it came from.
"""

from __future__ import annotations

import itertools
import math
import operator
from typing import Any, Callable, Iterator, Sequence

import numpy as np

from . import arithmetic, job, own_work, statements
from .agreement import require_agreement
from .arithmetic import Block, describe, evenly, operand, settled
from .bad_calls import refused_together
from .late_warnings import after_the_work
from .selection import Selection
from .shortage import whole
from .tiled_array import Blueprint, TiledArray
from .values import NoValue, assigned


def ghost(shape: Sequence[int]) -> Any:
    """An array whose elements take no room. On it NumPy checks a call's arguments, and gives the result's shape."""
    return np.empty(shape, np.dtype([]))


def axis_of(axis: Any, ndim: int) -> int:
    """Counted from the first, or NumPy's AxisError."""
    ghost([1] * ndim).swapaxes(axis, axis)
    return operator.index(axis) % ndim


def lengths_of(block: Block) -> list[int]:
    return [side.stop - side.start for side in block]


def indices_of(block: Block) -> tuple[Any, ...]:
    """For each axis the block's indices along it, which broadcast against each other."""
    return np.ix_(*(np.arange(side.start, side.stop) for side in block))


def generated(description: tuple[Any, ...], blueprint: Blueprint, values_of: Callable[..., Any], *sources: Any,
              cut: Callable[[Block], Iterator[Block]] | None = None) -> Any:
    """A new array, in which each block is values_of(block, *sources). That may read any part of the sources."""
    result = blueprint.made(describe(*description, *sources), zeroed=False)
    readable = [settled(x) if isinstance(x, TiledArray) else x for x in sources]
    arithmetic.compute(result, lambda block: values_of(block, *readable), cut)
    return result


def _for_a_view(result: TiledArray, is_sealed: bool) -> Any:
    """One without axes is a number on every rank."""
    if not result.shape:
        return result.get(())
    if is_sealed:
        result.seal()
    return result


class Parts(NoValue):
    """`a.part[index]` is a[index] as a global array, and `a.part[index] = x` assigns to it. Both are collective, and
    take integers, slices, `...` and None."""

    _advice = "index it, as in a.part[1:, :]"
    __iter__ = NoValue._refuse

    def __init__(self, array: TiledArray) -> None:
        self._array = array

    def __getitem__(self, index: Any) -> Any:
        return _part_to_update(self._array, index) if statements.is_update_in_place() else part(self._array, index)

    def __setitem__(self, index: Any, values: Any) -> None:
        assign_part(self._array, index, values)


def _ranges_of(selection: Selection) -> list[range]:
    """In the order of the result, so they may run backwards."""
    return [chosen[flip] for chosen, flip in zip(selection.ranges, selection._flip)]


def _as_slice(chosen: range) -> slice:
    return slice(chosen.start, chosen.stop if chosen.stop >= 0 else None, chosen.step) if chosen else slice(0)


def _named(selection: Selection) -> dict[str, Any]:
    return {"the index": str([_as_slice(chosen) for chosen in _ranges_of(selection)]), "its shape": selection.shape}


def _long_axes(shape: Sequence[int]) -> list[int]:
    """A part has the same axes as the block that it selects, but for those of length 1."""
    return [axis for axis, length in enumerate(shape) if length != 1]


@after_the_work
@refused_together
def part(a: TiledArray, index: Any, *, is_sealed: bool = True) -> Any:
    selection = Selection(index, a.shape)

    def values_of(block: Block, source: Any) -> Any:
        ranges = _ranges_of(selection)
        for axis, own in zip(_long_axes(selection.block_shape), _long_axes(selection.shape)):
            ranges[axis] = ranges[axis][block[own]]
        return source.get((*map(_as_slice, ranges), ...)).reshape(lengths_of(block))

    result = generated(("part", _named(selection), is_sealed), evenly(selection.shape, a.dtype, a), values_of, a)
    return _for_a_view(result, is_sealed)


@after_the_work
def _part_to_update(a: TiledArray, index: Any) -> Any:
    """`a.part[index] += b` is three calls. Only the last tells of a death, since Python would drop those after it."""
    own_work.keep_silent()
    if isinstance(result := part(a, index, is_sealed=False), TiledArray):
        result._awaits_assignment = True
    return result


@after_the_work
@refused_together
def assign_part(a: TiledArray, index: Any, values: Any) -> None:
    selection = Selection(index, a.shape)
    values = values if isinstance(values, TiledArray) else assigned(values, a.dtype)
    if np.broadcast_shapes(selection.shape, values.shape) != selection.shape:
        raise ValueError(f"the shape {values.shape} does not fit into {selection.shape}")
    require_agreement(describe("assign to a part", a, _named(selection), values))
    if isinstance(values, TiledArray):  # A share could not be done again if it read what it writes.
        values = part(a, ..., is_sealed=False) if values is a else settled(values)

    def piece_in(block: Block) -> tuple[tuple[Any, ...], Any] | None:
        """The index of what the part has in this block of `a`, and the values for that."""
        ranges = _ranges_of(selection)
        cuts = [_positions_within(chosen, side) for chosen, side in zip(ranges, block)]
        if not all(lengths_of(tuple(cuts))):
            return None
        own = list(whole(selection.shape))
        for axis, position in zip(_long_axes(selection.block_shape), _long_axes(selection.shape)):
            own[position] = cuts[axis]
        piece = np.broadcast_to(arithmetic.parts([values], tuple(own))[0], lengths_of(tuple(own)))
        return (*(_as_slice(chosen[cut]) for chosen, cut in zip(ranges, cuts)), ...), piece.reshape(
            lengths_of(tuple(cuts)))

    arithmetic.store_pieces(a, None, piece_in)


def _positions_within(chosen: range, side: slice) -> slice:
    """Of those indices in the range that lie in the side."""
    first, end = (side.start, side.stop) if chosen.step > 0 else (side.stop - 1, side.start - 1)
    return slice(*(min(len(range(chosen.start, bound, chosen.step)), len(chosen)) for bound in (first, end)))


@after_the_work
@refused_together
def reshaped(a: TiledArray, shape: Sequence[int], *, is_sealed: bool = True) -> Any:
    """Each tile of the result is one run of elements in C order, so it takes few gets."""
    tile, room = [], -(-a.size // job.size())
    for axis, length in enumerate(shape):
        tile.append(max(1, min(length, -(-room // max(1, math.prod(shape[axis + 1:]))))))
        if math.prod(shape[axis + 1:]) > room:
            tile[-1] = 1

    def run_of(block: Block) -> range:
        start = sum(side.start * math.prod(shape[axis + 1:]) for axis, side in enumerate(block))
        return range(start, start + math.prod(lengths_of(block)))

    def cut(region: Block) -> Iterator[Block]:
        run = run_of(region)
        for start in run[::arithmetic.BLOCK]:
            yield from _boxes(start, min(start + arithmetic.BLOCK, run.stop), shape)

    def values_of(block: Block, source: Any) -> Any:
        run = run_of(block)
        readings = [source.get((*box, ...), wait=False) for box in _boxes(run.start, run.stop, a.shape)]
        return np.concatenate([reading.wait().ravel() for reading in readings]).reshape(lengths_of(block))

    result = generated(("reshape", is_sealed), Blueprint(shape, a.dtype, tile=tile), values_of, a, cut=cut)
    return _for_a_view(result, is_sealed)


def _boxes(start: int, stop: int, shape: Sequence[int]) -> Iterator[Block]:
    """The blocks that hold these elements, counted in C order. There are at most two for each axis."""
    if not shape:
        yield ()
    while shape and start < stop:
        inner = math.prod(shape[1:])
        row, offset = divmod(start, inner)
        if not offset and (rows := (stop - start) // inner):
            yield slice(row, row + rows), *whole(shape[1:])
            start += rows * inner
        else:
            end = min(stop - row * inner, inner)
            yield from ((slice(row, row + 1), *box) for box in _boxes(offset, end, shape[1:]))
            start += end - offset


@after_the_work
@refused_together
def diagonal(a: TiledArray, offset: int = 0, axis1: int = 0, axis2: int = 1, *, is_sealed: bool = True) -> Any:
    shape = ghost(a.shape).diagonal(offset, axis1, axis2).shape
    offset, first, second = operator.index(offset), axis_of(axis1, a.ndim), axis_of(axis2, a.ndim)

    def values_of(block: Block, source: Any) -> Any:
        *others, along = indices_of(block)
        index, rest = {first: along + max(-offset, 0), second: along + max(offset, 0)}, iter(others)
        return source.get(tuple(index[axis] if axis in index else next(rest) for axis in range(a.ndim)))

    named = {"offset": offset, "axis1": first, "axis2": second}
    result = generated(("diagonal", named, is_sealed), evenly(shape, a.dtype, a), values_of, a)
    return _for_a_view(result, is_sealed)


def diag(v: TiledArray, k: int = 0) -> Any:
    if v.ndim == 2:
        return diagonal(v, k)
    if v.ndim != 1:
        raise ValueError(f"diag() takes a vector or a matrix, and not the shape {v.shape}")

    def values_of(block: Block, source: Any) -> Any:
        values = np.zeros(lengths_of(block), v.dtype)
        rows, columns = np.nonzero(np.subtract(*indices_of(block)) == -k)
        values[rows, columns] = source.get(np.minimum(rows + block[0].start, columns + block[1].start))
        return values

    k = operator.index(k)
    return generated(("diag", {"k": k}), evenly([len(v) + abs(k)] * 2, v.dtype, v), values_of, v)


def triangle(function: Callable[..., Any], m: TiledArray, k: int = 0) -> Any:
    """np.tril or np.triu."""
    if m.ndim < 2:
        raise ValueError(f"{function.__name__}() of a global array needs two axes: use np.outer(np.ones(len(a)), a)")

    def values_of(block: Block, source: Any) -> Any:
        return function(source.get(block), k + block[-2].start - block[-1].start)

    k = operator.index(k)
    blueprint = Blueprint(m.shape, m.dtype, tile=m.tile, present=m._tiling.present).derived_from(m._tiling)
    return generated((function.__name__, {"k": k}), blueprint, values_of, m)


def concatenate(arrays: Sequence[Any], axis: int = 0) -> Any:
    """The result has the tiles of the first global array, but stays uncut along the axis if that is."""
    if axis is None:
        raise TypeError("global arrays are joined along an axis: to join them flat, pass a.ravel() for each")
    arrays = list(map(operand, arrays))
    axis, model = axis_of(axis, arrays[0].ndim), next(x for x in arrays if isinstance(x, TiledArray))
    if len({(x.ndim, x.shape[:axis], x.shape[axis + 1:]) for x in arrays}) > 1:
        raise ValueError(f"the shapes {' and '.join(str(x.shape) for x in arrays)} may differ only along axis {axis}")
    starts = [0, *itertools.accumulate(x.shape[axis] for x in arrays)]
    shape, tile = list(model.shape), list(model.tile)
    shape[axis] = starts[-1]
    tile[axis] = int(max(np.max(tile[axis]), 1) if model._tiling.grid[axis] > 1 else max(starts[-1], 1))
    dtype = np.concatenate([np.empty(0, x.dtype) for x in arrays]).dtype

    def values_of(block: Block, *sources: Any) -> Any:
        sides = [slice(max(block[axis].start - start, 0), max(block[axis].stop - start, 0)) for start in starts]
        indices = [(*block[:axis], side, *block[axis + 1:]) for side in sides]
        return np.concatenate([x.get(index) if isinstance(x, TiledArray) else x[index]
                               for x, index in zip(sources, indices)], axis)

    return generated(("concatenate", {"axis": axis}), Blueprint(shape, dtype, tile=tile), values_of, *arrays)


def stack(arrays: Sequence[Any], axis: int = 0) -> Any:
    arrays = list(map(operand, arrays))
    if len({x.shape for x in arrays}) > 1:
        raise ValueError(f"the shapes {' and '.join(str(x.shape) for x in arrays)} differ")
    shape = np.expand_dims(ghost(arrays[0].shape), operator.index(axis)).shape
    require_agreement(describe("stack", {"axis": axis}, *arrays))
    return concatenate([reshaped(x, shape, is_sealed=False) if isinstance(x, TiledArray) else x.reshape(shape)
                        for x in arrays], axis)
