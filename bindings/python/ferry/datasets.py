"""Global arrays to and from the files of other libraries. No rank holds more than a piece of one at a time."""

from __future__ import annotations

import contextlib
import errno
import functools
import inspect
import itertools
import math
import os
import re
import secrets
from typing import Any, Iterator

import numpy as np

from . import arithmetic, files, job, lost_stores, sharing, survival
from .agreement import require_agreement
from .bad_calls import refused_together
from .errors import ArgumentError, DiskError
from .joint_block import require_all_stores
from .late_warnings import after_the_work
from .saved import SavedArray
from .tiled_array import Blueprint, TiledArray
from .tiling import Tiling
from .unfailing_file import UnfailingFile

PIECE_BYTES = 32 << 20
_export_step = functools.partial(sharing.share_out, fails_alike=True)


def copy_of(source: Any, dtype: np.dtype, options: dict[str, Any]) -> Any:
    axes, own_chunk = len(source.shape), _chunk_of(source) or ()
    result = Blueprint(source.shape, dtype, **options).made(zeroed=True)
    # The ranks' copies may be chunked differently, and all must divide the work alike.
    edges = require_agreement("chunks", votes=(*own_chunk, *[0] * axes)[:axes])
    chunk = (*edges, *(max(length, 1) for length in result.shape[axes:])) if axes and all(edges) else ()
    source = arithmetic.settled(source) if isinstance(source, TiledArray) else source
    by_chunks = any(not result._tiling.is_regular or edge > length for edge, length in zip(chunk, result.tile))

    def pieces_of(holder: int) -> Iterator[tuple[slice, ...]]:
        if by_chunks:
            return itertools.islice(_whole_chunks(result, chunk), holder, None, len(result._owners))
        return (piece for region in result._regions(holder) for piece in _pieces(region, result.dtype.itemsize))

    def read(piece: tuple[slice, ...]) -> Any:
        """The axes of an element that is an array come last, and the source knows nothing of them."""
        values = source[piece[:axes]]
        if np.ma.is_masked(values):
            raise ValueError("the source has masked elements, which have no value: turn its masking off, or fill them")
        values = np.asarray(values, None if hasattr(values, "dtype") else result.dtype)
        if values.dtype.kind in "biufc" and not np.can_cast(values.dtype, result.dtype):
            raise TypeError(f"the source gives values of {values.dtype}, though its type is {result.dtype}")
        return values[(..., *piece[axes:])]

    def copy(holder: int) -> None:
        for piece in pieces_of(holder):
            result[piece] = read(piece)

    try:
        if not by_chunks:  # Those cover the absent tiles too, and a write checks them.
            arithmetic.require_zeros_where_absent(result, read, source)
        result._share_out(("from_dataset",), copy)
    except (ArgumentError, DiskError):  # Every rank gets these.
        result.free()
        raise
    return result


