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
SETTLED = 0.01  # A spare pair's residual, over its height above the last wanted value. It bounds what lies below that.
DOUBLE = float(np.finfo(float).eps)
NOT_HERMITIAN, NOT_FINITE = 1, 2


def complaint(verdict: int) -> Exception:
    return ValueError("the operator " + ("gives infinities or NaNs" if verdict == NOT_FINITE else "is not Hermitian"))


def lowest(tasks: Tasks, apply: Callable[[Any], Any], diagonal: Any, guess: Any, count: int, dtype: np.dtype[Any],
           tolerance: float, most_steps: int) -> tuple[Any, Any]:
    """`diagonal` is a real global array of one column. The values, and the vectors as columns."""
    # A guess may hold excited states, which have no residual. So it takes no random vector's place.
    guesses, spares = 0 if guess is None else guess.shape[1], max(2, count // 4)
    width, tested = min(count + guesses + spares, len(diagonal)), count + guesses + 1
    least = float(diagonal.min())
    basis, images, previous = None, None, np.eye(width, dtype=dtype)
    new = _random((len(diagonal), min(count + spares, width)), dtype, seed=0)
    new = new if guess is None else _joined(new, guess)
    unit, scale, excess, worst = 0.0, 0.0, np.inf, [np.inf] * 2
    for step in range(most_steps):
        if (new := _orthonormal(tasks, new, basis)) is None:
            break
        image = apply(new)
        if not unit:  # The operator is divided by this, so that no square leaves the type's range.
            unit = float(np.ldexp(0.5, np.frexp(abs(image).max())[1]))
            diagonal = (diagonal - least) / unit
        basis, images = _joined(basis, new), _joined(images, image / unit)
        if basis.shape[1] < width:  # The first vectors were nearly dependent.
            new = _random((len(diagonal), width), dtype, seed=1 + step)
            continue
        small = tasks.on_one_rank(functools.partial(_ritz, _overlaps(basis, images), previous, width),
                                  (basis.shape[1] + 1, 2 * width + 1), dtype)
        values, rotation, scale = small[0, :width].real, small[1:, :-1], max(scale, float(small[0, -1].real))
        vectors = _mixed(basis, rotation[:, :width])
        residuals = arithmetic.elementwise(lambda image, x, value: image - x * value,
                                           _mixed(images, rotation[:, :width]), vectors, values, like=vectors)
        norms = np.linalg.norm(residuals, axis=0).get()
        allowed, finest = _limits(values[:tested], count, tolerance, scale)
        excess = float((norms[:tested] / allowed).max())
        worst.append(float(norms[:tested].max()))
        # A lower state that the vectors barely hold shows only once the rest of the residual has gone.
        if excess <= 1 and not finest < worst[-1] < worst[-3] / 2:
            break
        previous = rotation[:, :width]
        if basis.shape[1] + width > BLOCKS * width:
            basis, images = _mixed(basis, rotation), _mixed(images, rotation)
            previous = np.eye(2 * width, width, dtype=dtype)
        # The divisors are positive. Davidson's own, diagonal - value, can lead to an eigenvalue that is not the lowest.
        shifts = np.maximum(abs(values - least / unit), norms).clip(np.finfo(dtype).tiny)
        new = arithmetic.elementwise(lambda x, d, shift: x * (shift / (d + shift)), residuals, diagonal, shifts,
                                     like=residuals)
    if not excess <= 1:
        raise np.linalg.LinAlgError(f"the eigenpairs have not converged: a residual is {excess:.3g} times too large. "
                                    "Raise `maxiter` or `tol`")
    return values[:count] * values.dtype.type(unit), _mixed(vectors, np.eye(width, count, dtype=dtype))


def _limits(values: Any, count: int, tolerance: float, scale: float) -> tuple[Any, float]:
    """The residual that each pair may have, and the one below which nothing is to be gained. A small residual shows
    only that a value is some eigenvalue. So no spare pair may still be on its way below the wanted ones."""
    size = float(abs(values[:count]).max())
    rounding = max(ROUNDING * float(np.finfo(values.dtype).eps) * scale, float(np.finfo(values.dtype).tiny))
    wanted, finest = max(tolerance * size, rounding), max(DOUBLE**0.5 * size, ROUNDING * DOUBLE * scale)
    of_tie = min(wanted, max(wanted / 10, rounding, finest))
    spare = np.maximum(SETTLED * (values[count:].astype(float) - float(values[count - 1])), of_tie)
    return np.concatenate([np.full(count, wanted), spare]), finest


def tall(shape: tuple[int, int]) -> tuple[int, int]:
    """The tile of a block of vectors."""
    return max(1, -(-shape[0] // job.size())), max(1, shape[1])


def _random(shape: tuple[int, int], dtype: Any, seed: int) -> Any:
    """No symmetry hides an eigenvector from random vectors."""
    def values_of(block: Block) -> Any:
        return np.random.default_rng([seed, *(side.start for side in block)]).normal(size=lengths_of(block))

    return generated(("random",), Blueprint(shape, dtype, tile=tall(shape)), values_of)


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
