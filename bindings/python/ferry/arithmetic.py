"""Element-wise kernels and reductions on global arrays. All of it is collective, and happens once whoever fails.

Each rank works on the tiles that it holds, a block of bounded size at a time. No step writes to an array that it reads.
So a step can be run twice, and a failed rank's share is simply done again. A call takes two rounds, but a reduction
of small arrays usually one (ahead.py).

An operand is a global array, or a number or a local array that is the same on every rank. A new call is built on
elementwise(), update() or reduction(). One that moves elements, as transpose() does, is built on compute().
"""

from __future__ import annotations

import numbers
import weakref
from typing import Any, Callable, Iterator, Sequence

import numpy as np

from . import agreement, ahead, eras, job, sharing, shortage, survival
from .bad_calls import refused_together
from .late_warnings import after_the_work
from .reading import Reading
from .selection import Selection
from .sparsity import has_values
from .tiled_array import Blueprint, TiledArray
from .tiling import Tiling, blocks_of, even_tile
from .values import assigned, type_of_sums

BLOCK = 1 << 18  # Elements of a result that a rank works on at a time. They stay in its cache.
Block = tuple[slice, ...]
Kernel = Callable[..., Any]
_LOWEST = -2**63
_blueprints: weakref.WeakKeyDictionary[Tiling, dict[np.dtype[Any], Blueprint]] = weakref.WeakKeyDictionary()


@after_the_work
@refused_together
def elementwise(function: Kernel, *operands: Any, like: TiledArray, dtype: Any = None) -> Any:
    """A new array of function(*operands), which are broadcast. The function is given matching blocks, and first empty
    ones to learn the type. The result has the tiles of the first operand of its shape with absent ones, or else those
    of `like`, if that has its shape. NumPy must allow the cast to a `dtype`, as for a ufunc's `out`."""
    return _computed(function, operands, like, dtype)[0]


def _computed(function: Kernel, operands: Sequence[Any], like: TiledArray, dtype: Any,
              replacing: TiledArray | None = None) -> tuple[Any, bool]:
    """As elementwise(), and whether the result has changed memory with the array that it is `replacing`."""
    operands = tuple(x if isinstance(x, numbers.Number) else operand(x) for x in operands)
    if any(isinstance(x, TiledArray) and not x.shape for x in operands):  # Its value could decide the type.
        raise TypeError("a global array without dimensions is no operand: read it first, with a[()]")
    shapes = list(map(_shape, operands))
    shape = like.shape if {*shapes} - {()} == {like.shape} else np.broadcast_shapes(*shapes)
    samples = [np.empty(0, x.dtype) if has_axes else x for x, has_axes in zip(operands, shapes)]
    if not isinstance(sample := function(*samples), np.ndarray) or sample.shape != (0,):
        raise TypeError("the function must give one array, with an element for each element of its operands")
    operand(sample)
    if dtype is not None and dtype != sample.dtype:
        function(*samples, out=np.empty(0, dtype))  # NumPy checks the cast.
    dtype = sample.dtype if dtype is None else np.dtype(dtype)
    model = next((x for x in operands if _is_sparse(x) and x.shape == shape), like)
    present = _present_in(function, operands, model._tiling) if model.shape == shape else None
    if model.shape == shape and present is None:
        blueprint = _dense_blueprint(model._tiling, dtype)
    else:
        blueprint = (Blueprint(shape, dtype, present=present, tile=model.tile).derived_from(model._tiling)
                     if model.shape == shape else evenly(shape, dtype, model))

    def values(*blocks: Any) -> Any:
        return function(*blocks).astype(sample.dtype, casting="safe", copy=False)

    def store(holder: int) -> None:
        if is_quick and result._owners[holder] == job.rank():
            tiles = ahead.attempt(lambda *each: np.ascontiguousarray(values(*each), dtype), operands, result._tiling,
                                  result._owners, _part)
            if tiles is not None and ahead.put(result._name, tiles):
                return
        _store_share(result, holder, lambda block: values(*parts(sources, block)))

    description = describe(getattr(function, "__name__", ""), *operands, sample.dtype.str, replacing)
    result, may_swap, freeing = blueprint.begun(description, replacing=replacing, frees_later=True)
    # A function of the program's might change the tiles that are remembered.
    is_quick = (isinstance(function, np.ufunc) and model.shape == shape and _is_small(result._tiling, dtype, operands)
                and _are_alike(operands, result._tiling, result._owners))
    sources = _readable(operands, result._tiling, result._owners)
    if replacing is not None and may_swap:
        _follow_where_absent(result, function, operands)
        result._share_out(None, store, if_done=replacing._swapping_memory(result), freeing=freeing)
    else:
        result._share_out(None, store, freeing=freeing)
        _follow_where_absent(result, function, operands)
    return result, may_swap


