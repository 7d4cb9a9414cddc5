"""Has Generator.permuted() take the array of a block. NumPy's own method refuses any `out` but a plain ndarray."""

import functools

import numpy as np

from .block_array import BlockArray
from .ufunc_at import replace_method


@functools.cache
def admit_blocks():
    """Until a block writes, NumPy is not touched. After that, every other array is still left to its method."""
    original = np.random.Generator.permuted

    @functools.wraps(original)
    def permuted(self, /, x, *arguments, out=None, **options):
        result = original(self, _plain(x), *arguments, out=_plain(out), **options)
        return result if out is None else out

    permuted.__module__ = np.random.Generator.__module__  # Where pickle looks for it.
    replace_method(np.random.Generator, "permuted", permuted)


def _plain(values):
    return values._plain() if isinstance(values, BlockArray) else values
