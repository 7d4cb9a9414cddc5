"""Linear algebra on global arrays. Every call is collective, finishes whoever fails, and leaves its operands alone.

The calls and their arguments are SciPy's, which the factorisation and the solves need. A matrix is a global array. A
right-hand side may also be a local array that is the same on every rank. Results are global arrays.
`overwrite_a`, `overwrite_b` and `check_finite=False` only permit a short cut, which is never taken.
"""

from __future__ import annotations

import operator
from typing import Any, Callable

import numpy as np

from . import arithmetic, davidson, like_numpy, rearranging, triangles
from .agreement import require_agreement
from .arithmetic import describe, operand
from .bad_calls import refused_together
from .contraction import einsum
from .errors import Error
from .global_array import GlobalArray
from .late_warnings import after_the_work, as_the_program, stop_for_a_death
from .tasks_of_a_call import Tasks
from .tiled_array import Blueprint

__all__ = ["cho_solve", "cholesky", "lowest_eigenpairs", "solve", "solve_triangular"]
_TRANS = {0: 0, 1: 1, 2: 2, "N": 0, "T": 1, "C": 2}


@after_the_work
@refused_together
def cholesky(a: GlobalArray, lower: bool = False, overwrite_a: bool = False, check_finite: bool = True) -> Any:
    """The upper triangle U with a = U^H U, or the `lower` one L with a = L L^H. Only that triangle of `a` is read.
    If it is not positive definite, every rank gets numpy.linalg.LinAlgError."""
    return triangles.cholesky(_square(a), _type_for(a), bool(lower))


@after_the_work
@refused_together
def solve_triangular(a: GlobalArray, b: Any, trans: int | str = 0, lower: bool = False,
                     unit_diagonal: bool = False, overwrite_b: bool = False, check_finite: bool = True) -> Any:
    """The x of a x = b, for a vector or a matrix `b`. With `trans` "T" or "C", a^T or a^H stands for `a`."""
    if trans not in _TRANS:
        raise ValueError(f"`trans` is 0, 1, 2, 'N', 'T' or 'C', and not {trans!r}")
    return _solved("solve_triangular", a, b, bool(lower), [_TRANS[trans]], has_unit_diagonal=bool(unit_diagonal))


@after_the_work
@refused_together
def cho_solve(c_and_lower: tuple[GlobalArray, bool], b: Any, overwrite_b: bool = False,
              check_finite: bool = True) -> Any:
    """The x of a x = b, from the pair (cholesky(a, lower), lower)."""
    if not isinstance(c_and_lower, (tuple, list)) or len(c_and_lower) != 2:
        raise TypeError("cho_solve() takes a pair first: the factor, and whether it is the lower one")
    factor, lower = c_and_lower
    return _solved("cho_solve", factor, b, bool(lower), [0, 2] if lower else [2, 0])


@after_the_work
@refused_together
def solve(a: GlobalArray, b: Any, lower: bool = False, overwrite_a: bool = False, overwrite_b: bool = False,
          check_finite: bool = True, assume_a: str | None = None, transposed: bool = False) -> Any:
    """The x of a x = b. Only a positive definite matrix can be solved for, so pass assume_a="pos"."""
    if assume_a not in ("pos", "positive definite"):
        raise ValueError("solve() needs assume_a='pos', and reads one triangle. For a triangular matrix, use "
                         "solve_triangular(); for any other, scipy.linalg.solve(a.get(), b) on one rank")
    if transposed and _type_for(_square(a)).kind == "c":  # A real one is its own transpose.
        raise ValueError("solve() takes no `transposed` for a complex matrix: pass a.conj()")
    return _solved("solve", a, b, bool(lower), [0, 2] if lower else [2, 0], needs_factor=True)


def _solved(name: str, a: GlobalArray, b: Any, is_lower: bool, steps: list[int], *, has_unit_diagonal: bool = False,
            needs_factor: bool = False) -> Any:
    """Each of the `steps` is a triangular solve with that `trans`."""
    b = operand(b)
    if b.ndim not in (1, 2) or len(b) != len(_square(a)):
        raise ValueError(f"a right-hand side of the shape {b.shape} does not fit a matrix of {a.shape}")
    dtype = _type_for(a, b)
    triangles.lapack("trtrs", dtype)
    require_agreement(describe(name, a, b, {"lower": is_lower, "trans": steps, "unit_diagonal": has_unit_diagonal}))
    triangle, x = triangles.cholesky(a, dtype, is_lower) if needs_factor else a, _as_columns(b)
    for trans in steps:
        x = triangles.solve(triangle, x, dtype, is_lower=is_lower, trans=trans, has_unit_diagonal=has_unit_diagonal)
    return x if b.ndim == 2 else rearranging.reshaped(x, b.shape, is_sealed=False)


