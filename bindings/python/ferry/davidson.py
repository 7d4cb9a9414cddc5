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
ROUNDING = 200  # A residual above so many roundings of the operator's norm is never put down to rounding.
NOISE = 4  # Below that, a residual need not be smaller than so many times the rounding that is measured in it.
PATIENCE = 20  # The most steps between two such measurements.
SETTLED = 0.01  # A spare pair's residual, over its height above the last wanted value. It bounds what lies below that.
DAMPED = 10  # A diagonal that is so many times higher than the values can hide a state from the first search.
DOUBLE = float(np.finfo(float).eps)
NOT_HERMITIAN, NOT_FINITE = 1, 2


def complaint(verdict: int) -> Exception:
    return ValueError("the operator " + ("gives infinities or NaNs" if verdict == NOT_FINITE else "is not Hermitian"))


class _Progress:
    """Decides from the values and the residuals' norms when a search is over. All are of the divided operator."""

    def __init__(self, count: int, tested: int, tolerance: float, dtype: np.dtype[Any]) -> None:
        self.count, self.tested, self.tolerance = count, tested, tolerance
        self.eps, self.tiny = float(np.finfo(dtype).eps), float(np.finfo(dtype).tiny)
        self.values = self.norms = self.mark = np.full(count, np.inf)  # The mark is the values after their last fall.
        self.scale = self.asked = 0.0  # The operator's norm as far as it has shown, and the residual that `tol` means.
        self.floor, self.noise, self.unmeasured = np.inf, 0.0, 0  # The floor comes from the last noise of this search.
        self.worst, self.is_quick, self.is_steady = [np.inf] * 2, False, False
        self.best: Any = None  # The least residual that has passed since that fall, with its values and vectors.
        self.last_step = np.inf  # For making sure of that. Among equal values, rounding can stir the vectors for ever.

    @property
    def coarse(self) -> float:
        """The highest that the floor can be."""
        return ROUNDING * self.eps * self.scale

    def note(self, step: int, values: Any, vectors: Any, norms: Any, scale: float) -> None:
        wanted = values[:self.count].astype(float)
        fall, size = (self.values[:self.count] - wanted).max(), float(abs(wanted).max())
        self.values, self.norms = values[:self.tested].astype(float), norms[:self.tested]
        self.scale, self.asked, self.unmeasured = scale, self.tolerance * size, self.unmeasured + 1
        self.worst.append(float(self.norms.max()))
        # A lower state that the vectors barely hold shows only once the rest of the residual has gone.
        self.is_quick = max(DOUBLE**0.5 * size, ROUNDING * DOUBLE * scale) < self.worst[-1] < self.worst[-3] / 2
        self.is_steady = fall <= max(SETTLED * size, self.eps**2 * scale)
        if (self.mark - wanted).max() > max(self.asked, NOISE * self.noise):
            self.mark, self.best, self.last_step = wanted, None, np.inf
        residual = norms[:self.count].max()
        if self.is_steady and self.excess(np.inf) <= 1 and (self.best is None or residual < self.best[0]):
            self.best, self.last_step = (residual, values, vectors), min(self.last_step, 3 * (step + PATIENCE))

    def excess(self, floor: float) -> float:
        """How many times too large the worst residual is, if none need be below `floor`. A small residual shows only
        that a value is some eigenvalue. So no spare pair may still be on its way below the wanted ones."""
        floor, (values, spares) = max(min(floor, self.coarse), self.tiny), np.split(self.values, [self.count])
        wanted = max(self.asked, floor)
        of_tie = min(wanted, max(wanted / 10, floor, DOUBLE**0.5 * abs(values).max()))
        allowed = np.r_[np.full(self.count, wanted), np.maximum(SETTLED * (spares - values[-1]), of_tie)]
        return float((self.norms / allowed).max())

    def is_due(self, is_stuck: bool) -> bool:
        """Whether only rounding may be left, so that it is time to measure that, or to end."""
        floor = self.floor if self.unmeasured < PATIENCE and not is_stuck else np.inf
        return (is_stuck or not self.is_quick) and self.excess(floor) <= 1

    def is_over(self, noise: float, is_stuck: bool) -> bool:
        """Takes the measured rounding, which falls as the vectors leave the operator's large elements."""
        before, self.noise, self.unmeasured = self.floor, max(noise, self.eps**2 * self.scale), 0
        self.floor = NOISE * self.noise
        is_final = self.floor > before / 2 or before < np.inf and self.floor <= self.asked
        return is_final and (is_stuck or self.is_steady and self.excess(self.floor) <= 1)

    def salvage(self) -> tuple[Any, Any]:
        """The values and vectors of a search that was cut short."""
        if self.best is None:
            excess = self.excess(np.inf)
            why = "the values may still fall" if excess <= 1 else f"a residual is {excess:.3g} times too large"
            raise np.linalg.LinAlgError(f"the eigenpairs have not converged: {why}. Raise `maxiter` or `tol`")
        return self.best[1], self.best[2]


