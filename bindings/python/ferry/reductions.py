"""NumPy's reductions, over all axes or some. Each is collective. Over all axes the result is a number on every rank.

NumPy itself checks the arguments and chooses the type, on an array with at most one element. The bits depend on the
tiles, but not on who has failed.
"""

from __future__ import annotations

import functools
import math
from typing import Any, Callable

import numpy as np

from . import arithmetic, contraction, rearranging
from .agreement import require_agreement
from .arithmetic import Block, describe
from .rearranging import axis_of, generated, indices_of
from .tiled_array import Blueprint, TiledArray
from .tiling import blocks_of
from .values import type_of_sums

Function = Callable[..., Any]
# What reduces a block, and what joins the results of blocks.
JOINED_BY: dict[Function, np.ufunc] = {
    np.sum: np.add, np.nansum: np.add, np.count_nonzero: np.add, np.prod: np.multiply, np.nanprod: np.multiply,
    np.max: np.maximum, np.min: np.minimum, np.fmax.reduce: np.fmax, np.fmin.reduce: np.fmin,
    np.any: np.logical_or, np.all: np.logical_and}


def reduced(function: Function, a: TiledArray, axis: Any = None, dtype: Any = None, keepdims: bool = False) -> Any:
    """function(a, axis, ...), for one of JOINED_BY."""
    options = {} if dtype is None else {"dtype": np.dtype(dtype)}
    sample = np.asarray(function(_sample_of(a), axis=axis, keepdims=True, **options))
    axes, join, keepdims = _axes_of(axis, a.ndim), JOINED_BY[function], bool(keepdims)
    name = function.__name__ if function.__name__ != "reduce" else join.__name__
    description = name, {"axis": axes, "dtype": sample.dtype, "keepdims": keepdims}
    if len(axes) == a.ndim and not keepdims:
        if not a.size:
            require_agreement(describe(*description, a))
            return sample.reshape(())[()]
        return arithmetic.reduction(description, lambda block: np.asarray(function(block, axis=None, **options))[()], a,
                                    like=a, combine=join)
    if function is np.sum and a._tiling.present is not None and a.size and not options and not keepdims:
        return contraction.sum_over(a, axes)  # It passes over absent tiles.

    wide = type_of_sums(sample.dtype)

    def of_block(block: Any) -> Any:
        if wide != sample.dtype:
            return function(block.astype(sample.dtype).astype(wide), axis=axes, keepdims=True)
        return function(block, axis=axes, keepdims=True, **options)

    if a.size and any(a._tiling.grid[each] > 1 for each in axes):  # First each rank reduces the tiles that it has.
        bounds = {each: sorted({*a._tiling.starts[each], a.shape[each]}) for each in axes}
        a = _folded(description, a, bounds, of_block, join, wide, keepdims=True)
        of_block = functools.partial(join.reduce, axis=axes, keepdims=True, dtype=wide)
    return _folded(description, a, {each: [0, a.shape[each]] for each in axes}, of_block, join, sample.dtype, keepdims)


