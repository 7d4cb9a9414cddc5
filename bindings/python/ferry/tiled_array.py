"""One N-dimensional array, tiled over the ranks: its memory, and reading and writing it. It computes nothing."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import math
import sys
from typing import Any, Callable, ClassVar, ContextManager, Iterable, Iterator, Self, Sequence, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _c, ahead, blocks, job, lost_stores, segment, sharing, shortage, statements, survival, unused
from .bad_calls import refused_together
from .digests import Summary
from .errors import ArgumentError, StateError, TaskError, check, held
from .indices import REDUCTIONS, has_arrays
from .joint_block import joint_block
from .late_warnings import after_the_work
from .patience import persist
from .points import Points, gathered
from .read_only import Collective, read_only
from .reading import Reading
from .remote import RemoteArray, call_and_last_argument, one_row
from .request import run
from .selection import Selection, point_of
from .sparsity import digest_of, has_values
from .swallowed import never_swallowed
from .tiling import Tiling, checked_present, checked_tile, even_tile, shared_tiling
from .values import NoValue, assigned, converted, terms_and_scale

MAX_DIMENSIONS = _c.DIMENSIONS - 1
SMALL = 1 << 20  # Bytes.
_NUMBERS = int, float, complex, np.number
_run_write = functools.partial(run, returns=False)


def _in_agreement(method: Callable[[Any], None]) -> Callable[[Any], None]:
    """Decorates a call of the library's. If the program makes it, it begins as all others on global arrays do."""
    @after_the_work
    def agreed(array: TiledArray) -> None:
        unused.agree_and_free((method.__name__, f"the global array {array._name}"))
        method(array)

    @functools.wraps(method)
    def call(array: TiledArray) -> None:
        (agreed if held.warnings is None and not _c.lib.ferry_is_newcomer() else method)(array)
    return call


class _Undecided:
    """Stands in for an attribute that a round is deciding. However often signals' handlers raise after that round, the
    array's next use then finds the same memory as on all other ranks."""

    def __set_name__(self, _: type, name: str) -> None:
        self._name = name

    def __get__(self, array: TiledArray | None, _: type) -> Any:
        if array is None:
            return self
        vars(array)["_decide"]()
        return vars(array)[self._name]


