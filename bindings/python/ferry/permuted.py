"""Has Generator.permuted() take the array of a block. NumPy's own method refuses any `out` but a plain ndarray."""

import functools
import inspect

import numpy as np

from .block_array import BlockArray
from .ufunc_at import _Checked, replace_method


@functools.cache
def admit_blocks():
    """Until a block writes, NumPy is not touched. After that, every other array is still left to its method."""
    replace_method(np.random.Generator, "permuted", _Permuted(np.random.Generator.permuted))


# It passes for NumPy's method in the same way as the one for ufunc.at.
class _Permuted(_Checked):
    __doc__ = _Checked.__dict__["__doc__"]
    __slots__ = ()

    def __getattribute__(self, name):
        if name == "__deepcopy__" and inspect.isbuiltin(self):  # The copy of a built-in method shares its generator.
            return lambda _: self
        return super().__getattribute__(name)

    def __get__(self, generator, kind=None):
        is_bound = inspect.isbuiltin(self) or inspect.ismethod(self)
        return self if generator is None or is_bound else _Permuted(self.__wrapped__.__get__(generator, kind))

    def __call__(self, /, *arguments, **options):
        result = self.__wrapped__(*map(_plain, arguments), **{name: _plain(value) for name, value in options.items()})
        return result if options.get("out") is None else options["out"]


def _plain(values):
    return values._plain() if isinstance(values, BlockArray) else values
