"""One N-dimensional array, tiled over the ranks."""

from __future__ import annotations

import ast
import contextlib
import math
import operator
import os
import zlib
from typing import Any, Iterator, Sequence

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _c, job, segment, survival
from .remote import RemoteArray
from .selection import Selection
from .tiling import Tiling, even_tile
from .values import NoValue, converted

MAX_DIMENSIONS = _c.DIMENSIONS - 1
# Each part begins with a description of the array, in text, so that a save holds all that load() needs.
LABEL_BYTES = 4096
LABEL_MARK = b"ferry global array "
WINDOW = 256  # Gets under way at a time.


class GlobalArray(NoValue):
    """An array that any rank can read, assign and add to, wherever its elements are. Make one with zeros() or array().

    `a[index]` reads a copy, as it does in h5py, and `a[index] = values` assigns. Both take NumPy's basic indices.
    Other ranks see a write after the writer's next fence or collective. No call gives up on a silent node, and none
    minds that ranks have failed: their tiles are still there. In a `with` block the array is freed at the end.
    """

    _advice = "read it first, with a[...] or np.asarray(a)"
    __array_ufunc__ = __add__ = __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = NoValue._refuse
    __truediv__ = __rtruediv__ = __matmul__ = __rmatmul__ = __pow__ = __neg__ = NoValue._refuse

    def __init__(self, memory: segment.Segment, dtype: np.dtype, tiling: Tiling, owners: Sequence[int]) -> None:
        self._segment, self._dtype, self._tiling, self._owners = memory, dtype, tiling, owners

    @property
    def shape(self) -> tuple[int, ...]:
        return self._tiling.shape

    @property
    def tile(self) -> tuple[int, ...]:
        """The shape of a tile. A read or a write costs one operation for each tile that it meets."""
        return self._tiling.tile

    @property
    def dtype(self) -> np.dtype:
        return self._dtype

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError("an array without dimensions has no length")
        return self.shape[0]

    def __iter__(self) -> Iterator[Any]:
        return (self[row] for row in range(len(self)))

    def __repr__(self) -> str:
        return f"<ferry.GlobalArray of {self.dtype} {self.shape} in tiles of {self.tile}>"

    # ---- One rank's reads and writes ----

    def __getitem__(self, index: Any) -> Any:
        selection = Selection(index, self.shape)
        block = np.empty(selection.block_shape, self.dtype)
        under_way = []
        for remote, part in self._pieces(selection):
            under_way.append((survival.started(remote.get), part))
            if len(under_way) == WINDOW:
                _collect(under_way, block)
        _collect(under_way, block)
        result = selection.result_of(block)
        has_ellipsis = index is ... or (isinstance(index, tuple) and any(item is ... for item in index))
        return result if has_ellipsis else result[()]

    def __setitem__(self, index: Any, values: ArrayLike) -> None:
        selection = Selection(index, self.shape)
        block = selection.block_of(np.asarray(values, self.dtype))
        for remote, part in self._pieces(selection):
            survival.finished(survival.started(remote.put, block[part]))

    def accumulate(self, index: Any, values: ArrayLike, scale: complex | None = None) -> None:
        """Adds scale * values to a[index], exactly once. Unlike `a[index] += values`, it loses no other rank's sum."""
        selection = Selection(index, self.shape)
        block = selection.block_of(converted(values, self.dtype))
        for remote, part in self._pieces(selection):
            survival.finished(survival.started(remote.accumulate, block[part], scale))

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> np.ndarray:  # type: ignore
        if copy is False:
            raise ValueError("a global array cannot be read without a copy")
        return np.asarray(self[...], dtype)

    @contextlib.contextmanager
    def local_tiles(self, write: bool = False) -> Iterator[list[tuple[tuple[slice, ...], np.ndarray]]]:
        """Yields this rank's tiles as pairs: an index into the whole array, and those elements, normally in place.

        Every tile is local to one survivor, since they share out those of the ranks that have failed. Stores count as
        writes made at the end of the block, and the arrays must not be used after it.
        """
        with contextlib.ExitStack() as accesses:
            tiles = []
            for holder in self._holders_kept_here():
                stored = accesses.enter_context(self._part(holder).access(write))
                for position, number in enumerate(self._tiling.tiles_of(holder)):
                    region = self._tiling.region_of(number)
                    inside = (slice(side.stop - side.start) for side in region)
                    tiles.append((region, stored[(position, *inside, ...)]))
            yield tiles

    # ---- Collectives: every rank calls them, and each is a barrier ----

    def fill(self, value: complex) -> None:
        """Sets every element."""
        element = np.asarray(value, self.dtype).reshape(())
        survival.share_out(len(self._owners), lambda holder: survival.finished(
            survival.started(self._part(holder).fill, element)))

    def seal(self) -> None:
        """From now on writes are refused, and each node may cache what it reads."""
        survival.collective(self._segment.seal)

    def unseal(self) -> None:
        survival.collective(self._segment.unseal)

    def save(self, path: str | os.PathLike) -> None:
        """Writes the array under a folder that all machines share, in place of its last save. load() reads it."""
        survival.collective(self._segment.save, path)

    def free(self) -> None:
        survival.collective(self._segment.free)

    def __enter__(self) -> GlobalArray:
        return self

    def __exit__(self, kind: type | None, *_: Any) -> None:
        if kind is None:  # The other ranks may not have met the exception, and would not be freeing.
            self.free()

    # ---- Addresses ----

    def _part(self, holder: int) -> Any:
        """One holder's tiles, as a remote array whose first axis counts them."""
        shape = (len(self._tiling.tiles_of(holder)), *self.tile)
        address = _c.Address(self._segment._handle, self._owners[holder], LABEL_BYTES)
        return RemoteArray(address, self.dtype, shape, segment.strides_of(shape, self.dtype))

    def _pieces(self, selection: Selection) -> Iterator[tuple[Any, tuple]]:
        for holder, position, in_tile, in_block in self._tiling.pieces(selection.ranges):
            yield self._part(holder)[(position, *in_tile)], (*in_block, ...)

    def _holders_kept_here(self) -> list[int]:
        alive = survival.survivors()
        failed = set(self._owners) - set(alive)
        return [holder for holder, owner in enumerate(self._owners)
                if (alive[holder % len(alive)] if owner in failed else owner) == job.rank()]


