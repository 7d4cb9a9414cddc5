"""The lowest eigenpairs of a Hermitian operator, by Davidson's method on blocks of vectors.

The long vectors are global arrays, so contractions carry them through failures. A pool of one task solves each small
problem, so all ranks take the same decisions. journal/python-linalg.md says why the method has this form.
"""

from __future__ import annotations

import functools
from typing import Any, Callable

import numpy as np

from . import arithmetic, job
from .arithmetic import Block
from .contraction import einsum
from .rearranging import concatenate, generated, lengths_of
from .tasks_of_a_call import Tasks, Verdict
from .tiled_array import Blueprint

BLOCKS = 5  # In the basis, before it shrinks to two: the best vectors, and those of the step before.
ROUNDING = 200  # No residual need be smaller than so many roundings of the operator's norm.
NOT_HERMITIAN, NOT_FINITE = 1, 2


def complaint(verdict: int) -> Exception:
    return ValueError("the operator " + ("gives infinities or NaNs" if verdict == NOT_FINITE else "is not Hermitian"))


def lowest(tasks: Tasks, apply: Callable[[Any], Any], diagonal: Any, guess: Any, count: int, dtype: np.dtype[Any],
           tolerance: float, most_steps: int) -> tuple[Any, Any]:
    """`diagonal` is a real global array of one column. The values, and the vectors as columns."""
    width = min(count + max(2, count // 4), len(diagonal))  # The spare ones hasten the last that is wanted.
    least = float(diagonal.min())
    basis, images, previous = None, None, np.eye(width, dtype=dtype)
    new = _random(diagonal, width, dtype, least, float((diagonal - least).mean(dtype=float)) / 100 or 1)
    new = new if guess is None else _joined(new, guess)
    unit, scale, worst, allowed = None, 0.0, np.inf, 0.0
    for step in range(most_steps):
        if (new := _orthonormal(tasks, new, basis)) is None:
            break
        image = apply(new)
        if unit is None:  # The operator is divided by this, so that no square leaves the type's range.
            unit = float(np.ldexp(0.5, np.frexp(abs(image).max())[1]))
            diagonal = (diagonal - least) / unit
        basis, images = _joined(basis, new), _joined(images, image / unit)
        if basis.shape[1] < width:  # The first vectors were nearly dependent.
            new = _random(diagonal, width, dtype, seed=1 + step)
            continue
        small = tasks.on_one_rank(functools.partial(_ritz, _overlaps(basis, images), previous, width),
                                  (basis.shape[1] + 1, 2 * width + 1), dtype)
        values, rotation, scale = small[0, :width].real, small[1:, :-1], max(scale, float(small[0, -1].real))
        vectors = _mixed(basis, rotation[:, :width])
        residuals = arithmetic.elementwise(lambda image, x, value: image - x * value,
                                           _mixed(images, rotation[:, :width]), vectors, values, like=vectors)
        norms = np.linalg.norm(residuals, axis=0).get()
        worst = float(norms[:count].max())
        allowed = max(tolerance * float(abs(values[:count]).max()), ROUNDING * float(np.finfo(dtype).eps) * scale)
        if worst <= allowed:
            return values[:count] * values.dtype.type(unit), _mixed(basis, rotation[:, :count])
        previous = rotation[:, :width]
        if basis.shape[1] + width > BLOCKS * width:
            basis, images = _mixed(basis, rotation), _mixed(images, rotation)
            previous = np.eye(2 * width, width, dtype=dtype)
        # The divisors are positive. Davidson's own, diagonal - value, can lead to an eigenvalue that is not the lowest.
        shifts = np.maximum(abs(values - least / unit), norms).clip(np.finfo(dtype).tiny)
        new = arithmetic.elementwise(lambda x, d, shift: x * (shift / (d + shift)), residuals, diagonal, shifts,
                                     like=residuals)
    raise np.linalg.LinAlgError(f"the eigenpairs have not converged: a residual is {worst / (allowed or 1):.3g} times "
                                "too large. Raise `maxiter` or `tol`, or pass a `guess`")


def tall(shape: tuple[int, int]) -> tuple[int, int]:
    """The tile of a block of vectors."""
    return max(1, -(-shape[0] // job.size())), max(1, shape[1])


def _random(diagonal: Any, width: int, dtype: Any, least: float = 0, spread: float = np.inf,
            seed: int = 0) -> Any:
    """No symmetry hides an eigenvector from random vectors. They lean to the diagonal's elements that lie within
    `spread` of the least."""
    shape = len(diagonal), width

    def values_of(block: Block, source: Any) -> Any:
        numbers = np.random.default_rng([seed, *(side.start for side in block)]).normal(size=lengths_of(block))
        return numbers / (1 + (source.get((block[0], ...)).astype(float) - least) / spread)

    return generated(("random",), Blueprint(shape, dtype, tile=tall(shape)), values_of, diagonal)


def _joined(old: Any, new: Any) -> Any:
    return new if old is None else concatenate([old, new], 1)


def _overlaps(left: Any, right: Any) -> Any:
    """A small global array."""
    return einsum("ni,nj->ij", left.conj(), right, tile=(left.shape[1], right.shape[1]))


def _mixed(vectors: Any, coefficients: Any) -> Any:
    return einsum("ni,ij->nj", vectors, coefficients, tile=tall((len(vectors), coefficients.shape[1])))


def _orthonormal(tasks: Tasks, new: Any, basis: Any) -> Any:
    """What the new vectors add to the basis, or None. The second pass mends the rounding of the first."""
    for _ in range(2):
        lengths = np.linalg.norm(new, axis=0)
        if basis is not None:
            new = new - _mixed(basis, _overlaps(basis, new))
        small = tasks.on_one_rank(functools.partial(_independent, _overlaps(new, new), lengths), [new.shape[1]] * 2,
                                  new.dtype)
        if not small.any():
            return None
        new = _mixed(new, small[:, small.any(axis=0)])
    return new


def _independent(overlaps: Any, lengths: Any) -> Any:
    """Coefficients that make the vectors orthonormal. Directions that are mere rounding get zeros."""
    if not np.isfinite(overlaps := overlaps.get()).all():
        raise Verdict(NOT_FINITE)
    scales = 1 / np.where(lengths.get() > 0, lengths.get(), 1)
    values, vectors = np.linalg.eigh(overlaps * scales * scales[:, None])
    eps = np.finfo(values.dtype).eps
    is_kept = values > 10 * eps * max(values[-1], 10 * eps * len(values))
    return scales[:, None] * vectors * (is_kept / np.sqrt(np.where(is_kept, values, 1)))


def _ritz(projected: Any, previous: Any, width: int) -> Any:
    """In the first row the lowest values, and last the largest size of any. Below, the coefficients of their vectors,
    and then of as many that make up the `previous` ones."""
    matrix = projected.get()
    if not np.isfinite(matrix).all():
        raise Verdict(NOT_FINITE)
    if abs(matrix - matrix.conj().T).max() > np.finfo(matrix.dtype).eps ** 0.4 * abs(matrix).max():
        raise Verdict(NOT_HERMITIAN)
    values, vectors = np.linalg.eigh((matrix + matrix.conj().T) / 2)
    result = np.zeros((len(matrix) + 1, 2 * width + 1), matrix.dtype)
    result[0, :width], result[0, -1], result[1:, :width] = values[:width], abs(values).max(), vectors[:, :width]
    if len(matrix) >= 2 * width:
        others = vectors[:, width:]
        result[1:, width:-1] = others @ np.linalg.qr(others[:len(previous)].conj().T @ previous)[0]
    return result
