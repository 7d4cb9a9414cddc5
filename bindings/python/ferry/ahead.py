"""A rank's share of a call on small arrays, from tiles that it remembers.

A reduction does that ahead of the round in which the ranks agree on the call. If that round finds that nobody has
written since the last, and nobody has failed, it is the call's only one. Otherwise the work counts for nothing, and is
done again. So nothing here raises.
journal/python-speed.md has the measurements.
"""

from __future__ import annotations

import ctypes
from typing import Any, Callable, Sequence

import numpy as np

from . import _c, blocks, eras, job, lost_stores
from .errors import OK
from .remote import one_row
from .tiling import Tiling

MOST_BYTES = 1 << 17  # Of a rank's part. With more, a second round hardly counts.
MOST_TILES = 16
REMEMBERED = 32  # Arrays of which a rank keeps its tiles, since each get asks the mirror whether it may answer.
Block = tuple[slice, ...]

_era = eras.current
_tiles: dict[int, list[Any]] = {}  # By the segment's id, oldest first. They are of that era.


def is_small(tiling: Tiling, itemsize: int) -> bool:
    """The same on all ranks."""
    most_elements, most_tiles = tiling.largest_share
    return bool(most_elements * itemsize <= MOST_BYTES and most_tiles <= MOST_TILES)


def attempt(function: Callable[..., Any], operands: Sequence[Any], tiling: Tiling, owners: Sequence[int],
            part_of: Callable[[Any, Block], Any], then: Callable[[list[Any]], Any] = list) -> Any:
    """then([function(*parts) for each of this rank's tiles]), or None. Global operands must have that tiling and those
    owners. part_of(operand, tile) cuts a local one."""
    rank = job.rank()
    if eras.has_written() or blocks.open_blocks or _c.open_pools or lost_stores.is_any_found() or rank not in owners:
        return None
    regions, columns = tiling.regions_of(owners.index(rank)), []
    try:
        for operand in operands:
            tiles = _own_tiles(operand, regions) if hasattr(operand, "_tiling") else [part_of(operand, region)
                                                                                      for region in regions]
            if tiles is None:
                return None
            columns.append(tiles)
        with np.errstate(all="raise"):  # The values may be old ones, so only the second run may warn.
            return then(list(map(function, *columns)))
    except (ArithmeticError, ValueError, MemoryError):
        return None


def put(segment: int, tiles: list[Any]) -> bool:
    """Stores this rank's tiles of a new array. No rank remembers others of it, so no era need end."""
    try:
        data = tiles[0].tobytes() if len(tiles) == 1 else b"".join([tile.tobytes() for tile in tiles])
    except MemoryError:
        return False
    if data and _c.lib.ferry_put_strided(_own_part(segment), data, one_row(len(data)), None) != OK:
        return False
    _remember(segment, tiles)
    return True


def _remember(segment: int, tiles: list[Any]) -> None:
    _end_old_era()
    _tiles[segment] = tiles
    if len(_tiles) > REMEMBERED:
        del _tiles[next(iter(_tiles))]


def forget(segment: int) -> None:
    _tiles.pop(segment, None)


def _end_old_era() -> None:
    global _era
    if _era is not eras.current:
        _tiles.clear()
        _era = eras.current


def _own_tiles(array: Any, regions: Sequence[Block]) -> list[Any] | None:
    _end_old_era()
    if (tiles := _tiles.pop(array._name, None)) is None:
        shapes = [[side.stop - side.start for side in region] for region in regions]
        nbytes = array._tiling.room_of(array._owners.index(job.rank())) * array.dtype.itemsize
        data: Any = (ctypes.c_char * nbytes)()
        if _c.lib.ferry_get_strided(data, _own_part(array._name), one_row(nbytes), None) != OK:
            return None
        tiles, offset = [], 0
        for shape in shapes:
            tiles.append(np.ndarray(shape, array.dtype, data, offset))
            offset += tiles[-1].nbytes
    _remember(array._name, tiles)
    return tiles


def _own_part(segment: int) -> _c.Address:
    return _c.Address(_c.Handle(segment), job.rank(), 0)