def evenly(shape: Sequence[int], dtype: Any, *models: TiledArray) -> Blueprint:
    """For a result of a new shape. The tiles decide the bits of later sums, so they must not follow the survivors."""
    return Blueprint(shape, dtype, tile=even_tile(shape, job.size())).derived_from(*(a._tiling for a in models))


def _dense_blueprint(model: Tiling, dtype: np.dtype[Any]) -> Blueprint:
    """Checking its arguments would take longer than a small call's arithmetic."""
    known = _blueprints.setdefault(model, {})
    if dtype not in known:
        known[dtype] = Blueprint(model.shape, dtype, tile=model.tile).derived_from(model)
    return known[dtype]


@after_the_work
@refused_together
def update(a: TiledArray, ufunc: Kernel, *operands: Any) -> Any:
    """Does ufunc(*operands, out=a), through a second array. Otherwise nobody could tell which elements a failed rank
    had changed. Then the two change their memory, unless somebody knows `a` by its segment."""
    for other in operands:
        _require_room(a, other)
    result, has_swapped = _computed(ufunc, operands, a, a.dtype, replacing=a)
    with result._for_a_moment():
        if not has_swapped:
            assign(a, result)
    return a


@after_the_work
@refused_together
def reduction(name: Any, function: Kernel, *operands: Any, like: TiledArray, combine: np.ufunc = np.add) -> Any:
    """One number, on every rank. function(*blocks) gives one for matching blocks of the operands, which have the shape
    of `like`, and `combine` joins those. Its bits depend on the tiling, but not on who has failed. A sum passes over
    the absent tiles of `like`."""
    operands = tuple(map(operand, operands))
    if any(x.shape != like.shape for x in operands):
        raise ValueError(f"the shapes {' and '.join(str(x.shape) for x in operands)} differ")
    dtype = function(*(np.zeros(1, x.dtype) for x in operands)).dtype
    wide = type_of_sums(dtype)
    tiling = like._tiling.spread_over(job.size())
    if combine is not np.add and tiling.present is not None:
        tiling = Tiling(like.shape, like.tile, job.size())

    def term(*blocks: Any) -> Any:
        return function(*(blocks if wide == dtype else [block.astype(wide) for block in blocks]))

    def joined(terms: list[Any]) -> Any:
        return combine.reduce(terms, dtype=wide) if terms else 0

    def total(partials: Any) -> Any:
        if combine is not np.add:
            partials = partials[[tiling.room_of(share) > 0 for share in range(job.size())]]
        return combine.reduce(partials, dtype=wide).astype(dtype)

    description: Any = describe(name, like, *operands)
    if _is_small(tiling, wide, operands):
        if (partials := _in_one_round(description, term, joined, operands, tiling, wide)) is not None:
            return total(partials)
        description = None
    # Each share goes to the rank that has its first tile.
    owners = like._workers if tiling is like._tiling else [
        like._workers[like._tiling.place_of(tiles[0])[0] if (tiles := tiling.tiles_of(share)) else 0]
        for share in range(job.size())]
    sources = _readable(operands, tiling, owners)

    def partial(share: int) -> Any:
        return joined([term(*parts(sources, block)) for tile in tiling.tiles_of(share)
                       for block in blocks_of(tiling.region_of(tile), BLOCK)])

    return total(sharing.share_out(job.size(), partial, owners=owners, description=description, dtype=wide))


