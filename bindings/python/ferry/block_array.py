"""The array of a block that writes. Before NumPy reads it or stores into it, those elements catch up.

Ranks may order their work by a message that ferry never sees. A store of the value that the copy still had would then
leave no trace, and a sum would start from the old value.
"""

import numpy as np

from ._c import lib
from .errors import NO_MEMORY, TIMEOUT, UNREACHABLE, check
from .patience import persist_even_without_memory
from .read_only import ReadOnlyArray
from .ufunc_at import root_of

open_copies: dict = {}  # By id: each array that the library may still write to, and whether its block is patient.

# These describe the array, or give a view of it, which catches up when it is used.
_WITHOUT_VALUES = frozenset("""T base dtype flags imag itemsize nbytes ndim ravel real reshape setflags shape size squeeze
                               strides swapaxes transpose view""".split())


class BlockArray(ReadOnlyArray):
    """In all else an ndarray. After its block it is read-only, and so are its views."""

    def _plain(self):
        self._catch_up()
        return self.view(np.ndarray)

    def _catch_up(self, index=...):
        copy = root_of(self)
        if (block := open_copies.get(id(copy))) is not None:
            _refresh(*block, _view_around(self.view(np.ndarray), index))
        elif not copy.flags.writeable:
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

    def __getattribute__(self, name):
        if name in _WITHOUT_VALUES or name.startswith("_"):
            return super().__getattribute__(name)
        return getattr(self._plain(), name)

    def __setattr__(self, name, value):
        if name in ("flat", "real", "imag"):
            _catch_up_any([self, value])
        super().__setattr__(name, value)

    def __array_function__(self, function, types, arguments, options):
        _catch_up_any([*arguments, *options.values()])
        if not hasattr(function, "_implementation"):  # This array is only the `like` of a new one.
            return function(*arguments, **options)
        result = super().__array_function__(function, types, arguments, options)
        is_new = isinstance(result, BlockArray) and root_of(result) is result
        return result.view(np.ndarray) if is_new else result


def _on_plain(name):
    return lambda self, *arguments: getattr(self._plain(), name)(*arguments)


for _name in "bool int float complex index str format contains copy deepcopy".split():
    setattr(BlockArray, f"__{_name}__", _on_plain(f"__{_name}__"))


def _catch_up_any(operands):
    for operand in operands:
        for item in operand if isinstance(operand, (list, tuple)) else [operand]:
            if isinstance(item, BlockArray):
                item._catch_up()


def _refresh(copy, patient, part):
    """A block that another thread has just ended needs nothing, and one whose memory is gone hears of that at its end."""
    start = copy.ctypes.data
    arguments = start, *(address - start for address in _bounds(part))
    if patient:
        persist_even_without_memory(lib.ferry_access_refresh_part, *arguments)
    elif (status := lib.ferry_access_refresh_part(*arguments)) in (UNREACHABLE, TIMEOUT, NO_MEMORY):
        check(status)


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