def lowest(tasks: Tasks, apply: Callable[[Any], Any], diagonal: Any, guess: Any, count: int, dtype: np.dtype[Any],
           tolerance: float, most_steps: int) -> tuple[Any, Any]:
    """`diagonal` is a real global array of one column. The values, and the vectors as columns."""
    # A guess may hold excited states, which have no residual. So it takes no random vector's place.
    guesses, spares = 0 if guess is None else guess.shape[1], max(2, count // 4)
    width, tested = min(count + guesses + spares, len(diagonal)), count + guesses + 1
    least, progress = float(diagonal.min()), _Progress(count, tested, tolerance, dtype)
    basis: Any = None
    images, previous = None, np.eye(width, dtype=dtype)
    new = _random((len(diagonal), min(count + spares, width)), dtype, seed=0)
    new = new if guess is None else _joined(new, guess)
    unit, rung, is_over, is_second = 0.0, 0.0, False, False  # The rung is the diagonal's first step above its least.
    for step in range(most_steps):
        if (new := _orthonormal(tasks, new, basis)) is not None:
            image = apply(new)
            if not unit:  # The operator is divided by this, so that no square leaves the type's range.
                unit = float(np.ldexp(0.5, np.frexp(abs(image).max())[1]))
                diagonal = (diagonal - least) / unit
                rung = _least_positive(diagonal)
            basis, images = _joined(basis, new), _joined(images, image / unit)
        if basis.shape[1] < width:  # The first vectors were nearly dependent.
            new = _random((len(diagonal), width), dtype, seed=1 + step)
            continue
        ritz = functools.partial(_ritz, _overlaps(basis, images), previous, width, progress.scale)
        small = tasks.on_one_rank(ritz, (basis.shape[1] + 1, 2 * width + 1), dtype)
        values, rotation, previous = small[0, :width].real, small[1:, :-1], small[1:, :width]
        vectors = _mixed(basis, previous)
        residuals = arithmetic.elementwise(lambda image, x, value: image - x * value, _mixed(images, previous), vectors,
                                           values, like=vectors)
        norms = np.linalg.norm(residuals, axis=0).get()
        progress.note(step, values, vectors, norms, float(small[0, -1].real))
        is_stuck = new is None and progress.unmeasured > 1
        is_due = progress.is_due(is_stuck)
        is_over = is_due and progress.coarse <= progress.asked
        if is_over or is_stuck and not is_due or step > progress.last_step:
            break
        if is_due or basis.shape[1] + width > BLOCKS * width:
            kept = rotation if basis.shape[1] >= 2 * width else previous
            basis, images = _mixed(basis, kept), _mixed(images, kept)
            previous = np.eye(kept.shape[1], width, dtype=dtype)
        if not is_due:
            gap = min(rung, float(small[0, :min(2 * width, len(rotation))][-1].real - values[0]))
            new = _divided(residuals, norms, diagonal, values - least / unit, gap)
            continue
        # The images have the rounding of all that they were mixed from, and new ones only their own. What a residual
        # has within the basis is rounding too. The next step takes the residuals undivided, with all that they hide.
        stale, images, new = images, apply(basis) / unit, residuals
        noise = _longest(images - stale, tested) + _longest(_overlaps(basis, residuals), tested)
        finest = progress.eps * min(rung, progress.scale) / NOISE  # Else a value of zero would be refined without end.
        if progress.is_over(max(noise, finest), is_stuck):
            if is_over := is_second or float(diagonal.max()) <= DAMPED * (values[-1] - least / unit):
                break
            # A state that the divisors have damped is now much of each residual. So the spares start anew from those.
            kept, previous = np.eye(basis.shape[1], count, dtype=dtype), np.eye(count, width, dtype=dtype)
            basis, images, is_second, progress.floor = _mixed(basis, kept), _mixed(images, kept), True, np.inf
    else:
        progress.best = None  # It has not been made sure of.
    values, vectors = (values, vectors) if is_over else progress.salvage()
    return values[:count] * values.dtype.type(unit), _mixed(vectors, np.eye(width, count, dtype=dtype))


def _divided(residuals: Any, norms: Any, diagonal: Any, values: Any, gap: float) -> Any:
    """The next directions. `diagonal` and `values` count from the least element of the diagonal.
    The divisors are positive. Davidson's own, diagonal - value, can lead to an eigenvalue that is not the lowest.
    With a shift far below the `gap` to the next levels, only the rows of the least element would move."""
    limits = np.finfo(values.dtype)
    shifts = np.maximum(abs(values), np.clip(values[-1] - values[0], limits.eps * norms, norms))
    shifts = shifts.clip(max(gap, float(limits.tiny)))
    return arithmetic.elementwise(lambda x, d, shift: x * (shift / (d + shift)), residuals, diagonal, shifts,
                                  like=residuals)


def _least_positive(column: Any) -> float:
    return float(arithmetic.elementwise(lambda x: np.where(x > 0, x, np.inf), column, like=column).min())


def _longest(vectors: Any, count: int) -> float:
    """The greatest length among the first columns."""
    return float(np.linalg.norm(vectors, axis=0).get()[:count].max())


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


def _ritz(projected: Any, previous: Any, width: int, scale: float) -> Any:
    """In the first row the lowest values, and last the largest size of any so far. Below, the coefficients of their
    vectors, and then of as many that make up the `previous` ones."""
    matrix = projected.get()
    if not np.isfinite(matrix).all():
        raise Verdict(NOT_FINITE)
    if abs(matrix - matrix.conj().T).max() > np.finfo(matrix.dtype).eps ** 0.4 * max(abs(matrix).max(), scale):
        raise Verdict(NOT_HERMITIAN)
    values, vectors = _eigenpairs(matrix.astype(np.result_type(matrix, float)))
    result = np.zeros((len(matrix) + 1, 2 * width + 1), matrix.dtype)
    result[0, :min(2 * width, len(values))], result[1:, :width] = values[:2 * width], vectors[:, :width]
    result[0, -1] = max(abs(values).max(), scale)
    if len(matrix) >= 2 * width:
        others = vectors[:, width:]
        result[1:, width:-1] = others @ np.linalg.qr(others[:len(previous)].conj().T @ previous)[0]
    return result


def _eigenpairs(matrix: Any) -> tuple[Any, Any]:
    """LAPACK gives each value only to the rounding of the largest. So the small ones are solved again by themselves."""
    matrix = (matrix + matrix.conj().T) / 2
    values, vectors = np.linalg.eigh(matrix)
    vectors = np.linalg.qr(vectors)[0]  # In a cluster, LAPACK's can be a millionth away from orthogonal.
    is_small = abs(values) < 1e-4 * abs(values).max()
    if is_small.any():
        small, large = vectors[:, is_small], vectors[:, ~is_small]
        leak = large.conj().T @ (matrix @ small) / values[~is_small, None]
        small, vectors[:, ~is_small] = small - large @ leak, large + small @ leak.conj().T
        values[is_small], rotation = _eigenpairs(small.conj().T @ (matrix @ small))
        vectors[:, is_small] = small @ rotation
    order = np.argsort(values, kind="stable")
    return values[order], vectors[:, order]
