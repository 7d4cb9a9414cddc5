"""Allocation."""

from __future__ import annotations

import ctypes
import json
import math
import operator
import os
import weakref
from typing import Any, Iterator, Sequence

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _c, blocks, job, lost_stores
from ._c import lib
from .bad_calls import refused_by_its_team, refused_together
from .digests import digest
from .errors import check, with_message
from .missing_part import MissingPart
from .remote import RemoteArray, strides_of
from .scattering import Scattering
from .tidying import once_then_tidying
from .values import NoValue

OPTIONAL, ALONE = 1, 2  # The flags of ferry_saved_open.
AWAY_MARK = b"ferry Python save of one segment\0"  # The ranks that were away follow. A newcomer may not know them.


class Segment(NoValue, Scattering):
    """One array on each rank: segment[r] is rank r's. In a `with` block it is freed at the end."""

    _advice = "segment[rank] is that rank's array"
    __array_function__ = NoValue._refuse
    _handle: _c.Handle
    _away: list[int] | None  # The ranks that missed its allocation. If that is unknown, any with an empty part may have.
    _is_of_a_group = False
    _label: str | None = None

    def __init__(self, shape, dtype, away=None):
        vars(self).update(_handle=_c.Handle(), _shape=shape, dtype=dtype, _away=away)

    def __getitem__(self, rank: int) -> RemoteArray:
        rank, nbytes = _c.integer(rank), ctypes.c_size_t()
        check(lib.ferry_segment_size(self._handle, rank, nbytes))
        strides = strides_of(self._shape, self.dtype)
        shape = self._shape
        if shape and strides[0]:
            if nbytes.value % strides[0]:
                raise ValueError(f"rank {rank}'s {nbytes.value} bytes are not rows of {self.dtype} {shape[1:]}")
            shape = (nbytes.value // strides[0], *shape[1:])
        is_missing = not nbytes.value and (self._away is None or rank in self._away)
        kind = MissingPart if is_missing else RemoteArray
        return kind(_c.Address(self._handle, rank, 0), self.dtype, shape, strides)

    @property
    def name(self) -> str | None:
        """What `ferry status`, `ferry top` and the profile call it, in at most 64 bytes. Each rank sets its own."""
        return self._label

    @name.setter
    def name(self, name: str | None) -> None:
        check(lib.ferry_segment_name(self._handle, encoded_name(name)))
        self._label = name or None

    def _note_away(self, ranks: list[int]) -> None:
        if self._away is not None:
            self._away = sorted({*self._away, *ranks})

    def __iter__(self) -> Iterator[RemoteArray]:
        return (self[rank] for rank in range(lib.ferry_size() or 1))  # Outside a job the first one raises.

    @once_then_tidying
    @refused_by_its_team
    def seal(self) -> None:
        """Collective. From now on writes are refused, and each node may cache what it reads."""
        check(lib.ferry_seal(self._handle))

    @once_then_tidying
    @refused_by_its_team
    def seal_firmly(self) -> None:
        """Collective. As seal(), and gets wait for no other machine. Once a rank has failed, unseal() is refused."""
        check(lib.ferry_seal_firmly(self._handle))

    @once_then_tidying
    @refused_by_its_team
    def unseal(self) -> None:
        """Collective."""
        check(lib.ferry_unseal(self._handle))

    @once_then_tidying
    @refused_by_its_team
    def accumulate_begin(self) -> None:
        """Collective. From now on only accumulates are allowed, and each node may add up those to hot blocks."""
        check(lib.ferry_accumulate_begin(self._handle))

    @once_then_tidying
    @refused_by_its_team
    def accumulate_end(self) -> None:
        """Collective. Makes the sums visible."""
        check(lib.ferry_accumulate_end(self._handle))

    @once_then_tidying
    @refused_by_its_team
    def save(self, path: str | os.PathLike) -> None:
        """Collective. Writes every rank's array under a folder that all machines share, in place of its last save.
        It may raise NotSaved, as ferry.save() does."""
        state = AWAY_MARK + json.dumps(self._away).encode()
        lost_stores.raise_any(check_all=True)
        check(lib.ferry_save_all(self._handle, 1, state, len(state), _c.path(path)))

    @once_then_tidying
    @refused_by_its_team
    def free(self) -> None:
        """Collective."""
        blocks.check_blocks(self._handle.id)  # Their ends will find nothing to compare with.
        check(lib.ferry_free(self._handle))

    def __enter__(self) -> Segment:
        return self

    def __exit__(self, kind, *_):
        if kind is None:  # The other ranks may not have met the exception, and would not be freeing.
            self.free()


def encoded_name(name: str | None) -> bytes:
    """A collective calls this before it makes an array that it could not name."""
    if not isinstance(name, str | None):
        raise TypeError(f"a name is a str, and not a {type(name).__name__}")
    encoded = (name or "").encode(errors="surrogateescape")
    if len(encoded) > 64 or b"\0" in encoded:
        raise ValueError("a name has at most 64 bytes, and no null byte")
    return encoded


def layout(shape, dtype):
    shape = tuple(map(operator.index, shape if np.iterable(shape) else [shape]))
    dtype = np.dtype(dtype)
    if dtype.hasobject:
        raise TypeError("Python objects cannot be shared between processes")
    shape, dtype = shape + dtype.shape, dtype.base
    if dtype.itemsize == 0 or (dtype.kind in "mM" and np.datetime_data(dtype)[0] == "generic"):
        raise TypeError(f"{dtype} needs a length or a unit, as in 'U8' or 'datetime64[s]'")
    nbytes = math.prod(shape) * dtype.itemsize
    if min(shape, default=0) < 0 or nbytes >= 2**63:
        raise ValueError(f"no array can have the shape {shape}")
    return shape, dtype, nbytes


# `mirrored=False` and `sums` are ferry_alloc_options' `unmirrored` and `sums`. ferry.h says what each gains, why it is
# off, when to choose it, and where the journal has it.
@once_then_tidying
@refused_together
def alloc(shape: int | Sequence[int], dtype: DTypeLike = float, *, mirrored: bool = True, sums: str = "serial",
          quantum: float = 0.0, group: Sequence[int] | None = None, name: str | None = None) -> Segment:
    """Collective, among all ranks or those in `group`. Returns a Segment of zeros. Ranks may differ in shape[0].

    `sums` is "serial", "relaxed" or "exact", which rounds to multiples of `quantum`: see ferry_sums in ferry.h.
    With other sums, a quantum only lets values that were `rounded` to it travel packed.
    `group` cannot be a remote view or a global array.
    """
    ranks = job.members_of(group)
    encoded_name(name)
    shape, dtype, nbytes = layout(shape, dtype)
    segment, options = Segment(shape, dtype), _options(mirrored, sums, quantum)
    status = with_message(lib.ferry_alloc_typed(*job.among(ranks), _kind_of(segment), nbytes, options, segment._handle))
    segment._is_of_a_group = ranks is not None and len(ranks) < job.size()
    segment._away = [] if ranks is None else list(set(range(job.size())) - set(ranks))
    segment._note_away(job.absentees())
    if name and segment._handle.id:
        segment.name = name
    return check(status, segment)


@refused_together
def alloc_bytes(memory: Segment, **options: Any) -> Segment:
    """Collective. Allocates the `memory` of a global array, on whose type the ranks have agreed."""
    nbytes = layout(memory._shape, memory.dtype)[2]
    return check(lib.ferry_alloc(nbytes, _options(**options), memory._handle), memory)


def _options(mirrored: bool, sums: str, quantum: float) -> _c.AllocOptions:
    return _c.AllocOptions(ctypes.sizeof(_c.AllocOptions), not mirrored, _c.choice(sums, _c.SUMS), quantum)


@once_then_tidying
@refused_together
def restore(path: str | os.PathLike, shape: int | Sequence[int] = 0, dtype: DTypeLike = float) -> Segment:
    """Collective, in a job of as many ranks. A saved Segment. A save holds bytes, so name the shape and type again;
    shape[0] does not matter, since each rank's follows from the size of its part."""
    folder, segment = _c.path(path), Segment(*layout(shape, dtype)[:2])
    status = with_message(lib.ferry_restore_typed(_kind_of(segment), folder, segment._handle))
    if segment._handle.id:
        segment._away = _away_from(folder) if _has_empty_part(segment) else []
        segment._note_away(job.absentees())
    return check(status, segment)


def _kind_of(segment: Segment) -> int:
    """Each rank applies its own type and rows to the others' parts, so all must agree on them."""
    return digest((segment.dtype, segment._shape[1:]))


def _has_empty_part(segment: Segment) -> bool:
    nbytes = ctypes.c_size_t()
    return any(lib.ferry_segment_size(segment._handle, rank, nbytes) or not nbytes.value for rank in range(job.size()))


def _away_from(folder: bytes) -> list[int] | None:
    """What Segment.save() has noted there."""
    saved = ctypes.POINTER(_c.Saved)()
    if lib.ferry_saved_open(folder, ALONE, saved) or not saved:
        return None
    size = saved.contents.state_bytes
    is_noted = size > len(AWAY_MARK) and ctypes.string_at(saved.contents.state, len(AWAY_MARK)) == AWAY_MARK
    note = ctypes.string_at(saved.contents.state, size)[len(AWAY_MARK):] if is_noted else b"null"
    lib.ferry_saved_close(saved)
    return json.loads(note)


def rounded(values: ArrayLike, quantum: float) -> np.ndarray:
    """A local copy, rounded to multiples of `quantum`, a power of two. In an array that was made with that quantum,
    such values travel in fewer bytes."""
    result = np.array(values, order="C")
    check(lib.ferry_round(result.ctypes.data, result.size, _c.type_of(result.dtype), quantum))
    return result


def buffer(shape: int | Sequence[int], dtype: DTypeLike = float) -> np.ndarray:
    """A local array that the agent can reach, which saves a copy as the `out` of a get. It may outlast the job."""
    shape, dtype, nbytes = layout(shape, dtype)
    pointer = ctypes.c_void_p()
    check(lib.ferry_buffer_alloc(max(nbytes, 1), pointer))
    array = _c.array_at(pointer.value, shape, dtype)
    weakref.finalize(array.base, lib.ferry_buffer_free, pointer).atexit = False
    return array
