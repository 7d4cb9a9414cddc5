"""What Python's operators and NumPy make of this package's objects: the true answer, or an exception.

Python's defaults would give neither. By them any object is true, differs from every number, and fits into an array.
"""

import operator
import sys
from collections.abc import Sequence

import numpy as np

from . import lost_stores
from .blocks import detached
from .indices import REDUCTIONS
from .read_only import Collective
from .swallowed import element_of, never_swallowed, noting_failure


class FixedAttributes:
    """An ndarray acts on `x.shape = ...`, `x.real = ...` and the like. Here that would change a name and not the data."""

    def __setattr__(self, name, value):
        if name in {"shape", "dtype", "strides", "ndim", "size", "data", "flat", "real", "imag"}:
            raise AttributeError(f"the attribute {name!r} of a {type(self).__name__} cannot be set")
        object.__setattr__(self, name, value)


class SeenBySciPy:
    """SciPy 1.10 has a sparse matrix differ from whatever is no ndarray, and never asks the other operand. It does ask
    isinstance(). So to that one question this passes for an ndarray, and the comparison is left to NumPy and to us."""

    @property  # type: ignore[misc]
    def __class__(self):
        asker = sys._getframe().f_back
        if asker and asker.f_code.co_name == "isdense" and asker.f_globals["__name__"].startswith("scipy.sparse"):
            if asker.f_back.f_code.co_name in ("__eq__", "__ne__"):
                return np.ndarray
        return type(self)


class RemoteValues(FixedAttributes, SeenBySciPy, np.lib.mixins.NDArrayOperatorsMixin):
    """For a view of remote memory. Each use as a value gets the data anew, and acts as NumPy does on that copy."""

    __hash__ = None  # type: ignore[assignment]

    @never_swallowed
    def __array__(self, dtype=None, copy=None):
        if copy is False:
            raise ValueError("remote memory cannot become an array without a copy: see access() and in_place()")
        return lost_stores.as_array(self.get(), dtype, copy)

    @noting_failure
    def __array_ufunc__(self, ufunc, method, *inputs, **options):
        if method == "at" and inputs[0] is self and self.shape and ufunc in REDUCTIONS:
            return self._ufunc_at(ufunc, *inputs[1:])
        targets = inputs[:1] if method == "at" else options.get("out", ())
        if any(isinstance(target, RemoteValues) for target in targets):
            raise TypeError("arithmetic in place would lose other ranks' updates: use accumulate(), or get() and put()")
        options = {name: _fetched(option) for name, option in options.items()}
        return getattr(ufunc, method)(*map(_fetched, inputs), **options)

    def __bool__(self):
        return bool(element_of(self))

    def __int__(self):
        return int(element_of(self))

    def __float__(self):
        return float(_at_most_double(element_of(self)))

    def __complex__(self):
        return complex(_at_most_double(element_of(self)))

    def __index__(self):
        if len(self.shape) == 1 and self.dtype.kind in "iu" and self.dtype.itemsize > 1:
            # After a TypeError, bytearray() would go on to make one byte of each element.
            raise ValueError("a remote array is neither an integer nor a buffer: use get()")
        return operator.index(np.asarray(self.get()))  # That refuses a bool, which NumPy then takes for a mask.

    def __bytes__(self):
        return bytes(self.get())

    def __format__(self, spec):
        return format(self.get(), spec) if spec else repr(self)

    def __len__(self):
        if not self.shape:
            raise TypeError("a single remote element has no length")
        return self.shape[0]

    def __iter__(self):
        """As in NumPy, rows are views and elements are values."""
        rows = range(len(self))
        return iter(self.get()) if len(self.shape) == 1 else (self[row] for row in rows)

    def __reversed__(self):
        return reversed(list(self))

    def __contains__(self, value):
        return _fetched(value) in np.asarray(self)

    def __copy__(self, memo=None):
        raise TypeError("a copy of a remote view would change with it: use get()")

    __deepcopy__ = __copy__

    def __reduce_ex__(self, protocol=None):
        raise TypeError("a pickle of a remote view would hold none of its data: use get()")

    __reduce__ = __reduce_ex__


def _on_copies(operation):
    return (lambda view, other: NotImplemented if isinstance(other, Collective) else operation(view.get(), _fetched(other)),
            lambda view, other: operation(other, view.get()))


# The mixin would call a ufunc, and so pass over the other operand's own arithmetic, such as the product of np.matrix.
for _name in "add sub mul truediv floordiv mod pow matmul and or xor lshift rshift".split():
    for _prefix, _method in zip(("", "r"), _on_copies(getattr(operator, f"__{_name}__"))):
        setattr(RemoteValues, f"__{_prefix}{_name}__", _method)
