"""The global array as programs see it, and the calls that make one. Its methods call the algorithms below it."""

from __future__ import annotations

import os
import sys
from typing import Any, Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import arithmetic, datasets, like_numpy, rearranging, saves, swallowed
from .bad_calls import refused_together
from .indices import REDUCTIONS
from .late_warnings import after_the_work
from .like_numpy import applied
from .segment import encoded_name
from .tidying import once_then_tidying
from .tiled_array import Blueprint, TiledArray, local

Method = Callable[..., Any]


def _operators(ufunc: Any) -> tuple[Method, Method, Method]:
    """The methods for `a + x`, `x + a` and `a += x`."""
    return (lambda a, x: applied(ufunc, a, x), lambda a, x: applied(ufunc, x, a),
            lambda a, x: applied(ufunc, a, x, out=(a,)))


def _operator(ufunc: Any) -> Method:
    return lambda *operands: applied(ufunc, *operands)


def _equality(ufunc: np.ufunc) -> Method:
    def compare(a: GlobalArray, x: Any) -> Any:
        swallowed.raise_swallowed(a)
        if type(x).__module__.startswith("scipy.sparse"):  # Older versions of SciPy do this before they ask.
            x = x.todense()
        return ufunc is np.not_equal if x is None else applied(ufunc, a, x)
    return compare


def _method(function: Any) -> Method:
    def method(a: GlobalArray, /, *arguments: Any, **options: Any) -> Any:
        return like_numpy.function_call(function, (a, *arguments), options)

    method.__doc__ = f"Collective. As NumPy's {function.__name__}(). A view becomes a sealed copy."
    return method


class GlobalArray(TiledArray):
    """An array that any rank can read, assign and add to, wherever its elements are. Make one with zeros() or array().

    `a[index]` reads a copy, and `a[index] = values` assigns. Both take NumPy's indices. The copy is read-only,
    since a store into it would not reach the array as it does in NumPy; get() gives one that can be changed.
    Other ranks see a write after the writer's next fence or collective. Every call waits out a silent node, for up to
    FERRY_GIVE_UP. The tiles of failed ranks are still there, and init() says when a call tells of a death. In a `with`
    block the array is freed at the end. Otherwise it is freed by the first collective at which no rank refers to it,
    though arithmetic keeps up to 1 MiB a rank for its next result.

    What computes is collective: every rank makes the call, which happens once. An operand is a global array, or a
    number or a local array that is the same on every rank. Shapes and types combine as in NumPy. A result that is an
    array is a new global array, and one that is a number is returned on every rank.

    An absent tile takes no room, and reads as zeros. Zeros may be written to it. A write of any other value to it
    raises ArgumentError, and changes nothing.
    """

    __array_priority__ = 1000  # So sparse matrices leave `x + a` to us.

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """np.exp(a) comes here, and so do an ndarray's `x + a` and np.add.at(a, ...)."""
        if method == "at" and inputs[0] is self and ufunc in REDUCTIONS:
            return self._ufunc_at(ufunc, *inputs[1:])
        try:
            return like_numpy.ufunc_call(ufunc, method, inputs, options)
        except Exception as error:
            if ufunc in (np.equal, np.not_equal):
                swallowed.keep_for_comparison(self, error, sys._getframe().f_back)
            raise

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        return like_numpy.function_call(function, arguments, options)

    _data = property(TiledArray._refuse)  # np.ma asks for this in a comparison, and would then fetch the whole array.

    __add__, __radd__, __iadd__ = _operators(np.add)
    __sub__, __rsub__, __isub__ = _operators(np.subtract)
    __mul__, __rmul__, __imul__ = _operators(np.multiply)
    __truediv__, __rtruediv__, __itruediv__ = _operators(np.true_divide)
    __floordiv__, __rfloordiv__, __ifloordiv__ = _operators(np.floor_divide)
    __mod__, __rmod__, __imod__ = _operators(np.remainder)
    __pow__, __rpow__, __ipow__ = _operators(like_numpy.power)
    __and__, __rand__, __iand__ = _operators(np.bitwise_and)
    __or__, __ror__, __ior__ = _operators(np.bitwise_or)
    __xor__, __rxor__, __ixor__ = _operators(np.bitwise_xor)
    __lshift__, __rlshift__, __ilshift__ = _operators(np.left_shift)
    __rshift__, __rrshift__, __irshift__ = _operators(np.right_shift)
    __divmod__, __rdivmod__ = _operators(np.divmod)[:2]
    __lt__, __le__, __gt__, __ge__ = map(_operator, (np.less, np.less_equal, np.greater, np.greater_equal))
    __neg__, __pos__, __abs__, __invert__ = map(_operator, (np.negative, np.positive, np.absolute, np.invert))
    __eq__, __ne__ = _equality(np.equal), _equality(np.not_equal)
    __hash__ = TiledArray.__hash__

    def __bool__(self) -> bool:  # type: ignore[override]
        raise TypeError("a global array is neither true nor false: use a.any() or a.all(), or read an element")

    def __matmul__(self, other: Any) -> Any:
        return like_numpy.ufunc_call(np.matmul, "__call__", (self, other), {})

    def __rmatmul__(self, other: Any) -> Any:
        return like_numpy.ufunc_call(np.matmul, "__call__", (other, self), {})

    def __imatmul__(self, other: Any) -> Any:
        raise TypeError("a product is a new array: write a = a @ b")

    # ---- Reductions and products. Their bits depend on the tiling, but not on who has failed. ----

    sum, prod, max, min, any, all = map(_method, (np.sum, np.prod, np.max, np.min, np.any, np.all))
    mean, var, std, argmax, argmin = map(_method, (np.mean, np.var, np.std, np.argmax, np.argmin))
    trace, norm, dot, vdot = map(_method, (np.trace, np.linalg.norm, np.dot, np.vdot))

    # ---- Arrays ----

    astype, round, diagonal = map(_method, (like_numpy.astype, np.round, np.diagonal))
    reshape, flatten, ravel = map(_method, (np.ndarray.reshape, np.ndarray.flatten, np.ravel))
    squeeze, swapaxes = map(_method, (np.squeeze, np.swapaxes))
    real, imag = property(_method(np.real)), property(_method(np.imag))
    part = property(rearranging.Parts, doc=rearranging.Parts.__doc__)

    def conj(self) -> Any:
        """Collective. As in NumPy, a real array is its own conjugate."""
        return applied(np.conjugate, self) if self.dtype.kind == "c" else self

    conjugate = conj

    def clip(self, min: Any = None, max: Any = None) -> Any:
        """Collective. As NumPy's clip()."""
        return np.clip(self, min, max)

    @refused_together
    def assign(self, values: Any) -> None:
        """Does self[...] = values once, where `values` may be a global array too."""
        arithmetic.assign(self, values)

    @after_the_work
    @refused_together
    def copy(self, *, name: str | None = None, **options: Any) -> Any:
        """The options are those of zeros(), with the same defaults. But without a `tile`, the tiles stay as they are,
        and so do the absent ones."""
        encoded_name(name)
        kept = {} if "tile" in options else {"tile": self.tile, "present": self._tiling.present}
        blueprint = Blueprint(self.shape, self.dtype, **{**kept, **options})
        if kept and "present" not in options:
            blueprint.derived_from(self._tiling)
        result = blueprint.made(zeroed=False)
        if name:
            result.name = name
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

    @once_then_tidying
    @refused_together
    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the array under a folder that all machines share, in place of its last save. load() reads it.
        It may raise NotSaved, as ferry.save() does."""
        saves.write(path, self)


TiledArray.made_as = GlobalArray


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