def _collect(under_way: list, block: np.ndarray) -> None:
    for request, part in under_way:
        block[part] = survival.finished(request)
    under_way.clear()


def zeros(shape: int | Sequence[int], dtype: DTypeLike = float, *, tile: Sequence[int] | None = None,
          mirrored: bool = True, sums: str = "serial", quantum: float = 0.0) -> GlobalArray:
    """Collective. A global array of zeros. Without a `tile` shape, each rank gets about one tile.

    `sums` is "serial", "relaxed" or "exact", which rounds to multiples of `quantum`: see ferry_sums in ferry.h.
    """
    lengths, element, _ = segment.layout(shape, dtype)
    if len(lengths) > MAX_DIMENSIONS:
        raise ValueError(f"a global array has at most {MAX_DIMENSIONS} dimensions")
    if tile is not None:
        if len(tile) != len(lengths) or min(tile, default=1) < 1:
            raise ValueError(f"an array of the shape {lengths} cannot have tiles of {tuple(tile)}")
        tile = tuple(min(operator.index(edge), max(length, 1)) for edge, length in zip(tile, lengths))
    _require_agreement(lengths, element.str, tile)

    # A rank that fails during the allocation gets no memory, so the others then begin again without it.
    while True:
        owners = survival.survivors()
        tiling = Tiling(lengths, even_tile(lengths, len(owners)) if tile is None else tile, len(owners))
        label = LABEL_MARK + repr((lengths, np.lib.format.dtype_to_descr(element), tiling.tile)).encode()
        if len(label) > LABEL_BYTES:
            raise TypeError("that type is too complicated for a global array")
        mine = len(tiling.tiles_of(owners.index(job.rank()))) * math.prod(tiling.tile) * element.itemsize
        memory = survival.collective(segment.alloc, LABEL_BYTES + mine, np.uint8, mirrored=mirrored, sums=sums,
                                     quantum=quantum)
        if survival.survivors() == owners:
            survival.finished(survival.started(memory[job.rank()][:len(label)].put, np.frombuffer(label, np.uint8)))
            return GlobalArray(memory, element, tiling, owners)
        survival.collective(memory.free)


def array(values: ArrayLike, dtype: DTypeLike | None = None, **options: Any) -> GlobalArray:
    """Collective. A global array with these values, which every rank must pass alike. The options are zeros()'s."""
    whole = np.asarray(values, dtype)
    result = zeros(whole.shape, whole.dtype, **options)

    def store(holder: int) -> None:
        for number in result._tiling.tiles_of(holder):
            region = result._tiling.region_of(number)
            result[region] = whole[region]

    survival.share_out(len(result._owners), store)
    return result


def load(path: str | os.PathLike) -> GlobalArray:
    """Collective, in a job of as many ranks as the one that saved it. The array that a.save(path) wrote."""
    memory = survival.collective(segment.restore, path, dtype=np.uint8)
    owners = [part.rank for part in memory if part.size > 0]
    for owner in owners:  # One that failed early may have left no label, or half of one.
        label = survival.finished(survival.started(memory[owner][:LABEL_BYTES].get)).tobytes().rstrip(b"\0")
        if label.startswith(LABEL_MARK):
            with contextlib.suppress(SyntaxError, ValueError):
                shape, descr, tile = ast.literal_eval(label[len(LABEL_MARK):].decode())
                return GlobalArray(memory, np.lib.format.descr_to_dtype(descr), Tiling(shape, tile, len(owners)), owners)
    survival.collective(memory.free)
    raise ValueError(f"{path} holds a segment and not a global array; use ferry.restore()")


def _require_agreement(*description: Any) -> None:
    """Ranks that tiled differently would read each other's elements at the wrong places, without any error."""
    mine = zlib.crc32(repr(description).encode())
    highest, negated_lowest = survival.collective(job.allreduce, [mine, -mine], "max")
    if highest != -negated_lowest:
        raise ValueError("the ranks passed different shapes, types or tiles for one global array")
