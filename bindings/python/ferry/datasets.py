"""Global arrays to and from the files of other libraries. No rank holds more than a piece of one at a time."""

from __future__ import annotations

import contextlib
import inspect
import itertools
import math
import os
import secrets
from typing import Any, Iterator

import numpy as np

from . import files, job, sharing
from .errors import ArgumentError, DiskError
from .global_array import GlobalArray, zeros
from .late_warnings import after_the_work
from .tiling import Tiling
from .unfailing_file import UnfailingFile

PIECE_BYTES = 32 << 20


@after_the_work
def from_dataset(source: Any, **options: Any) -> GlobalArray:
    """Collective. A global array with the elements of a Zarr array, an h5py dataset, a NumPy memmap or a SavedArray,
    which every rank has opened for itself. Each reads only its own tiles, or its share of the source's chunks if those
    are longer, or the tiles irregular or absent. The options are zeros()'s."""
    if source.dtype.hasobject:
        raise TypeError("a global array cannot hold Python objects; convert text or lists to a fixed length first")
    result = zeros(source.shape, source.dtype.newbyteorder("="), **options)
    chunk = _chunk_of(source) or ()
    by_chunks = any(not result._tiling.is_regular or edge > length for edge, length in zip(chunk, result.tile))

    def pieces_of(holder: int) -> Iterator[tuple[slice, ...]]:
        if by_chunks:
            return itertools.islice(_whole_chunks(result, chunk), holder, None, len(result._owners))
        return (piece for region in result._regions(holder) for piece in _pieces(region, result.dtype.itemsize))

    def copy(holder: int) -> None:
        for piece in pieces_of(holder):
            result[piece] = source[piece]

    try:
        if not by_chunks:  # Those cover the absent tiles too, and a write checks them.
            result._require_zeros_where_absent(source.__getitem__, source)
        result._share_out(("from_dataset",), copy)
    except (ArgumentError, DiskError):  # Every rank gets these.
        result.free()
        raise
    return result


@after_the_work
def to_zarr(a: GlobalArray, path: str | os.PathLike, **options: Any) -> None:
    """Collective, and needs the package zarr. Writes a new Zarr array in a folder that all machines share. The options,
    such as `chunks`, Zarr 2's `compressor` or Zarr 3's `compressors` and `shards`, go to Zarr. Each chunk is written by
    one rank, and again if that rank fails.

    Zarr takes a missing chunk for zeros, so the folder is called PATH.partial-... until it is complete. An error leaves
    that behind. Once this returns, the array is synced to disk.
    """
    import zarr

    path = files.absolute(path)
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
        target = zarr.open_array(_folder_store(draft), mode="r+")
        chunks = Tiling(a.shape, getattr(target, "shards", None) or target.chunks, job.size())
        for region in map(chunks.region_of, chunks.tiles_of(share)):
            target[region] = a.get(region)
            _sync_chunk(draft, [str(side.start // edge) for side, edge in zip(region, chunks.tile)])

    def sync_names(_: int) -> None:
        for folder, _folders, _names in os.walk(draft):
            files.sync(folder)

    token, = sharing.share_out(1, choose_draft, description=("to_zarr", a._name), dtype=np.dtype(np.int64))
    draft = _draft(path, token)
    sharing.share_out(1, create)
    sharing.share_out(job.size(), write)
    sharing.share_out(1, sync_names)
    sharing.share_out(1, lambda _: _publish(draft, path))


@after_the_work
def to_hdf5(a: GlobalArray, path: str | os.PathLike, name: str, **options: Any) -> None:
    """Collective, and needs the package h5py. Writes a new HDF5 file with one dataset of that name. The options, such
    as `chunks` and `compression`, go to h5py.

    An HDF5 file has one writer, so one rank fetches the array a piece at a time. If it fails, another begins a file of
    its own. Each is called PATH.partial-... until it is complete, and a failure leaves that behind. Once this returns,
    the file is synced to disk.
    """
    import h5py

    path = files.absolute(path)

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

    sharing.share_out(1, lambda _: _require_absent(path), description=("to_hdf5", a._name, name))
    token, = sharing.share_out(1, write, dtype=np.dtype(np.int64))
    sharing.share_out(1, lambda _: _publish(_draft(path, token), path))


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
        raise FileExistsError(f"{path} exists already")


def _chunk_of(dataset: Any) -> tuple[int, ...] | None:
    chunk = getattr(dataset, "chunks", None)
    return chunk if chunk and all(isinstance(edge, int) and edge > 0 for edge in chunk) else None


def _whole_chunks(a: GlobalArray, chunk: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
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
