"""How a global array is cut into tiles, and who holds each. No data moves here."""

import itertools
import math


class Tiling:
    """Tiles of one shape cover the array. They are counted in C order, and dealt out to `holders` like cards.

    A tile at an edge of the array takes as much room as any other, so every address is a matter of arithmetic.
    """

    def __init__(self, shape, tile, holders):
        self.shape, self.tile, self.holders = shape, tile, holders
        self.grid = tuple(_parts(length, edge) for length, edge in zip(shape, tile))

    def tiles_of(self, holder):
        """The numbers of the tiles of the holder with that position, in the order in which it stores them."""
        return range(holder, math.prod(self.grid), self.holders)

    def region_of(self, number):
        """The slices of the array that a tile covers."""
        region = []
        for count, edge, length in zip(reversed(self.grid), reversed(self.tile), reversed(self.shape)):
            number, position = divmod(number, count)
            region.append(slice(position * edge, min((position + 1) * edge, length)))
        return tuple(reversed(region))

    def pieces(self, ranges):
        """For each tile that the ascending `ranges` meet, yields its holder, its position among that holder's tiles,
        the slices that they select in it, and the slices of the selected block that those elements fill."""
        for cuts in itertools.product(*map(_cut, ranges, self.tile)):
            number = 0
            for count, (position, _, _) in zip(self.grid, cuts):
                number = number * count + position
            stored_at, holder = divmod(number, self.holders)
            yield holder, stored_at, tuple(cut[1] for cut in cuts), tuple(cut[2] for cut in cuts)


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


def _cut(chosen, edge):
    """Cuts a range where tiles meet, into (the tile's position, a slice of the tile, a slice of the range)."""
    cuts, done = [], 0
    while done < len(chosen):
        position, start = divmod(chosen[done], edge)
        count = min(len(chosen) - done, _parts(edge - start, chosen.step))
        last = start + (count - 1) * chosen.step
        cuts.append((position, slice(start, last + 1, chosen.step if count > 1 else 1), slice(done, done + count)))
        done += count
    return cuts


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