def _folded(description: tuple[Any, ...], a: TiledArray, bounds: dict[int, list[int]], of_block: Function,
            join: np.ufunc, dtype: np.dtype[Any], keepdims: bool) -> Any:
    """Along each axis in `bounds`, the result has one element for each stretch between two of those."""
    kept = [axis for axis in range(a.ndim) if keepdims or axis not in bounds]

    def values_of(block: Block, source: Any) -> Any:
        sides = {**dict.fromkeys(bounds, slice(0, 1)), **dict(zip(kept, block))}
        region = [slice(bounds[axis][side.start], bounds[axis][side.stop]) if axis in bounds else side
                  for axis, side in sorted(sides.items())]
        most = max(1, arithmetic.BLOCK // math.prod(rearranging.lengths_of(block)))
        stretches = (dict(zip(bounds, cut)) for cut in blocks_of(tuple(region[axis] for axis in bounds), most))
        terms = (of_block(source.get((*(stretch.get(axis, side) for axis, side in enumerate(region)), ...)))
                 for stretch in stretches)
        return np.asarray(functools.reduce(join, terms)).astype(dtype).reshape(rearranging.lengths_of(block))

    shape = [len(bounds[axis]) - 1 if axis in bounds else a.shape[axis] for axis in kept]
    blueprint = Blueprint(shape, dtype, tile=[1 if axis in bounds else a.tile[axis] for axis in kept])
    return generated(description, blueprint.derived_from(a._tiling), values_of, a)


def _sample_of(a: TiledArray) -> Any:
    if a.dtype.kind not in "biufc":
        raise TypeError(f"only numbers can be reduced, and not {a.dtype}: work on a.local_tiles()")
    return np.ones([min(length, 1) for length in a.shape], a.dtype)


def _axes_of(axis: Any, ndim: int) -> tuple[int, ...]:
    if axis is None or not ndim:
        return tuple(range(ndim))
    return tuple(sorted(axis_of(each, ndim) for each in (axis if isinstance(axis, tuple) else [axis])))


def _begun(function: Function, a: TiledArray, axis: Any, **options: Any) -> tuple[np.dtype[Any], int]:
    """Begins a reduction of several steps. Gives the type of its result, and how many elements go into each."""
    dtype = np.asarray(function(_sample_of(a), axis=axis, **options)).dtype
    axes = _axes_of(axis, a.ndim)
    require_agreement(describe(function.__name__, a, {**options, "axis": axes, "dtype": dtype}))
    return dtype, math.prod(a.shape[each] for each in axes)


def _finished(function: Function, x: Any) -> Any:
    return arithmetic.elementwise(function, x, like=x) if isinstance(x, TiledArray) else function(np.asarray(x))[()]


def _quotient(total: Any, count: float, dtype: np.dtype[Any]) -> Any:
    def divide(x: Any) -> Any:
        return np.asarray(x / np.full([1] * x.ndim, count, np.result_type(x.real.dtype, float))).astype(dtype)

    return _finished(divide, total)


def mean(a: TiledArray, axis: Any = None, dtype: Any = None, *, keepdims: bool = False) -> Any:
    result, count = _begun(np.mean, a, axis, dtype=dtype, keepdims=bool(keepdims))
    wide = type_of_sums(result) if dtype is None else result
    return _quotient(reduced(np.sum, a, axis, wide, keepdims), count, result)


def var(a: TiledArray, axis: Any = None, dtype: Any = None, *, ddof: float = 0, keepdims: bool = False,
        is_root: bool = False) -> Any:
    """Or, as its root, std()."""
    if dtype is not None:
        raise TypeError("var() and std() of a global array take no `dtype`: convert it first, with a.astype(dtype)")
    result, count = _begun(np.std if is_root else np.var, _with_axes(a), axis, keepdims=bool(keepdims))
    require_agreement({"ddof": ddof})
    squares = arithmetic.elementwise(lambda x, middle: _squares(x - middle), a, mean(a, axis, keepdims=True), like=a)
    total = reduced(np.sum, squares, axis, type_of_sums(result), keepdims)
    variance = _quotient(total, max(count - ddof, 0), result)
    return _finished(np.sqrt, variance) if is_root else variance


def _with_axes(a: TiledArray) -> TiledArray:
    if not a.ndim:
        raise TypeError("a global array without dimensions is no operand: read it first, with a[()]")
    return a


def _squares(x: Any) -> Any:
    return x.real * x.real + x.imag * x.imag if x.dtype.kind == "c" else x * x


def position(function: Function, a: TiledArray, axis: Any = None, *, keepdims: bool = False) -> Any:
    """np.argmax or np.argmin. As there, it finds the first, and a NaN wins."""
    dtype, count = _begun(function, _with_axes(a), axis, keepdims=bool(keepdims))
    best = reduced(np.max if function is np.argmax else np.min, a, axis, keepdims=True)

    def candidates(block: Block, *sources: Any) -> Any:
        values, sought = arithmetic.parts(sources, block)
        indices = indices_of(block)
        places = np.ravel_multi_index(indices, a.shape) if axis is None else indices[axis]
        return np.where((values == sought) | (values != values), places, count)

    places = generated(("positions",), Blueprint(a.shape, dtype, tile=a.tile), candidates, a, best)
    return reduced(np.min, places, axis, keepdims=keepdims)


def trace(a: TiledArray, offset: int = 0, axis1: int = 0, axis2: int = 1, dtype: Any = None) -> Any:
    np.zeros(1, a.dtype).sum(dtype=dtype)
    return reduced(np.sum, rearranging.diagonal(a, offset, axis1, axis2, is_sealed=False), -1, dtype)


def norm(x: TiledArray, ord: Any = None, axis: Any = None, keepdims: bool = False) -> Any:
    """The Euclidean or Frobenius norm."""
    axis_count = x.ndim if axis is None else np.size(axis)
    if ord is not None and (ord, axis_count) not in ((2, 1), ("fro", 2)):
        raise TypeError(f"a global array has only the Euclidean and Frobenius norms, and no ord={ord!r}: "
                        "use abs(a).sum(axis), abs(a).max(), or ferry.linalg.lowest_eigenpairs()")
    if axis is None and not keepdims:
        return np.sqrt(arithmetic.reduction("norm", _sum_of_squares, x, like=x))
    _begun(np.linalg.norm, x, axis, keepdims=bool(keepdims))
    squares = arithmetic.elementwise(lambda block: _squares(_inexact(block)), x, like=x)
    return _finished(np.sqrt, reduced(np.sum, squares, axis, keepdims=keepdims))


def _inexact(block: Any) -> Any:
    return block if block.dtype.kind in "fc" else block.astype(float)


def _sum_of_squares(block: Any) -> Any:
    block = _inexact(block)
    return np.vdot(block, block).real
