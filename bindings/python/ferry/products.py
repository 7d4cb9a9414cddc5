"""NumPy's products, each as einsum() of a pair at a time. All are collective."""

from __future__ import annotations

import functools
import string
from typing import Any

import numpy as np

from . import arithmetic, contraction, rearranging
from .agreement import require_agreement
from .arithmetic import describe, operand
from .rearranging import axis_of
from .subscripts import STRETCHED, UNNAMED, parse
from .tiled_array import TiledArray


def largest(operands: Any) -> TiledArray:
    """The global array among them whose tiles a result follows."""
    return max((x for x in operands if isinstance(x, TiledArray)), key=lambda x: x.size)


def matmul(left: Any, right: Any) -> Any:
    left, right = operand(left), operand(right)
    if max(left.ndim, right.ndim) <= 2 or not left.ndim or not right.ndim:
        return contraction.product(left, right, like=left if isinstance(left, TiledArray) else right)
    if left.shape[-1] != right.shape[-min(right.ndim, 2)]:
        raise ValueError(f"a product takes matrices that fit, and not {left.shape} and {right.shape}")
    rows, columns = "i" * (left.ndim > 1), "k" * (right.ndim > 1)
    return contraction.einsum(f"...{rows}j,...j{columns}->...{rows}{columns}", left, right)


def dot(a: Any, b: Any) -> Any:
    a, b = operand(a), operand(b)
    if {a.ndim, b.ndim} <= {1, 2}:
        return matmul(a, b)
    return tensordot(a, b, (-1, -min(b.ndim, 2)))


def inner(a: Any, b: Any) -> Any:
    return tensordot(a, b, (-1, -1))


def outer(a: Any, b: Any) -> Any:
    if (operand(a).ndim, operand(b).ndim) != (1, 1):
        raise TypeError("outer() takes two vectors here: pass a.ravel(), or use np.tensordot(a, b, 0)")
    return tensordot(a, b, 0)


def vdot(a: Any, b: Any) -> Any:
    return arithmetic.reduction("vdot", np.vdot, a, b, like=a if isinstance(a, TiledArray) else b)


def tensordot(a: Any, b: Any, axes: Any = 2) -> Any:
    a, b = operand(a), operand(b)
    if not a.ndim or not b.ndim:
        raise TypeError("for the product of a global array and a number, write a * x")
    pairs = axes if np.iterable(axes) else (range(-axes, 0), range(axes))
    left, right = ([axis_of(axis, x.ndim) for axis in np.ravel(some)] for x, some in zip((a, b), pairs, strict=True))
    if [a.shape[axis] for axis in left] != [b.shape[axis] for axis in right] or (
            len({*left}) + len({*right}) < 2 * len(left)):
        raise ValueError(f"the axes {left} of {a.shape} do not match the axes {right} of {b.shape}")
    first = string.ascii_lowercase[:a.ndim]
    second = "".join(first[left[right.index(axis)]] if axis in right else string.ascii_uppercase[axis]
                     for axis in range(b.ndim))
    kept = "".join(label for label in first + second if (label in first) != (label in second))
    return contraction.einsum(f"{first},{second}->{kept}", a, b)


def einsum(subscripts: str, *operands: Any, out: Any = None, optimize: Any = True) -> Any:
    """Whatever `optimize` says, three operands or more are contracted in the order that NumPy finds best."""
    arrays = list(map(operand, operands))
    terms, output, _ = parse(subscripts, [x.shape for x in arrays])
    if len(arrays) <= 2:
        result = contraction.einsum(subscripts, *arrays, out=out)
        is_a_view = len(arrays) == 1 and out is None and output and {*terms[0]} <= {*output}
        if is_a_view:
            result.seal()
        return result
    if {*"".join(terms)} & {STRETCHED, *UNNAMED}:
        raise TypeError("with '...' or a broadcast axis, contract a pair at a time with ferry.einsum()")
    if out is not None:
        raise TypeError("with three operands or more, einsum() takes no `out`: use out.assign(np.einsum(...))")
    dtype = contraction._type_of(*arrays)
    ghosts = [np.broadcast_to(0.0, x.shape) for x in arrays]
    path = np.einsum_path(f"{','.join(terms)}->{output}", *ghosts, optimize=("greedy", 2**62))[0][1:]
    require_agreement(describe("einsum", terms, output, *arrays))
    left = [(term, x if x.dtype == dtype else x.astype(dtype)) for term, x in zip(terms, arrays)]
    for step in path:
        chosen = [left.pop(position) for position in sorted(step, reverse=True)]
        while len(chosen) > 1:
            (first, x), (second, y), *chosen = chosen
            needed = output + "".join(term for term, _ in left + chosen)
            kept = "".join(dict.fromkeys(label for label in first + second if label in needed))
            kept = kept if left or chosen else output
            chosen.append((kept, contraction.einsum(f"{first},{second}->{kept}", x, y)))
        left += chosen
    return left[0][1]


def ufunc_outer(apply: functools.partial[Any], a: Any, b: Any) -> Any:
    """apply(x, y) for each element x of `a` and y of `b`."""
    a, b = operand(a), operand(b)
    shape = a.shape + (1,) * b.ndim
    return apply(rearranging.reshaped(a, shape, is_sealed=False) if isinstance(a, TiledArray) else a.reshape(shape), b)
