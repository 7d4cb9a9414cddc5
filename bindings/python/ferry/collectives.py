"""Broadcast and allgather. docs/collectives.md says what they give when ranks fail."""

from __future__ import annotations

from typing import Any, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _c, job, own_work
from ._c import lib
from .bad_calls import refused_together
from .digests import digest
from .errors import Lost, check, class_of
from .tidying import then_tidying
from .values import unmasked


def _plain(values: ArrayLike) -> NDArray[Any]:
    array = np.array(unmasked(values), order="C")
    if array.dtype.hasobject:
        raise TypeError("Python objects cannot travel between ranks: pass numbers, records or fixed strings")
    return array


def _kind_of(array: NDArray[Any]) -> int:
    return digest((array.dtype, array.shape))


@then_tidying
@refused_together
def broadcast(values: ArrayLike, root: int = 0, *, group: Sequence[int] | None = None) -> Any:
    """Collective, among all ranks or those in `group`. Returns the values of `root`, as a new array or a scalar.
    Every rank passes values of that shape and type. If the root has failed, all raise Lost, with no result."""
    ranks = job.members_of(group)
    result, root = _plain(values), _c.integer(root)
    status = lib.ferry_broadcast_typed(*job.among(ranks), _kind_of(result), result.ctypes.data, result.nbytes, root)
    lacks_root = class_of(status) is Lost and lib.ferry_rank_failed(root)
    return check(status, None if lacks_root else result[()])


@then_tidying
@refused_together
def allgather(values: ArrayLike, *, group: Sequence[int] | None = None) -> Any:
    """Collective, among all ranks or those in `group`. Returns an array with one more axis, the first, along which lie
    the values of each in turn. Those of a failed rank are zeros. Every rank passes the same shape and type."""
    ranks = job.members_of(group)
    mine = _plain(values)
    own_work.note_sign()  # A rank can find itself in the result.
    result = np.empty((job.size() if ranks is None else len(ranks), *mine.shape), mine.dtype)
    return check(lib.ferry_allgather_typed(*job.among(ranks), _kind_of(mine), mine.ctypes.data, result.ctypes.data,
                                           mine.nbytes), result)
