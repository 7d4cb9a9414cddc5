"""The array of a block. Before NumPy reads it or stores into it, those elements catch up.

Ranks may order their work by a message that ferry never sees. A store of the value that the copy still had would then
leave no trace, and a sum would start from the old value.
"""

import functools

import numpy as np

from .catching_up import open_copies
from .read_only import Collective, ReadOnlyArray
from .ufunc_at import root_of


class BlockArray(ReadOnlyArray):
    """In all else an ndarray. After its block it is read-only, and so are its views."""

    def _plain(self):
        self._catch_up()
        return self.view(np.ndarray)

    def _catch_up(self, index=...):
        root = root_of(self)
        if copy := open_copies.get(id(root)):
            copy.catch_up_part(*_bounds(_view_around(self.view(np.ndarray), index)))
        elif not root.flags.writeable:
            self.flags.writeable = False

    def __getitem__(self, index):
        result = super().__getitem__(index)
        if isinstance(result, BlockArray) and root_of(result) is root_of(self):
            return result
        self._catch_up(index)
        return self.view(np.ndarray)[index]

    def __setitem__(self, index, values):
        _catch_up_any([values])
        self._catch_up(index)
        super().__setitem__(index, values)

    def __array_function__(self, function, types, arguments, options):
        if any(issubclass(kind, Collective) for kind in types):
            return NotImplemented
        _catch_up_any([*arguments, *options.values()])
        if not hasattr(function, "_implementation"):  # This array is only the `like` of a new one.
            return function(*arguments, **options)
        result = super().__array_function__(function, types, arguments, options)
        is_new = isinstance(result, BlockArray) and root_of(result) is result
        return result.view(np.ndarray) if is_new else result


def _method(name):
    """A view that it gives catches up in its turn. All else is as for a plain array."""
    @functools.wraps(getattr(np.ndarray, name))
    def call(self, /, *arguments, **options):
        _catch_up_any([*arguments, *options.values()])
        plain = self._plain()
        result = getattr(plain, name)(*arguments, **options)
        if type(result) is not np.ndarray or root_of(result) is not root_of(self):
            return result
        return self if result is plain else result.view(BlockArray)
    return call


def _property(name, *, gives_view=False):
    inherited = getattr(np.ndarray, name)

    def store(self, values):
        _catch_up_any([self, values])
        inherited.__set__(self, values)

    return property(inherited.__get__ if gives_view else lambda self: getattr(self._plain(), name), store)


_WITHOUT_VALUES = {"resize", "setflags", "squeeze", "swapaxes", "transpose", "view"}
for _name, _attribute in vars(np.ndarray).items():
    if callable(_attribute) and not _name.startswith("_") and _name not in _WITHOUT_VALUES:
        setattr(BlockArray, _name, _method(_name))
for _name in "bool int float complex index str format contains copy deepcopy".split():
    setattr(BlockArray, f"__{_name}__", _method(f"__{_name}__"))
for _name in "ctypes", "data", "flat", "real", "imag":
    setattr(BlockArray, _name, _property(_name, gives_view=_name in ("real", "imag")))


def caught_up(values):
    """For this package's own calls, which go on to make a plain array of the values."""
    if open_copies:
        _catch_up_any([values])
    return values


def is_in_an_open_block(values):
    if isinstance(values, np.ma.MaskedArray):
        return is_in_an_open_block(values.data) or is_in_an_open_block(values.mask)
    return isinstance(values, BlockArray) and id(root_of(values)) in open_copies


def detached(array):
    """For a write in several steps. Each shows in the open blocks, and must not change what the next one sends."""
    is_in_a_block = any(np.may_share_memory(array, copy.array) for copy in list(open_copies.values()))
    return array.copy() if is_in_a_block else array


def _catch_up_any(operands):
    for operand in operands:
        if isinstance(operand, BlockArray):
            operand._catch_up()
        elif isinstance(operand, (list, tuple)):
            _catch_up_any(operand)


def _view_around(array, index):
    """One that has at least the elements of array[index]."""
    items = index if isinstance(index, tuple) else (index,)
    if not all(item is None or item is ... or type(item) in (int, slice) or isinstance(item, np.integer) for item in items):
        return array
    return array[items if ... in items else (*items, ...)]


def _bounds(array):
    """The address of its lowest byte, and the one after its highest."""
    first = end = array.ctypes.data
    if array.size == 0:
        return first, end
    for length, stride in zip(array.shape, array.strides):
        if stride < 0:
            first += (length - 1) * stride
        else:
            end += (length - 1) * stride
    return first, end + array.itemsize
