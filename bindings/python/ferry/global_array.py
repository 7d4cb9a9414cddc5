"""The global array as programs see it, and the calls that make one. Its methods call the algorithms below it."""

from __future__ import annotations

import os
from typing import Any, Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import arithmetic, contraction, datasets, saves
from .bad_calls import refused_together
from .indices import REDUCTIONS
from .late_warnings import after_the_work
from .segment import encoded_name
from .swallowed import noting_failure
from .tiled_array import Blueprint, TiledArray, local
from .values import RemoteValues

Operator = Callable[[Any, Any], Any]
_REFLECTED = {np.add: "__radd__", np.subtract: "__rsub__", np.multiply: "__rmul__", np.true_divide: "__rtruediv__",
              np.matmul: "__rmatmul__"}
_METHODS = {np.sum: "sum", np.vdot: "vdot", np.linalg.norm: "norm", np.transpose: "transpose", np.copy: "copy"}


def _operators(ufunc: np.ufunc) -> tuple[Operator, Operator, Operator]:
    """The methods for `a + x`, `x + a` and `a += x`."""
    return (lambda a, x: arithmetic.elementwise(ufunc, a, x, like=a),
            lambda a, x: arithmetic.elementwise(ufunc, _fetched(x), a, like=a),
            lambda a, x: arithmetic.update(a, ufunc, x))


@refused_together
def _fetched(operand: Any) -> Any:
    """A remote element becomes a number, and so agrees with that number on another rank."""
    return operand.get() if isinstance(operand, RemoteValues) else operand  # type: ignore[attr-defined]