class TiledArray(NoValue, Collective):
    """The part of GlobalArray that the algorithms work on. GlobalArray lies above them, and has them as its methods."""

    made_as: ClassVar[type[TiledArray]]  # The class of every array, which global_array.py sets.
    _awaits_assignment = False  # Whether it is the part in `a.part[index] += b`.
    _advice = "read it first, with a[...] or np.asarray(a)"
    __iter__ = __reversed__ = NoValue._refuse
    _segment, _tiling = cast(segment.Segment, _Undecided()), cast(Tiling, _Undecided())

    def __init__(self, memory: segment.Segment, dtype: np.dtype[Any], tiling: Tiling, owners: Sequence[int]) -> None:
        self._segment, self._dtype, self._tiling, self._owners = memory, dtype, tiling, owners
        self._write_blocks: list[list[int]] = []  # The workers of each open block in which any rank may write.
        vars(self)["__array_ufunc__"] = None  # Ufuncs ask the class. np.ma asks here, or else fetches the whole array.

    @property
    def shape(self) -> tuple[int, ...]:
        return cast(tuple[int, ...], self._tiling.shape)

    @property
    def tile(self) -> tuple[Any, ...]:
        """For each axis the length of its tiles, or a tuple with the length of each. A read or a write costs one
        operation for each tile that it meets."""
        return cast(tuple[Any, ...], self._tiling.tile)

    @property
    def present(self) -> NDArray[Any]:
        """Whether each tile is there, as a read-only array with one element for each."""
        return np.broadcast_to(True if self._tiling.present is None else self._tiling.present.copy(), self._tiling.grid)

    @property
    def dtype(self) -> np.dtype[Any]:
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

    def __repr__(self) -> str:
        return f"<ferry.GlobalArray of {self.dtype} {self.shape} in tiles of {self.tile}>"

    # ---- One rank's reads and writes ----

    def get(self, index: Any = ..., *, wait: bool = True) -> Any:
        """A copy of a[index]. With wait=False, a Reading at once, whose wait() gives that copy."""
        return self._read(index)[0] if wait else Reading(self, Selection(index, self.shape))

    def _read(self, index: Any) -> tuple[Any, Sequence[int]]:
        """The elements, and the index of the first. One element needs no Reading, which costs ten times its get."""
        if (point := point_of(index, self._tiling.shape)) is None:
            if has_arrays(index):
                return gathered(self, index), ()
            selection = Selection(index, self.shape)
            return Reading(self, selection).wait(), [side.start for side in selection.ranges]
        holder, offset = self._tiling.locate(point)
        itemsize = self._dtype.itemsize
        element: Any = (ctypes.c_char * itemsize)()
        lost_stores.raise_any()
        if holder < 0:
            return self._tiling.absent_value(self._dtype)[()], point
        check(persist(_c.lib.ferry_get_strided, element, self._address(holder, offset), one_row(itemsize), None))
        return np.frombuffer(element, self._dtype)[0], point

    def __getitem__(self, index: Any) -> Any:
        statements.refuse_update_in_place()
        result, point = self._read(index)
        if isinstance(result, np.void):  # A record is a view too, but cannot be made read-only by itself.
            return read_only(lost_stores.for_reading(np.array(result)))[()]
        if isinstance(result, np.ndarray):  # An array refuses `+=` by being read-only.
            return read_only(lost_stores.for_reading(result))
        return statements.watched(result, self._element_at(point))

    def __setitem__(self, index: Any, values: ArrayLike) -> None:
        if (point := point_of(index, self._tiling.shape)) is not None and isinstance(values, _NUMBERS):
            statements.refuse_writing_back(values, self._element_at(point))
            return self._write_one(_c.lib.ferry_put_strided, point, assigned(values, self._dtype))
        if has_arrays(index):
            return Points.at(self, index).put(assigned(local(values), self.dtype))
        selection = Selection(index, self.shape)
        statements.refuse_writing_back(values, (self._name, *selection.ranges))
        self._store(selection, values, may_refuse=True)

    def _store(self, selection: Selection, values: ArrayLike, *, may_refuse: bool) -> None:
        block = selection.block_of(assigned(local(values), self.dtype))
        self._write(RemoteArray.put, selection, block, may_refuse=may_refuse)

    def accumulate(self, index: Any, values: ArrayLike, scale: complex | None = None, reduction: str = "sum") -> None:
        """Adds scale * values to a[index], exactly once. It loses no other rank's sum, as `a[index] += values` would.
        `reduction` is as in RemoteArray.accumulate(). np.add.at(), np.minimum.at() and np.maximum.at() come here."""
        values, scale = terms_and_scale(local(values), scale, reduction, self.dtype)
        terms = converted(values, self.dtype)
        if (point := point_of(index, self._tiling.shape)) is not None and not terms.shape:
            call, last = call_and_last_argument(_c.lib.ferry_accumulate_strided, _c.lib.ferry_combine_strided,
                                                self._dtype, scale, reduction)
            return self._write_one(call, point, terms, _c.type_of(self._dtype), last)
        if has_arrays(index):
            return Points.at(self, index).accumulate(terms, scale, reduction)
        selection = Selection(index, self.shape)
        block = selection.block_of(blocks.detached(terms))
        # A pool knows a task's accumulates by their shapes, so those must be the same in every run.
        self._write(RemoteArray.accumulate, selection, block, scale, reduction, may_refuse=True,
                    may_cut=not _c.open_pools)

    def _ufunc_at(self, ufunc: Any, index: Any, values: ArrayLike) -> None:
        self.accumulate(index, values, reduction=REDUCTIONS[ufunc])

    def _write_one(self, call: Callable[..., Any], point: Sequence[int], element: NDArray[Any], *rest: Any) -> None:
        """One element needs no Selection and no view, which cost more than all the rest."""
        holder, offset = self._tiling.locate(point)
        if holder >= 0:
            data = element.tobytes()
            arguments = self._address(holder, offset), data, one_row(len(data)), *rest
            survival.finished(survival.started(_run_write, call, arguments, data))
        elif has_values(element):
            raise self._no_room(point)

    def _write(self, operation: Callable[..., Any], selection: Selection, block: NDArray[Any], *arguments: Any,
               may_refuse: bool, may_cut: bool = True) -> None:
        """One operation for each tile. Only the first may be refused for lack of memory."""
        def send(remote: RemoteArray, values: NDArray[Any]) -> None:
            survival.finished(survival.started(operation, remote, values, *arguments))

        pieces: Iterable[Any] = self._pieces(selection)
        if self._tiling.present is not None:
            pieces = list(pieces)
            for remote, part in pieces:
                if remote is None and has_values(block[part]):
                    raise self._no_room([side[cut.start] for side, cut in zip(selection.ranges, part)])
        for remote, part in pieces:
            if remote is None:
                continue
            values = block[part]
            if may_refuse:
                send(remote, values)
            else:
                shortage.outlast(lambda region: send(remote[region], values[(*region, ...)]),
                                 shortage.whole(remote.shape), may_cut=may_cut)
            may_refuse = False

    def _no_room(self, point: Sequence[int]) -> ArgumentError:
        return ArgumentError(f"the tile with the element {list(point)} is absent, so it can take nothing but zeros")

    @never_swallowed  # type: ignore[misc]
    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> Any:
        if copy is False:
            raise ValueError("a global array cannot be read without a copy")
        return lost_stores.as_array(self.get(), dtype, copy)

    # ---- Collectives: every rank calls them, with the same arguments, and each is a barrier ----

    @refused_together
    def local_tiles(self, write: bool = False, *,
                    snapshot: bool = False) -> ContextManager[list[tuple[tuple[slice, ...], NDArray[Any]]]]:
        """Yields this rank's tiles as pairs: an index into the whole array, and an array of those elements.

        Every tile is local to one survivor, since they share out those of the ranks that have failed. The arrays are
        copies. With `write` they are put back at the end of the block, and after it they are read-only. If a rank has
        changed another's tiles inside the block, every rank gets Conflict at its end. A `snapshot` is only a get, so
        others may write.

        A block cannot be run again, so if a rank fails inside it, all the others get RanksFailed at its end.
        fill_tiles() finishes the work instead. If a tile is lost, or Lost ends one rank's block, every rank gets Lost.
        If one lacks the memory for its tiles, all get NoMemory before the block. An ArgumentError that ends one rank's
        block is raised on all too, unless there is a worse error.
        """
        return self._block_of_tiles(bool(write), bool(snapshot))

    @contextlib.contextmanager
    def _block_of_tiles(self, write: bool, snapshot: bool) -> Iterator[list[Any]]:
        def open_part(part: Any) -> ContextManager[NDArray[Any]]:
            if snapshot:
                return blocks.snapshot(lambda: survival.finished(survival.started(part.get)), write)
            return blocks.block(part._address, part.shape, self.dtype, write, patient=True)

        def open_tiles(accesses: contextlib.ExitStack, workers: Sequence[int]) -> list[Any]:
            tiles = []
            for holder in (holder for holder, worker in enumerate(workers) if worker == job.rank()):
                stored = accesses.enter_context(open_part(self._part(holder)))
                for number, region in zip(self._tiling.tiles_of(holder), self._regions(holder)):
                    shape = [side.stop - side.start for side in region]
                    room = self.tile if self._tiling.padded else shape
                    tile: Any = stored[self._tiling.place_of(number)[1]:][:math.prod(room)]
                    tile = tile.reshape(room)[(*map(slice, shape), ...)]
                    accesses.callback(tile.setflags, write=False)
                    tiles.append((region, tile))
            return tiles

        with joint_block(self._name, self._owners, open_tiles, write) as (tiles, writers):
            outer = self._write_blocks
            try:
                self._write_blocks = [*outer, writers] if writers else outer
                yield tiles
            finally:
                self._write_blocks = outer

    @property
    def _workers(self) -> list[int]:
        """The rank to which each holder's work goes. In a block that writes, no other sees the stores to its tiles."""
        return self._write_blocks[0] if self._write_blocks else list(self._owners)

    @after_the_work
    @refused_together
    def fill(self, value: complex) -> None:
        """Sets every element."""
        element = assigned(value, self.dtype).reshape(())

        def store(holder: int) -> None:
            if self._tiling.stored() < self.size and has_values(element):
                raise ArgumentError("absent tiles can take nothing but zeros: fill_tiles() sets only the others")
            part = self._part(holder)
            shortage.outlast(lambda region: survival.finished(survival.started(part[region].fill, element)),
                             shortage.whole(part.shape))

        self._share_out(("fill", element), store)
        self._tiling.set_absent_value(element)

    @refused_together
    def fill_tiles(self, values_of: Callable[[tuple[slice, ...]], ArrayLike]) -> None:
        """Does a[index] = values_of(index) for each tile that is there, on the rank that holds it. If that rank fails,
        another does it again. So the function must not read this array."""
        def store(holder: int) -> None:
            for region in self._regions(holder):
                self._store(Selection(region, self.shape), values_of(region), may_refuse=False)

        self._share_out(("fill_tiles",), store)

    def _share_out(self, description: tuple[Any, ...] | None, work: Callable[[int], Any],
                   dtype: np.dtype[Any] | None = None, **options: Any) -> Any:
        """Calls work(holder) for each holder of tiles, as sharing.share_out does."""
        return sharing.share_out(len(self._owners), work, owners=self._workers, dtype=dtype, **options,
                                 description=description and (description, f"the global array {self._name}"))

    @refused_together
    @_in_agreement
    def seal(self) -> None:
        """From now on writes are refused, and each node may cache what it reads."""
        unused.never_reuse(self._segment)
        survival.collective(self._segment.seal)

    @refused_together
    @_in_agreement
    def seal_firmly(self) -> None:
        """As seal(), and gets wait for no other machine. Once a rank has failed, unseal() raises StateError."""
        unused.never_reuse(self._segment)
        survival.collective(self._segment.seal_firmly)

    @refused_together
    @_in_agreement
    def unseal(self) -> None:
        survival.collective(self._segment.unseal)

    @refused_together
    @_in_agreement
    def free(self) -> None:
        is_refused = False
        ahead.forget(self._name)
        try:
            survival.collective(self._segment.free)
        except (ArgumentError, StateError, TaskError):
            is_refused = True
            raise
        finally:
            if not is_refused:
                unused.forget(self._segment)

    def _swapping_memory(self, other: TiledArray) -> sharing.Step:
        """The step that does so. Blueprint.begun() must have allowed it."""
        mine, its = ({"_segment": array._segment, "_tiling": array._tiling} for array in (self, other))
        name = self._segment.name

        def prepare(is_done: Callable[[], bool]) -> Callable[[], None]:
            def decide() -> None:
                if (swaps := is_done()) and name:
                    other_memory.name, own_memory.name = name, None
                vars(other).update(mine if swaps else its)
                vars(self).update(its if swaps else mine, _decide=None)

            vars(self)["_decide"] = decide
            del self._segment, self._tiling
            return decide

        own_memory, other_memory = self._segment, other._segment
        return prepare

    def _for_a_moment(self) -> Any:
        """A block that frees this array, unless it is so small that the next call had better find its memory."""
        return self if self._tiling.stored() * self._dtype.itemsize > SMALL else contextlib.nullcontext(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, *_: Any) -> None:
        if kind is None:  # The other ranks may not have met the exception, and would not be freeing.
            self.free()

    # ---- Addresses ----

    def _part(self, holder: int) -> Any:
        """All that one holder stores, as a remote vector."""
        return self._view(holder, 0, (self._tiling.room_of(holder),), (1,))

    def _address(self, holder: int, offset: int) -> _c.Address:
        return _c.Address(self._segment._handle, self._owners[holder], offset * self._dtype.itemsize)

    def _element_at(self, point: Sequence[int]) -> tuple[Any, ...]:
        """As statements.py names it."""
        return self._name, *[range(index, index + 1) for index in point]

    def _view(self, holder: int, offset: int, shape: Sequence[int], strides: Sequence[int]) -> Any:
        """The offset and the strides are in elements."""
        itemsize, address = self._dtype.itemsize, self._address(holder, offset)
        return RemoteArray(address, self._dtype, tuple(shape), tuple([stride * itemsize for stride in strides]))

    def _pieces(self, selection: Selection) -> Iterator[tuple[Any, tuple[Any, ...]]]:
        """For each tile that it meets a view, or None if the tile is absent, and the index of that in the block."""
        for holder, offset, strides, in_block in self._tiling.pieces(selection.ranges):
            shape = [side.stop - side.start for side in in_block]
            yield self._view(holder, offset, shape, strides) if holder >= 0 else None, (*in_block, ...)

    def _regions(self, holder: int) -> Iterator[tuple[slice, ...]]:
        return map(self._tiling.region_of, self._tiling.tiles_of(holder))

    @property
    def _name(self) -> int:
        """The same on every rank."""
        return int(self._segment._handle.id)