@after_the_work
@refused_together
def to_zarr(a: TiledArray, path: str | os.PathLike, **options: Any) -> None:
    """Collective, and needs the package zarr. Writes a new Zarr array in a folder that all machines share. The options,
    such as `chunks`, Zarr 2's `compressor` or Zarr 3's `compressors` and `shards`, go to Zarr. Each chunk is written by
    one rank, and again if that rank fails.

    Zarr takes a missing chunk for zeros, so the folder is called PATH.partial-... until it is complete. An error leaves
    that behind. Once this returns, the array is synced to disk.

    If ranks have failed before, and no exception has said so, every rank gets RanksFailed and nothing is written.
    """
    import zarr

    destination, path = _described(path, options), files.absolute(path)
    if options.get("chunk_store") is not None:
        raise ValueError("an export writes nothing outside its own folder, so it takes no `chunk_store`")
    options.pop("overwrite", None)  # The draft is new. But a rank that wakes late in create() would empty it.
    # Zarr 3 has two functions, and neither takes all of the other's options.
    is_classic = options.keys() <= inspect.signature(zarr.create).parameters.keys()
    new_array = zarr.create if is_classic else getattr(zarr, "create_array", zarr.create)

    def choose_draft(_: int) -> int:
        _require_absent(path)
        new_array(store={}, shape=a.shape, dtype=a.dtype, **options)  # So that bad options leave no draft.
        return secrets.randbits(63)

    def create(_: int) -> None:
        files.fill_closed_standard_streams()
        with contextlib.suppress(zarr.errors.ContainsArrayError):  # A rank did it, and then failed.
            new_array(store=_folder_store(draft), shape=a.shape, dtype=a.dtype, **options)
        for name in os.listdir(draft):
            files.sync(os.path.join(draft, name))

    def write(share: int) -> None:
        files.fill_closed_standard_streams()
        target = _reopened(draft, options)
        chunks = Tiling(a.shape, getattr(target, "shards", None) or target.chunks, job.size())
        for region in map(chunks.region_of, chunks.tiles_of(share)):
            target[region] = a.get(region)
            _sync_chunk(draft, [str(side.start // edge) for side, edge in zip(region, chunks.tile)])

    def sync_names(_: int) -> None:
        for folder, _folders, _names in os.walk(draft):
            files.sync(folder)

    a = _exported(a)
    token, = _export_step(1, choose_draft, description=("to_zarr", a._name, destination), dtype=np.dtype(np.int64))
    draft = _draft(path, token)
    _export_step(1, create)
    _export_step(job.size(), write)
    _export_step(1, sync_names)
    _export_step(1, lambda _: _publish(draft, path))


@after_the_work
@refused_together
def to_hdf5(a: TiledArray, path: str | os.PathLike, name: str, **options: Any) -> None:
    """Collective, and needs the package h5py. Writes a new HDF5 file with one dataset of that name. The options, such
    as `chunks` and `compression`, go to h5py.

    An HDF5 file has one writer, so one rank fetches the array a piece at a time. If it fails, another begins a file of
    its own. Each is called PATH.partial-... until it is complete, and a failure leaves that behind. Once this returns,
    the file is synced to disk. It raises RanksFailed as to_zarr() does.
    """
    import h5py

    destination, path = _described(path, options), files.absolute(path)
    if not isinstance(name, (str, bytes)) or not name:  # HDF5 deletes a dataset that has no name.
        raise TypeError(f"the dataset needs a name, and not {name!r}")
    properties = options.get("dcpl")
    if options.get("external") or (properties is not None and (
            properties.get_external_count() or properties.get_layout() == h5py.h5d.VIRTUAL)):
        raise ValueError("an export writes nothing outside its own file, so its dataset cannot be external or virtual")

    def write(_: int) -> int:
        files.fill_closed_standard_streams()
        token = secrets.randbits(63)
        with UnfailingFile(_draft(path, token)) as draft, h5py.File(draft, "w") as file:
            target = file.create_dataset(name, a.shape, a.dtype, **options)
            for piece in _whole_chunks(a, _chunk_of(target) or (1,) * a.ndim):
                target[piece] = a.get(piece)
                draft.check()
        draft.check()
        files.sync(_draft(path, token))
        return token

    a = _exported(a)
    _export_step(1, lambda _: _require_absent(path), description=("to_hdf5", a._name, name, destination))
    token, = _export_step(1, write, dtype=np.dtype(np.int64))
    _export_step(1, lambda _: _publish(_draft(path, token), path))


def type_read_from(source: Any) -> np.dtype:
    """A source may unpack its numbers as it reads them, as netCDF does with a scale factor."""
    if source.dtype.kind not in "biufc" or isinstance(source, (TiledArray, SavedArray)):
        return source.dtype
    with contextlib.suppress(Exception):  # It need not take an empty slice. Each piece is checked again.
        if (dtype := source[(slice(0, 0),) * len(source.shape)].dtype).kind in "biufc":
            return dtype
    return source.dtype


def _described(path: str | os.PathLike, options: dict[str, Any]) -> dict[str, str]:
    """Any rank may do any step, with its own arguments. An option's text may have its address, which does not count."""
    return {"the path": os.fsdecode(path), **{key: re.sub("0x[0-9a-f]+", "", repr(options[key])) for key in sorted(options)}}


def _exported(a: Any) -> TiledArray:
    """Collective, once the other arguments are checked."""
    if not isinstance(a, TiledArray):
        raise TypeError(f"an export takes a global array, and not a {type(a).__name__}")
    lost_stores.raise_any(check_all=True)
    settled = arithmetic.settled(a)
    survival.require_no_news()
    require_all_stores()
    return settled


def _reopened(draft: str, options: dict[str, Any]) -> Any:
    """With those of the options that Zarr does not keep in the array's metadata."""
    import zarr

    config = options.get("config")
    wish = config.get("write_empty_chunks") if isinstance(config, dict) else getattr(config, "write_empty_chunks", None)
    wish = options.get("write_empty_chunks") if wish is None else wish
    if wish is None:
        return zarr.open_array(_folder_store(draft), mode="r+")
    if zarr.__version__.startswith("2."):
        return zarr.open_array(_folder_store(draft), mode="r+", write_empty_chunks=wish)
    with zarr.config.set({"array.write_empty_chunks": wish}):
        return zarr.open_array(_folder_store(draft), mode="r+")


def _draft(path: str, token: int) -> str:
    return f"{path}.partial-{token:016x}"


def _folder_store(path: str) -> Any:
    """Given the name alone, Zarr would read a URL into it: Zarr 3 at '#' or '?', and Zarr 2 at '::'."""
    import zarr.storage

    return (zarr.storage.DirectoryStore if zarr.__version__.startswith("2.") else zarr.storage.LocalStore)(path)


def _sync_chunk(draft: str, position: list[str]) -> None:
    """Only the machine that wrote a file can sync it. Its name is one of these, by Zarr's version and options, and a
    chunk of nothing but the fill value may have none."""
    for parts in position or ["0"], ["c", *position]:
        for name in {".".join(parts), "/".join(parts)}:
            with contextlib.suppress(FileNotFoundError):
                files.sync(os.path.join(draft, name))


def _publish(draft: str, path: str) -> None:
    """A link, unlike a rename, replaces nothing. Another rank may have done any part of this and then failed, or may
    wake later and do it again: all have agreed on the draft."""
    files.finish_rename(draft, path)
    try:
        try:
            os.link(draft, path)
        except FileExistsError:
            if not os.path.samestat(os.lstat(draft), os.lstat(path)):
                raise
        except OSError:  # A file system without links, or a folder.
            os.lstat(draft)
            _require_absent(path)
            files.rename_without_replacing(draft, path)
        os.unlink(draft)
    except FileNotFoundError:  # The draft has gone.
        os.lstat(path)
    files.sync_folders_above(path)


def _require_absent(path: str) -> None:
    if os.path.lexists(path):
        raise FileExistsError(errno.EEXIST, f"{path} exists already")


def _chunk_of(dataset: Any) -> tuple[int, ...] | None:
    chunk = getattr(dataset, "chunks", None)
    return chunk if chunk and all(isinstance(edge, int) and edge > 0 for edge in chunk) else None


def _whole_chunks(a: TiledArray, chunk: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    """Pieces of the array that cut no chunk, since a compressed one is read or written whole for each part of it."""
    grid = tuple(slice(0, -(-length // edge)) for length, edge in zip(a.shape, chunk))
    for piece in _pieces(grid, math.prod(chunk) * a.dtype.itemsize):
        yield tuple(slice(side.start * edge, min(side.stop * edge, length))
                    for side, edge, length in zip(piece, chunk, a.shape))


def _pieces(region: tuple[slice, ...], itemsize: int) -> Iterator[tuple[slice, ...]]:
    """Cuts a region across its slowest axes, until each piece is small."""
    lengths = [side.stop - side.start for side in region]
    axis = next((axis for axis, length in enumerate(lengths) if length > 1), None)
    if axis is None or math.prod(lengths) * itemsize <= PIECE_BYTES:
        yield region
        return
    start, stop = region[axis].start, region[axis].stop
    for half in slice(start, (start + stop) // 2), slice((start + stop) // 2, stop):
        yield from _pieces((*region[:axis], half, *region[axis + 1:]), itemsize)