class GlobalArray(TiledArray):
    """An array that any rank can read, assign and add to, wherever its elements are. Make one with zeros() or array().

    `a[index]` reads a copy, and `a[index] = values` assigns. Both take NumPy's indices. The copy is read-only,
    since a store into it would not reach the array as it does in NumPy; get() gives one that can be changed.
    Other ranks see a write after the writer's next fence or collective. Every call waits out a silent node, for up to
    FERRY_GIVE_UP, and none minds that ranks have failed: their tiles are still there. In a `with` block the array is
    freed at the end. Otherwise it is freed once no rank refers to it, when the next array is made. A loop may keep
    its memory for later results, as docs/python-speed.md says.

    What computes is collective: every rank makes the call, which happens once. An operand is a global array, or a
    number or a local array that is the same on every rank. Shapes and types combine as in NumPy. A result that is an
    array is a new global array, and one that is a number is returned on every rank.

    An absent tile takes no room, and reads as zeros. Zeros may be written to it. A write of any other value to it
    raises ArgumentError, and changes nothing.
    """

    __array_priority__ = 1000  # So sparse matrices leave `x + a` to us.

    @noting_failure  # type: ignore[misc]
    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """An ndarray's `x + a` comes here, and so does np.add.at(a, ...). All else is refused, such as np.sin(a)."""
        if method == "at" and inputs[0] is self and ufunc in REDUCTIONS:
            return self._ufunc_at(ufunc, *inputs[1:])
        if method != "__call__" or options or ufunc not in _REFLECTED or isinstance(inputs[0], GlobalArray):
            self._refuse()
        return getattr(self, _REFLECTED[ufunc])(inputs[0])

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        if function is np.dot and not options:
            return contraction.product(*arguments, like=self)
        method = _METHODS.get(function)
        if method and arguments and isinstance(arguments[0], GlobalArray):
            return getattr(arguments[0], method)(*arguments[1:], **options)
        raise TypeError(f"numpy.{function.__name__} would fetch the whole array: if that is meant, pass np.asarray(a)")

    __add__, __radd__, __iadd__ = _operators(np.add)
    __sub__, __rsub__, __isub__ = _operators(np.subtract)
    __mul__, __rmul__, __imul__ = _operators(np.multiply)
    __truediv__, __rtruediv__, __itruediv__ = _operators(np.true_divide)

    def __neg__(self) -> Any:
        return arithmetic.elementwise(np.negative, self, like=self)

    def __abs__(self) -> Any:
        return arithmetic.elementwise(np.absolute, self, like=self)

    def __matmul__(self, other: Any) -> Any:
        return contraction.product(self, other, like=self)

    def __rmatmul__(self, other: Any) -> Any:
        return contraction.product(other, self, like=self)

    def __imatmul__(self, other: Any) -> Any:
        raise TypeError("a product is a new array: write a = a @ b")

    @refused_together
    def dot(self, other: Any) -> Any:
        """self @ other, for vectors and matrices."""
        return contraction.product(self, other, like=self)

    # ---- Numbers. Their bits depend on the tiling, but not on who has failed. ----

    @refused_together
    def sum(self) -> Any:
        """The sum of all elements."""
        return arithmetic.reduction("sum", np.sum, self, like=self)

    @refused_together
    def vdot(self, other: Any) -> Any:
        """The sum of conj(self) * other, for arrays of one shape. For real arrays, that is Global Arrays' dot."""
        return arithmetic.reduction("vdot", np.vdot, self, other, like=self)

    @after_the_work
    @refused_together
    def norm(self) -> Any:
        """The Euclidean or Frobenius norm."""
        return np.sqrt(arithmetic.reduction("norm", _squares, self, like=self))

    # ---- Arrays ----

    @refused_together
    def assign(self, values: Any) -> None:
        """Does self[...] = values once, where `values` may be a global array too."""
        arithmetic.assign(self, values)

    @after_the_work
    @refused_together
    def copy(self, **options: Any) -> Any:
        """The options are those of zeros(), with the same defaults. But without a `tile`, the tiles stay as they are,
        and so do the absent ones."""
        kept = {} if "tile" in options else {"tile": self.tile, "present": self._tiling.present}
        blueprint = Blueprint(self.shape, self.dtype, **{**kept, **options})
        if kept and "present" not in options:
            blueprint.derived_from(self._tiling)
        result = blueprint.made(zeroed=False)
        result.assign(self)
        return result

    @refused_together
    def transpose(self, *axes: Any) -> Any:
        """A copy, where NumPy gives a view. It is sealed, since a store into it would not reach this array."""
        return arithmetic.transpose(self, *axes)

    T = property(transpose)

    @property
    def name(self) -> str | None:
        """What `ferry status`, `ferry top` and the profile call it, in at most 64 bytes. Each rank sets its own."""
        return self._segment.name

    @name.setter
    def name(self, name: str | None) -> None:
        self._segment.name = name

    @refused_together
    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the array under a folder that all machines share, in place of its last save. load() reads it.
        It may raise NotSaved, as ferry.save() does."""
        saves.write(path, self)


TiledArray.made_as = GlobalArray


def _squares(block: Any) -> Any:
    block = block if block.dtype.kind in "fc" else block.astype(float)
    return np.vdot(block, block).real


# `mirrored=False` and `sums` are ferry_alloc_options' `unmirrored` and `sums`. ferry.h says what each gains, why it is
# off, when to choose it, and where the journal has it.
@after_the_work
@refused_together
def zeros(shape: int | Sequence[int], dtype: DTypeLike = float, *, tile: Sequence[int | Sequence[int]] | None = None,
          present: ArrayLike | None = None, mirrored: bool = True, sums: str = "serial",
          quantum: float = 0.0, name: str | None = None) -> GlobalArray:
    """Collective. A global array of zeros. For each axis, `tile` has the length of its tiles, or a list with the length
    of each. Without it, each rank gets about one tile. `present` has a truth value for each tile: see GlobalArray.

    `sums` is "serial", "relaxed" or "exact", which rounds to multiples of `quantum`: see ferry_sums in ferry.h.
    """
    encoded_name(name)
    blueprint = Blueprint(shape, dtype, tile=tile, present=present, mirrored=mirrored, sums=sums, quantum=quantum)
    result: GlobalArray = blueprint.made(zeroed=True)
    if name:
        result.name = name
    return result


@after_the_work
@refused_together
def array(values: ArrayLike, dtype: DTypeLike | None = None, **options: Any) -> GlobalArray:
    """Collective. A global array with these values, which every rank must pass alike. The options are zeros()'s."""
    whole = np.asarray(local(values), dtype)
    result = zeros(whole.shape, whole.dtype, **options)
    result.assign(whole)
    return result


@after_the_work
@refused_together
def from_dataset(source: Any, *, name: str | None = None, **options: Any) -> GlobalArray:
    """Collective. A global array with the elements of a Zarr array, an h5py dataset, a NumPy memmap or a SavedArray,
    which every rank has opened for itself. Each reads only its own tiles, or its share of the source's chunks if those
    are longer, or the tiles irregular or absent. The options are zeros()'s."""
    if source.dtype.hasobject:
        raise TypeError("a global array cannot hold Python objects; convert text or lists to a fixed length first")
    encoded_name(name)
    result: GlobalArray = datasets.copy_of(source, datasets.type_read_from(source).newbyteorder("="), options)
    if name:
        result.name = name
    return result