def local(values: Any) -> Any:
    if isinstance(values, TiledArray):
        values._refuse()
    return values


class Blueprint:
    """The checked arguments of zeros()."""

    def __init__(self, shape: Any, dtype: DTypeLike, *, tile: Any = None, present: ArrayLike | None = None,
                 mirrored: bool = True, sums: str = "serial", quantum: float = 0.0) -> None:
        self.shape, self.dtype, _ = segment.layout(shape, dtype)
        if len(self.shape) > MAX_DIMENSIONS:
            raise ValueError(f"a global array has at most {MAX_DIMENSIONS} dimensions")
        self.tile = None if tile is None else checked_tile(self.shape, tile)
        self.is_default = tile is None
        self.present = None if present is None else checked_present(self.shape, self.tile, present)
        self.options = {"mirrored": bool(mirrored), "sums": _c.SUMS[_c.choice(sums, _c.SUMS)],
                        "quantum": _c.AllocOptions(quantum=quantum).quantum}

    def derived_from(self, *tilings: Tiling) -> Blueprint:
        """For tiles that follow from these, and not from the program's `tile`. They are default ones only if zeros()
        would have chosen the same, since a load cuts those anew."""
        def passes_on_default(model: Tiling) -> bool:
            is_same = (self.shape, self.tile) == (model.shape, model.tile)
            return model.is_default and (is_same or self.tile == even_tile(self.shape, model.holders))

        self.is_default |= self.present is None and all(map(passes_on_default, tilings))
        return self

    @functools.cached_property
    def _kind(self) -> int:
        """With the tiles, this decides whether an array can have another's memory."""
        return Summary.of(shape=self.shape, dtype=self.dtype, options=self.options, default_tiles=self.is_default,
                          present=digest_of(self.present))

    @functools.cached_property
    def _summary(self) -> Summary:
        return Summary.of(kind=self._kind, tile=self.tile)

    def _tile_for(self, owners: Sequence[int]) -> tuple[Any, ...]:
        return tuple(even_tile(self.shape, len(owners)) if self.tile is None else self.tile)

    def made(self, description: tuple[Any, ...] = (), *, zeroed: bool) -> Any:
        """Collective. The ranks also agree on the `description` of the call that the array is for. Unless it must be
        `zeroed`, it may get the memory of an array that nobody refers to, with the values that are in it."""
        return self.begun(description, zeroed=zeroed)[0]

    @after_the_work
    def begun(self, description: tuple[Any, ...], *, zeroed: bool = False, replacing: TiledArray | None = None,
              frees_later: bool = False) -> tuple[Any, bool, list[int]]:
        """As made(). Also says whether the array may change memory with the one that it is `replacing`, and what a
        caller that `frees_later` must pass to share_out()."""
        # The ranks need not agree on the survivors yet: a group hears only of its own members' failures.
        owners = survival.survivors()
        kind = None if zeroed else (self._kind, self._tile_for(owners))
        # Another thread may be about to read the old memory, which a later array will get.
        may_swap = (replacing is not None and unused.fits(replacing._name, kind, owners) and not blocks.open_blocks
                    and len(sys._current_frames()) == 1)
        spare, must_copy, freeing = unused.agree_and_free((description, self._summary), kind, not may_swap,
                                                          may_wait=frees_later, needs_room=True)
        if spare:
            memory, tiling, holders = spare
            tiling.zero = None
            result = TiledArray.made_as(memory, self.dtype, tiling, holders)
        else:
            result = self._allocated()
        ahead.forget(result._name)
        return result, not must_copy and result._owners == owners, freeing

    def _allocated(self) -> TiledArray:
        """A rank that fails during the allocation gets no memory, so the others then begin again without it."""
        while True:
            owners = survival.survivors()
            tiling = shared_tiling(self.shape, self._tile_for(owners), len(owners), self.present, self.is_default)
            mine = tiling.room_of(owners.index(job.rank())) * self.dtype.itemsize
            memory = segment.Segment((mine,), np.dtype(np.uint8), away=[])
            unused.expect(memory)
            survival.collective(segment.alloc_bytes, memory, **self.options)
            if survival.survivors() == owners:
                unused.allow_reuse(memory, (self._kind, tiling.tile), tiling, owners)
                return TiledArray.made_as(memory, self.dtype, tiling, owners)
            survival.collective(unused.free, [memory._handle.id])