for _name in "eq ne lt le gt ge".split():
    setattr(RemoteValues, f"__{_name}__", _on_copies(getattr(operator, _name))[0])


def converted(values, dtype):
    """The values as an array of that type, unless that would change more than their rounding."""
    given = np.asarray(values)
    if isinstance(values, Sequence) and not given.size:  # To NumPy, an empty list is one of floats.
        return np.empty(given.shape, dtype)
    are_integers = given.dtype.kind in "iu" and dtype.kind in "iu"  # To NumPy, signed and unsigned are two kinds.
    result = given.astype(dtype, casting="unsafe" if are_integers else "same_kind", copy=False)
    if _has_wrapped(given, result):
        raise OverflowError(f"the values do not fit into {dtype}")
    return result


def type_of_sums(dtype: np.dtype) -> np.dtype:
    """The type of the partial sums of such a result. NumPy adds float16 in float32, and rounds only the total."""
    return np.dtype(np.float32) if dtype.char == "e" else dtype


def _has_wrapped(given, result):
    """NumPy casts records field by field, in their order. A field may change its shape too."""
    if given.dtype == result.dtype:
        return False
    if given.dtype.names and result.dtype.names:
        fields = zip(given.dtype.names, result.dtype.names)
        return any(_has_wrapped(given[old], given[old].astype(result[new].dtype, copy=False)) for old, new in fields)
    return result.dtype.kind in "iu" and not np.can_cast(given.dtype, result.dtype) and np.any(result != given)


def terms_and_scale(values, scale, reduction, dtype):
    """Those of an accumulate. The library multiplies in the target's type. So where NumPy would use a wider one, the
    product is taken here: a factor need not fit where the product does."""
    values = unmasked(values)
    if scale is None or reduction != "sum" or dtype.kind not in "fc":
        return values, scale
    values, factor = np.asarray(values), np.broadcast_to(unmasked(scale), ())
    number = scale if type(scale) in (int, float, complex) else factor[()]
    are_numbers = values.dtype.kind in "biufc" and factor.dtype.kind in "biufc"
    if not are_numbers or np.can_cast(widest := np.result_type(values.dtype, dtype, number), dtype):
        return values, factor
    return np.multiply(values, number, dtype=widest), None


def assigned(values, dtype):
    """What an ndarray of that type stores for them. It checks NumPy's scalars, which np.asarray() would only cast."""
    if values is np.ma.masked:
        raise ValueError("a masked element has no value")
    if not isinstance(values, np.generic):
        return detached(np.asarray(values, dtype))
    element = np.empty(1, dtype)
    element[0] = values
    return element.reshape(())


def unmasked(values):
    """For the terms of a sum, to which np.asarray would add the elements that a mask hides."""
    if isinstance(values, np.ma.MaskedArray):
        raise TypeError("a mask would be ignored: pass x.filled(0), or np.asarray(x) for all elements")
    if isinstance(values, Sequence) and not isinstance(values, (str, memoryview)):
        if not all(issubclass(kind, (int, float, complex, np.generic)) for kind in set(map(type, values))):
            for item in values:
                unmasked(item)
    return values


def _at_most_double(values):
    """NumPy stores a remote element in an array by way of float() or complex(), even in one of long doubles."""
    if values.dtype.char in "gG":
        raise TypeError("a long double would be rounded: use get()")
    if values.dtype.kind in "iu" and float(values) != int(values):
        raise TypeError("so large an integer would be rounded: use get()")
    return values


def _fetched(operand):
    return operand.get() if isinstance(operand, RemoteValues) else operand


class NoValue(FixedAttributes, SeenBySciPy):
    """For a handle, which stands for data without being it. It can be compared only with its own kind, and None.

    One without an __array__ of its own also refuses NumPy's functions, since np.array_equal() takes any error for False.
    """

    _advice = ""

    def _refuse(self, *_, **__):
        raise TypeError(f"a {type(self).__name__} is not a value: {self._advice}")

    __array__, __array_ufunc__ = never_swallowed(_refuse), noting_failure(_refuse)
    __bool__ = __contains__ = __copy__ = __deepcopy__ = __reduce__ = __reduce_ex__ = _refuse
    __hash__ = object.__hash__

    def __eq__(self, other):
        if other is not None and not isinstance(other, type(self)):
            self._refuse()
        return self is other
