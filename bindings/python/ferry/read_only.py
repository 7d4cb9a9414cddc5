"""Arrays that refuse every store. NumPy's own flag is not enough, since np.add.at() and its like ignore it."""

import operator

import numpy as np

from .ufunc_at import ADVICE, guard


class Collective:
    """An operand that makes an operation collective. A read of the other operand may fail on one rank alone. So that is
    left to this one's methods, which keep the ranks together."""


class ReadOnlyArray(np.ndarray):
    """In all else an ndarray. Its views are of this type too, but what is computed from it is a plain one."""

    def __array_ufunc__(self, ufunc, method, *inputs, **options):
        operands = list(map(_plain, inputs))
        if method == "at" and isinstance(inputs[0], ReadOnlyArray) and not operands[0].flags.writeable:
            raise ValueError(ADVICE)
        out = options.get("out", ())
        options = {name: tuple(map(_plain, out)) if name == "out" else _plain(value) for name, value in options.items()}
        result = getattr(ufunc, method)(*operands, **options)
        return out[0] if len(out) == 1 else result

    def __repr__(self):
        return repr(_plain(self))

    def __reduce_ex__(self, protocol):
        return _plain(self).__reduce_ex__(protocol)


def freeze(values: np.ndarray) -> np.ndarray:
    values.flags.writeable = False
    guard(values)
    return values


def read_only(values):
    return freeze(values).view(ReadOnlyArray)


def _plain(values):
    return values.view(np.ndarray) if isinstance(values, ReadOnlyArray) else values


def _on_plain(operation):
    return lambda self, other: NotImplemented if isinstance(other, Collective) else operation(_plain(self), _plain(other))


# Python lets the right operand go first only if its type derives from the left one's. np.matrix and np.ma rely on that.
for _name in "add sub mul truediv floordiv pow eq ne lt le gt ge".split():
    setattr(ReadOnlyArray, f"__{_name}__", _on_plain(getattr(operator, _name)))
