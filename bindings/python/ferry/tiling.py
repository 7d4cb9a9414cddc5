"""How a global array is cut into tiles, and who holds each. No data moves here."""

import bisect
import functools
import itertools
import math
import operator
import weakref

import numpy as np

from .sparsity import Pattern, digest_of

MOST_TILES = 1 << 24  # In a table of addresses, of which every rank has a copy.


class Tiling:
    """For each axis, `tile` has the length of its tiles, or a tuple with the length of each. Tiles are counted in C
    order. `present` has a truth value for each, or is None if all are there. Only those that are there take room.

    A regular tiling has one length for each axis and no absent tile. Its tiles are dealt out to `holders` like cards.
    Of any other, each holder gets one run of tiles, with about as many elements as the others. A holder stores its
    tiles one after another, each in C order. If they are `padded`, each has the room and the strides of a whole one.
    Saves hold the holders' parts as they are, so none of these rules may change.

    A tiling `is_default` if it is even_tile()'s, and the program has not chosen it for this array or an operand.
    """

    def __init__(self, shape, tile, holders, present=None, padded=False, is_default=False):
        self.shape, self.tile, self.holders, self.present = shape, tile, holders, present
        self.is_default, self._spread, self._regions = is_default, {}, {}
        self.zero = None  # What absent tiles read as, if that has a negative sign.
        self.starts = starts_of(shape, tile)
        self.grid = tuple(map(len, self.starts))
        self.is_regular = present is None and not any(isinstance(edge, tuple) for edge in tile)
        # Then addresses are a matter of arithmetic, and need no table.
        self.padded = padded or self.is_regular and (not any(map(operator.mod, shape, tile))
                                                     or math.prod(self.grid) > MOST_TILES)

    def absent_value(self, dtype):
        return np.zeros((), dtype) if self.zero is None else np.array(self.zero, dtype)

    def set_absent_value(self, value):
        """From an array of one element. Anything but a zero of floats stands for the plain zero."""
        is_signed = self.present is not None and value.dtype.kind in "fc" and not value.any() and (
            np.signbit(value.real) | np.signbit(value.imag)).any()
        self.zero = value.astype(complex if value.dtype.kind == "c" else float).item() if is_signed else None

    def spread_over(self, ranks):
        """The same tiles as a job of that size holds them if no rank has failed. Sums are grouped by that."""
        if ranks != self.holders and ranks not in self._spread:
            self._spread[ranks] = Tiling(self.shape, self.tile, ranks, self.present)
        return self._spread.get(ranks, self)

    def tiles_of(self, holder):
        """The numbers of the tiles of the holder with that position, in the order in which it stores them."""
        if self.is_regular:
            return range(holder, math.prod(self.grid), self.holders)
        return np.flatnonzero(self._table[0] == holder).tolist()

    def regions_of(self, holder):
        """Those of its tiles. The list is kept, so this is for holders of a few."""
        if holder not in self._regions:
            self._regions[holder] = list(map(self.region_of, self.tiles_of(holder)))
        return self._regions[holder]

    def room_of(self, holder):
        """In elements."""
        return len(self.tiles_of(holder)) * math.prod(self.tile) if self.padded else self._table[2][holder]

    def stored(self):
        """The number of elements in the tiles that are there."""
        return math.prod(self.shape) if self.present is None else sum(self._table[2])

    def place_of(self, number):
        """A tile's holder, or -1 if it is absent, and the number of elements that it stores before that tile."""
        if self.padded:
            position, holder = divmod(number, self.holders)
            return holder, position * math.prod(self.tile)
        return self._table[0].item(number), self._table[1].item(number)

    def region_of(self, number):
        """The slices of the array that a tile covers."""
        region = []
        for starts, length in zip(reversed(self.starts), reversed(self.shape)):
            number, position = divmod(number, len(starts))
            region.append(slice(starts[position], starts[position + 1] if position + 1 < len(starts) else length))
        return tuple(reversed(region))

    def locate(self, point):
        """As place_of, for one element."""
        number = offset = 0
        for axis, index in enumerate(point):
            position, start, room = self._along(axis, index)
            number, offset = number * self.grid[axis] + position, offset * room + index - start
        holder, first = self.place_of(number)
        return holder, first + offset

    def pieces(self, ranges):
        """For each tile that the ascending `ranges` meet, yields where locate() finds the first element that they select
        in it, the strides from there in elements, and the slices of the selected block that those elements fill."""
        for cuts in itertools.product(*itertools.starmap(self._cut, enumerate(ranges))):
            number = offset = 0
            tiles, stride, strides = 1, 1, []
            for count, position, first, step, room, _ in reversed(cuts):
                number += position * tiles
                offset += first * stride
                strides.append(step * stride)
                tiles *= count
                stride *= room
            holder, start = self.place_of(number)
            yield holder, start + offset, strides[::-1], [cut[-1] for cut in cuts]

    @functools.cached_property
    def bounds(self):
        """For each axis with a tuple of lengths, an array of `starts` and its end."""
        return [np.cumsum([0, *edge]) if isinstance(edge, tuple) else None for edge in self.tile]

    @functools.cached_property
    def largest_share(self):
        """The most elements that a holder has, and the most tiles. Infinite if there are gaps between them."""
        if not self.is_regular:
            return (math.inf,) * 2 if self.padded else (
                max(self._table[2]), np.bincount(self._table[0] + 1, minlength=2)[1:].max())
        if self.padded and any(map(operator.mod, self.shape, self.tile)):
            return math.inf, math.inf
        return self.room_of(0) if self.padded else max(self._table[2]), len(self.tiles_of(0))

    @functools.cached_property
    def pattern(self):
        return Pattern(self.shape, self.starts, self.present)

    @functools.cached_property
    def identity(self):
        return self.shape, self.tile, self.holders, digest_of(self.present)

    def _along(self, axis, index):
        """The position of the tiles that have this index, their first index, and the length that they have room for."""
        edge = self.tile[axis]
        if isinstance(edge, tuple):
            position = bisect.bisect_right(self.starts[axis], index) - 1
            return position, self.starts[axis][position], edge[position]
        start = index - index % edge
        return index // edge, start, edge if self.padded else min(edge, self.shape[axis] - start)

    def _cut(self, axis, chosen):
        """Cuts a range where tiles meet."""
        cuts, done = [], 0
        while done < len(chosen):
            position, start, room = self._along(axis, chosen[done])
            first = chosen[done] - start
            count = min(len(chosen) - done, _parts(room - first, chosen.step))
            cuts.append((self.grid[axis], position, first, chosen.step if count > 1 else 1, room,
                         slice(done, done + count)))
            done += count
        return cuts

    @functools.cached_property
    def _table(self):
        """Each tile's holder and offset, and each holder's room."""
        lengths = (np.diff([*starts, length]) for starts, length in zip(self.starts, self.shape))
        sizes = functools.reduce(np.multiply.outer, lengths, np.ones(1, np.int64)).reshape(-1)
        if self.present is not None:
            sizes *= self.present.reshape(-1)
        holders, offsets = np.empty(len(sizes), np.int32), np.cumsum(sizes) - sizes
        if self.is_regular:
            shares = [slice(holder, None, self.holders) for holder in range(self.holders)]
        else:  # A tile goes to the holder in whose even share its middle lies.
            total = int(sizes.sum())
            bounds = [_parts(total * holder, self.holders) for holder in range(self.holders + 1)]
            shares = itertools.starmap(slice, itertools.pairwise(np.searchsorted(offsets + sizes // 2, bounds)))
        rooms = []
        for holder, share in enumerate(shares):
            ends = sizes[share].cumsum()
            holders[share], offsets[share] = holder, ends - sizes[share]
            rooms.append(ends.item(-1) if len(ends) else 0)
        holders[sizes == 0] = -1
        return holders, offsets, rooms


_dense: weakref.WeakValueDictionary = weakref.WeakValueDictionary()


def shared_tiling(shape, tile, holders, present, is_default):
    """One without absent tiles never changes. So arrays share it, with all that has been worked out for it."""
    if present is not None:
        return Tiling(shape, tile, holders, present, is_default=is_default)
    if (tiling := _dense.get(key := (shape, tile, holders, is_default))) is None:
        tiling = _dense[key] = Tiling(shape, tile, holders, is_default=is_default)
    return tiling


def starts_of(shape, tile):
    """For each axis, the first index of each tile."""
    return tuple([0, *itertools.accumulate(edge)][:-1] if isinstance(edge, tuple) else range(0, length, edge)
                 for length, edge in zip(shape, tile))


def checked_tile(shape, tile):
    """A program's `tile`, as a Tiling takes it."""
    def checked(edge, length):
        if not np.ndim(edge):
            if operator.index(edge) < 1:
                raise ValueError(f"an array of the shape {shape} cannot have tiles of {tuple(tile)}")
            return min(operator.index(edge), max(length, 1))
        lengths = tuple(map(operator.index, edge))
        if sum(lengths) != length or min(lengths, default=0) < 0:
            raise ValueError(f"tiles of the lengths {lengths} do not add up to an axis of {length}")
        return lengths

    if not np.iterable(tile):
        raise TypeError(f"`tile` needs a length, or a list of lengths, for each axis of {shape}, and is {tile!r}")
    if len(tile) != len(shape):
        raise ValueError(f"an array of the shape {shape} cannot have tiles of {tuple(tile)}: each axis needs a length, "
                         "or a list of lengths")
    tile = tuple(map(checked, tile, shape))
    if any(isinstance(edge, tuple) for edge in tile):
        _grid_of_a_table(shape, tile)
    return tile


def checked_present(shape, tile, present):
    """A program's `present`, as a Tiling takes it."""
    if tile is None:
        raise ValueError("`present` needs `tile` too, since the default tiles depend on the number of ranks")
    grid, given = _grid_of_a_table(shape, tile), np.asarray(present)
    if given.dtype.kind not in "biuf" or not np.array_equal(present := given.astype(bool, order="C"), given):
        raise TypeError("`present` must be an array of truth values, one for each tile")
    if present.shape != grid:
        raise ValueError(f"`present` has the shape {present.shape}, but the tiles make a grid of {grid}")
    return None if present.all() else present


def _grid_of_a_table(shape, tile):
    grid = tuple(map(len, starts_of(shape, tile)))
    if math.prod(grid) > MOST_TILES:
        raise ValueError(f"an array with irregular or absent tiles has at most {MOST_TILES}, and not a grid of {grid}")
    return grid


def even_tile(shape, holders):
    """A tile shape that gives each holder about one tile, as near to a cube as the factors of their number allow."""
    grid = [1] * len(shape)
    for factor in _prime_factors(holders) if shape else ():
        longest = max(range(len(shape)), key=lambda axis: shape[axis] / grid[axis])
        grid[longest] *= factor
    return tuple(max(1, _parts(length, count)) for length, count in zip(shape, grid))


def blocks_of(region, limit):
    """Cuts a region, which is a slice for each axis, into regions of at most `limit` elements."""
    lengths = [side.stop - side.start for side in region]
    if math.prod(lengths) <= limit:
        yield region
        return
    axis = lengths.index(max(lengths))
    start, middle, stop = region[axis].start, region[axis].start + lengths[axis] // 2, region[axis].stop
    for half in slice(start, middle), slice(middle, stop):
        yield from blocks_of((*region[:axis], half, *region[axis + 1:]), limit)


def _parts(length, edge):
    return -(-length // edge)


def _prime_factors(number):
    """The largest comes first."""
    factors, factor = [], 2
    while number > 1:
        if number % factor == 0:
            factors.append(factor)
            number //= factor
        else:
            factor += 1
    return factors[::-1]