@after_the_work
@refused_together
def lowest_eigenpairs(a: GlobalArray | Callable[[GlobalArray], Any], k: int = 1, *, diagonal: Any = None,
                      guess: Any = None, tol: float | None = None, maxiter: int = 1000) -> tuple[Any, Any]:
    """The k lowest eigenvalues of a Hermitian matrix, ascending and on every rank, and its vectors as columns.

    `a` may be a collective function that multiplies a global array of columns by the matrix. Then pass the matrix's
    `diagonal`, or an estimate of it, which also gives the size and the type. `guess` has vectors to begin with.
    Each residual's norm ends below `tol` times the largest size of those values, or within rounding of the matrix's
    norm. For doubles `tol` is 1.5e-8. The next states are sought too, from random vectors, until they are seen to lie
    higher. So even an exact guess takes steps. After `maxiter` steps every rank gets numpy.linalg.LinAlgError.
    If ranks may have work of their own (see ferry.init), a death ends a search with a function, without a result.
    """
    if callable(a) and diagonal is None:
        raise TypeError("with a function, pass the matrix's `diagonal`: np.ones(n) will do, but a true one is quicker")
    matrix = None if callable(a) else _square(a)
    diagonal, guess = (None if x is None else operand(x) for x in (diagonal, guess))
    given = [x for x in (matrix, diagonal, guess) if x is not None]
    length, dtype = given[0].shape[0] if given[0].ndim else 0, _type_for(*given)
    if diagonal is not None and diagonal.shape != (length,):
        raise ValueError(f"`diagonal` must be a vector as long as the matrix, and has the shape {diagonal.shape}")
    if guess is not None and (guess.ndim not in (1, 2) or len(guess) != length):
        raise ValueError(f"`guess` must have columns of the length {length}, and has the shape {guess.shape}")
    k, maxiter = operator.index(k), operator.index(maxiter)
    tolerance = float(np.finfo(dtype).eps ** 0.5 if tol is None else tol)
    if not 0 < k <= length or maxiter < 1 or not tolerance > 0:
        raise ValueError(f"`k` must be from 1 to {length}, and `tol` and `maxiter` positive, but they are {k}, {tol} "
                         f"and {maxiter}")
    named = {"k": k, "tol": tolerance, "maxiter": maxiter}
    tasks = Tasks(describe("lowest_eigenpairs", matrix, diagonal, guess, named), davidson.complaint)

    def apply(vectors: Any) -> Any:
        if not callable(a):
            return einsum("mn,nj->mj", a, vectors, tile=davidson.tall(vectors.shape))
        return _image_of(a, vectors)

    diagonal = rearranging.diagonal(matrix, is_sealed=False) if matrix is not None and diagonal is None else diagonal
    column = Blueprint((length, 1), np.finfo(dtype).dtype, tile=davidson.tall((length, 1))).made(zeroed=False)
    arithmetic.assign(column, np.real(_as_columns(diagonal)))
    if not np.isfinite(column).all():
        raise davidson.complaint(davidson.NOT_FINITE)
    return davidson.lowest(tasks, apply, column, None if guess is None else _as_columns(guess), k, dtype, tolerance,
                           maxiter)


def _image_of(function: Callable[[GlobalArray], Any], vectors: Any) -> Any:
    """The function gets a copy, and what it gives is copied, so it may keep or change either."""
    @refused_together
    def stored(image: Any) -> Any:
        if not isinstance(image, GlobalArray) or image.shape != vectors.shape:
            raise TypeError(f"the function must give a global array of the shape {vectors.shape}, and gave {image!r}")
        if not np.can_cast(image.dtype, vectors.dtype, "same_kind"):
            raise TypeError(f"the function gave {image.dtype} for {vectors.dtype}: pass a `diagonal` of that type")
        result = Blueprint(vectors.shape, vectors.dtype, tile=vectors.tile).made(zeroed=False)
        arithmetic.assign(result, image)
        return result

    try:
        image = stored(as_the_program(function, vectors.copy()))
    except Error as error:
        error.result = None  # That of a call in the function must not pass for eigenpairs.
        raise
    stop_for_a_death("the eigenpairs have not been found")
    return image


def _as_columns(x: Any) -> Any:
    if x.ndim == 2:
        return x
    return rearranging.reshaped(x, (len(x), 1), is_sealed=False) if isinstance(x, GlobalArray) else x[:, None]


def _square(a: Any) -> GlobalArray:
    if not isinstance(a, GlobalArray):
        raise TypeError(f"the matrix must be a global array, and not a {type(a).__name__}: use ferry.array(), or SciPy")
    if a.ndim != 2 or a.shape[0] != a.shape[1]:
        raise ValueError(f"the matrix must be square, and has the shape {a.shape}")
    return a


def _type_for(*arrays: Any) -> np.dtype[Any]:
    """That in which SciPy would compute."""
    for x in arrays:
        if x.dtype.kind not in "biufc" or x.dtype.char in "gG":
            raise TypeError(f"LAPACK has no routines for {x.dtype}: convert the array first, with a.astype(float)")
    return np.result_type(np.float32, *(x.dtype for x in arrays))


def _numpys_cholesky(a: GlobalArray, *, upper: bool = False) -> Any:
    return triangles.cholesky(_square(a), _type_for(a) if a.dtype.kind in "fc" else np.dtype(float), not upper)


like_numpy.FUNCTIONS[np.linalg.cholesky] = _numpys_cholesky
like_numpy.INSTEAD.update({
    **dict.fromkeys((np.linalg.solve, np.linalg.inv), "ferry.linalg.solve() or ferry.linalg.solve_triangular()"),
    **dict.fromkeys((np.linalg.eigh, np.linalg.eigvalsh), "ferry.linalg.lowest_eigenpairs()")})
