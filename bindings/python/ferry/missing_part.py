"""The part of a rank that was away when its segment was made."""

from __future__ import annotations

from typing import Any, ContextManager

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import BoundsError
from .remote import RemoteArray


class MissingPart(RemoteArray):
    """It is empty. NumPy would broadcast a number or a row to none of its elements, and so drop it in silence."""

    def put(self, values: ArrayLike, *, wait: bool = True) -> Any:
        return super().put(self._nothing(values), wait=wait)

    def put_signal(self, values: ArrayLike, signal: RemoteArray, value: int = 1, *, add: bool = False) -> None:
        super().put_signal(self._nothing(values), signal, value, add=add)

    def accumulate(self, values: ArrayLike, scale: complex | None = None, reduction: str = "sum", *,
                   wait: bool = True) -> Any:
        return super().accumulate(self._nothing(values), scale, reduction, wait=wait)

    def fill(self, value: ArrayLike, *, wait: bool = True) -> Any:
        return super().put(value, wait=wait)

    def access(self, write: bool = False, *, snapshot: bool = False) -> ContextManager[NDArray[Any]]:
        if write:
            raise self._refusal()
        return super().access(snapshot=snapshot)

    def in_place(self) -> NDArray[Any]:
        array = super().in_place()
        array.flags.writeable = False
        return array

    def _nothing(self, values: ArrayLike) -> ArrayLike:
        if np.size(values):
            raise self._refusal()
        return values

    def _refusal(self) -> BoundsError:
        return BoundsError(f"rank {self.rank} has no part in this segment, as when it was away at alloc(). "
                           "Saves from C or from earlier versions do not tell that from an empty part: "
                           "write only `if len(part)`")