def _in_one_round(description: Any, term: Kernel, joined: Kernel, operands: Sequence[Any], tiling: Tiling,
                  dtype: np.dtype[Any]) -> Any:
    """Requires agreement. Each rank's partial result travels along, and they are returned if they hold."""
    era, everyone, words = eras.current, list(range(job.size())), -(-dtype.itemsize // 8)
    terms = None
    if _are_alike(operands, tiling, everyone) and survival.survivors() == everyone:
        terms = ahead.attempt(term, operands, tiling, everyone, _part, then=joined)
    votes = [_LOWEST] * words * job.size()
    if terms is not None:
        mine = np.array(terms, dtype).tobytes().ljust(8 * words, b"\0")
        votes[words * job.rank():words * (job.rank() + 1)] = memoryview(mine).cast("q")
    lacks_terms, *votes = agreement.require_agreement(description, votes=[terms is None, *votes])
    if lacks_terms or eras.current is not era or survival.survivors() != everyone:
        return None
    return np.ndarray(job.size(), dtype, np.array(votes, np.int64), strides=(8 * words,)).copy()


@after_the_work
@refused_together
def assign(a: TiledArray, values: Any) -> None:
    """Does a[...] = values once, where `values` may be a global array too."""
    values = values if isinstance(values, TiledArray) else assigned(values, a.dtype)
    _require_room(a, values)
    values, = _readable([values], a._tiling, a._workers)
    store_pieces(a, describe("assign", values), lambda block: (block, parts([values], block)[0]), values)
    _follow_where_absent(a, np.asarray, [values])


def store_pieces(a: TiledArray, description: Any, piece_in: Callable[[Block], Any], source: Any = None) -> None:
    """Collective. piece_in(block) gives an index within that block of `a` and the values for it, or None. It must not
    read `a`. Where the `source` of those values has absent tiles, they are zeros."""
    require_zeros_where_absent(a, lambda block: (piece_in(block) or (0, np.zeros((), a.dtype)))[1], source)

    def copy(block: Block) -> None:
        if piece := piece_in(block):
            a[piece[0]] = piece[1]

    def store(holder: int) -> None:  # Other ranks may have done their shares, so this one cannot be refused.
        for block in _blocks(a, holder):
            shortage.outlast(copy, block)

    a._share_out(description, store)


@after_the_work
@refused_together
def transpose(a: TiledArray, *axes: Any) -> Any:
    """A sealed copy."""
    order = np.empty(range(a.ndim)).transpose(*axes).shape  # NumPy reads and checks the arguments.
    present = None if a._tiling.present is None else a._tiling.present.transpose(order)
    blueprint = Blueprint([a.shape[axis] for axis in order], a.dtype, tile=[a.tile[axis] for axis in order],
                          present=present).derived_from(a._tiling)
    result, source = blueprint.made(describe("transpose", a, *order), zeroed=False), settled(a)

    def turned(block: Block) -> Any:
        return source.get((*(block[order.index(axis)] for axis in range(a.ndim)), ...)).transpose(order)

    compute(result, turned)
    result._tiling.zero = a._tiling.zero
    result.seal()
    return result


def compute(result: TiledArray, values_of: Callable[[Block], Any],
            cut: Callable[[Block], Iterator[Block]] | None = None) -> None:
    """Sets each block of a new array, on which the ranks have just agreed, to values_of(block). That may read any
    other array that is settled(). cut(tile) may choose the blocks."""
    result._share_out(None, lambda holder: _store_share(result, holder, values_of, cut))


def _store_share(result: TiledArray, holder: int, values_of: Callable[[Block], Any],
                 cut: Callable[[Block], Iterator[Block]] | None = None) -> None:
    for block in _blocks(result, holder, cut):
        result._store(Selection(block, result.shape), values_of(block), may_refuse=True)


@after_the_work
def settled(a: TiledArray) -> Any:
    """These values, in an array of which any rank can read any tile. Inside a block that writes, only a tile's own
    rank sees the stores. So there each puts its tiles into a copy."""
    if not a._write_blocks:
        return a
    blueprint = Blueprint(a.shape, a.dtype, tile=a.tile, present=a._tiling.present)
    copy = blueprint.derived_from(a._tiling).made(("settled", a._name), zeroed=False)

    def send(holder: int) -> None:
        for block in _blocks(a, holder):
            copy._store(Selection(block, a.shape), a.get((*block, ...)), may_refuse=True)

    a._share_out(None, send)
    copy._tiling.zero = a._tiling.zero
    return copy


def require_zeros_where_absent(a: TiledArray, values_of: Callable[[Block], Any], source: Any) -> None:
    """Before the source is copied into `a`. values_of(block) reads it."""
    if a._tiling.present is None:
        return
    doubtful = ~a._tiling.present
    if isinstance(tiling := getattr(source, "_tiling", None), Tiling):
        doubtful = doubtful & tiling.pattern.on(a.shape, a._tiling.starts)

    def first_with_values(holder: int) -> int:
        for number in np.flatnonzero(doubtful)[holder::len(a._owners)].tolist():
            for block in blocks_of(a._tiling.region_of(number), BLOCK):
                if all(side.stop > side.start for side in block) and has_values(assigned(values_of(block), a.dtype)):
                    return int(number)
        return -1

    number = int(a._share_out(("zeros where absent",), first_with_values, np.dtype(np.int64)).max())
    if number >= 0:
        raise a._no_room([side.start for side in a._tiling.region_of(number)])


def operand(value: Any) -> Any:
    if isinstance(value, (np.matrix, np.ma.MaskedArray)):
        raise TypeError(f"a {type(value).__name__} has arithmetic of its own: for a plain array's, pass np.asarray(x)")
    array = value if isinstance(value, TiledArray) else np.asarray(value)
    if array.dtype == object:
        raise TypeError(f"a {type(value).__name__} of Python objects is no operand: pass a dense array of numbers")
    return array


def describe(*items: Any) -> tuple[Any, ...]:
    """What the ranks must agree on."""
    return tuple(f"the global array {item._name}" if isinstance(item, TiledArray) else item for item in items)


def _require_room(a: TiledArray, values: Any) -> None:
    if _shape(values) not in (a.shape, ()) and np.broadcast_shapes(a.shape, _shape(values)) != a.shape:
        raise ValueError(f"the shape {_shape(values)} does not fit into {a.shape}")


def _follow_where_absent(a: TiledArray, function: Kernel, operands: Sequence[Any]) -> None:
    """Once `a` is function(*operands). The sign of a zero decides that of a quotient, a root or an angle."""
    if a._tiling.present is not None and a.dtype.kind in "fc":
        value = np.asarray(_of_zeros(function, operands))
        value = value if value.dtype.kind in "fc" else np.zeros(())
        a._tiling.set_absent_value(value.astype(complex) if a.dtype.kind == "c" else value.real)


def _blocks(a: TiledArray, holder: int, cut: Callable[[Block], Iterator[Block]] | None = None) -> Iterator[Block]:
    return (block for region in a._regions(holder) for block in (cut(region) if cut else blocks_of(region, BLOCK)))


def _readable(operands: Sequence[Any], tiling: Tiling, workers: Sequence[int]) -> list[Any]:
    """Collective. The operands for work that is shared out by such tiles, to those very ranks. One whose block has
    given each of them just those tiles is read where it lies."""
    def is_at_hand(x: TiledArray) -> bool:
        return not x._write_blocks or (x._tiling.identity, x._workers) == (tiling.identity, list(workers))

    return [settled(x) if isinstance(x, TiledArray) and not is_at_hand(x) else x for x in operands]


def _are_alike(operands: Sequence[Any], tiling: Tiling, owners: Sequence[int]) -> bool:
    """Whether the global ones have those tiles, on those ranks."""
    return all([x._tiling.identity == tiling.identity and x._owners == owners for x in operands if isinstance(x, TiledArray)])


def _is_small(tiling: Tiling, dtype: np.dtype[Any], operands: Sequence[Any]) -> bool:
    """Whether a rank may work ahead. Each tile must be one block, since the bits may depend on where that is cut."""
    return tiling.largest_share[0] <= BLOCK and ahead.is_small(tiling, dtype.itemsize) and all(
        [ahead.is_small(x._tiling, x.dtype.itemsize) for x in operands if isinstance(x, TiledArray)])


def _is_sparse(operand):
    return isinstance(operand, TiledArray) and operand._tiling.present is not None


def _present_in(function, operands, tiling):
    """Which of these tiles the result needs, or None for all. An absent tile times or over anything stays absent.
    For any other function it must be absent from all arrays, and the function must make zero of zeros."""
    if not any(map(_is_sparse, operands)):
        return None
    there = [x._tiling.pattern.on(tiling.shape, tiling.starts) if _is_sparse(x) else np.ones(tiling.grid, bool)
             for x in operands]
    if function is np.multiply:
        return there[0] & there[1]
    if function is np.true_divide:
        return there[0]
    if has_values(_of_zeros(function, operands)):
        return None
    return np.any([tiles for tiles, x in zip(there, operands) if _shape(x)], axis=0)


def _of_zeros(function, operands):
    """What the function makes of an element that is absent from all arrays."""
    def zero(x):
        return x._tiling.absent_value(x.dtype).reshape(1) if isinstance(x, TiledArray) else np.zeros(1, x.dtype)

    with np.errstate(all="ignore"):
        return function(*(zero(x) if isinstance(x, TiledArray) or _shape(x) else x for x in operands))


def _shape(operand):
    if type(operand) in (int, float, complex):
        return ()
    return operand.shape if isinstance(operand, (TiledArray, np.generic)) else np.shape(operand)


def _start(operand, index):
    """Begins to fetch operand[index], and returns the function that waits for it."""
    if isinstance(operand, TiledArray):
        return Reading(operand, Selection((*index, ...), operand.shape)).wait
    return lambda: operand[index] if np.ndim(operand) else operand


def _part(operand: Any, block: Block) -> Any:
    return parts([operand], block)[0] if _shape(operand) else operand


def parts(operands: Sequence[Any], block: Block) -> list[Any]:
    """What each operand contributes to a block of the shape to which they are broadcast."""
    def index(shape):
        return tuple(slice(None) if length == 1 else side for length, side in zip(shape, block[len(block) - len(shape):]))

    return [wait() for wait in [_start(x, index(_shape(x))) for x in operands]]
