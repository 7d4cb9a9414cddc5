"""Cholesky's factorisation and triangular solves, as pools of tasks on square blocks. LAPACK does each block.

No task reads what a task of its own pool writes, so any of them can be run again. The order of the terms in each sum is
fixed, so the bits do not depend on who has failed. journal/python-linalg.md has the designs that were compared.
"""

from __future__ import annotations

import functools
import importlib
from typing import Any, Callable, Iterator, NamedTuple

import numpy as np

from . import arithmetic, job
from .arithmetic import describe, settled
from .tasks_of_a_call import Tasks, Verdict
from .tiled_array import Blueprint, TiledArray

SHORTEST, LONGEST = 128, 1024  # The edges of a block.
KEPT = 32  # Blocks that a rank keeps during a pool, since all of its tasks need them.
NOT_FINITE = 2**62  # Any other verdict is the position of a pivot, counted from 1.


def lapack(name: str, dtype: np.dtype[Any]) -> Any:
    """SciPy is needed only here."""
    return importlib.import_module("scipy.linalg").get_lapack_funcs(name, dtype=dtype)


def edge_for(length: int) -> int:
    """Long enough for BLAS, and short enough that each rank gets several tasks of a pool."""
    return min(max(SHORTEST, -(-length // (4 * job.size()))), LONGEST)


def _sides(length: int, edge: int) -> list[slice]:
    return [slice(start, min(start + edge, length)) for start in range(0, length, edge)]


def _finite(block: Any) -> Any:
    if not np.isfinite(block).all():
        raise Verdict(NOT_FINITE)
    return block


def _complaint(words: str, verdict: int) -> Exception:
    if verdict == NOT_FINITE:
        return ValueError("the arrays must not contain infinities or NaNs")
    return np.linalg.LinAlgError(words.format(verdict))


class Matrix(NamedTuple):
    """A global array, seen as another type, and perhaps transposed or conjugated."""
    array: Any
    dtype: np.dtype[Any]
    is_transposed: bool = False
    is_conjugated: bool = False

    def start(self, rows: slice, columns: slice) -> Callable[[], Any]:
        """Begins to read a block, and gives the function that waits for it."""
        reading = self.array.get((columns, rows) if self.is_transposed else (rows, columns), wait=False)
        return lambda: self._seen(reading.wait().astype(self.dtype, copy=False))

    def get(self, rows: slice, columns: slice) -> Any:
        return self.start(rows, columns)()

    def put(self, rows: slice, columns: slice, block: Any) -> None:
        self.array[(columns, rows) if self.is_transposed else (rows, columns)] = self._seen(block)

    def along(self, rows: slice, sides: list[slice]) -> Iterator[Any]:
        """The blocks of these rows. The next is on its way while one is used."""
        waits = (self.start(rows, side) for side in sides)
        coming = next(waits, None)
        while (wait := coming) is not None:
            coming = next(waits, None)
            yield wait()

    def _seen(self, block: Any) -> Any:
        block = block.conj() if self.is_conjugated else block
        return block.T if self.is_transposed else block


def _solved(triangle: Any, right: Any, is_lower: bool, has_unit_diagonal: bool = False, first_row: int = 0) -> Any:
    solution, zero = lapack("trtrs", triangle.dtype)(triangle, right, lower=is_lower, unitdiag=has_unit_diagonal)
    if zero:
        raise Verdict(first_row + zero)
    return solution


def cholesky(a: TiledArray, dtype: np.dtype[Any], is_lower: bool) -> Any:
    """Each pool makes one column of blocks of the lower factor from the earlier ones, so each block is written once.
    Its first task also makes the next block on the diagonal."""
    sides = _sides(len(a), edge := edge_for(len(a)))
    lapack("potrf", dtype)
    tasks = Tasks(describe("cholesky", a, {"lower": is_lower}),
                  functools.partial(_complaint, "the leading minor of order {} is not positive definite"))
    result = Blueprint(a.shape, dtype, tile=(edge, edge)).made(zeroed=True)
    given, factor = (Matrix(x, dtype, not is_lower, not is_lower) for x in (settled(a), result))

    def factorise(side: slice, squares: Any) -> None:
        block, minor = lapack("potrf", dtype)(_finite(np.tril(given.get(side, side))) - squares, lower=True)
        if minor or not np.isfinite(block).all():
            raise Verdict(side.start + (minor or 1 + int(np.isfinite(block.diagonal()).argmin())))
        factor.put(side, side, block)

    def below(column: int, of_its_row: Callable[[int], Any], task: int) -> None:
        rows, squares = sides[column + 1 + task], 0
        block = _finite(given.get(rows, sides[column]))
        for position, earlier in enumerate(factor.along(rows, sides[:column])):
            block -= earlier @ of_its_row(position).conj().T
            squares += earlier @ earlier.conj().T if not task else 0
        block = _solved(of_its_row(column).conj(), block.T, is_lower=True).T
        factor.put(rows, sides[column], block)
        if not task:
            factorise(rows, squares + block @ block.conj().T)

    with np.errstate(all="ignore"):
        tasks.run(len(sides[:1]), lambda _: factorise(sides[0], 0))
        for column, side in enumerate(sides[:-1]):
            of_its_row = _keeping(lambda position: factor.get(side, sides[position]))
            tasks.run(len(sides) - 1 - column, functools.partial(below, column, of_its_row))
    return result


def _keeping(read: Callable[[int], Any]) -> Callable[[int], Any]:
    kept = functools.cache(read)
    return lambda position: kept(position) if position < KEPT else read(position)


def solve(a: TiledArray, b: Any, dtype: np.dtype[Any], *, is_lower: bool, trans: int, has_unit_diagonal: bool) -> Any:
    """`b` is a matrix. With a strip of its columns for each rank, one pool does it all. With fewer, the ranks share the
    rows too: each block of the solution is then subtracted from the later rows by a pool of its own."""
    edge = edge_for(len(a))
    width = min(max(SHORTEST, -(-b.shape[1] // job.size())), LONGEST)
    sides, strips = _sides(len(a), edge), _sides(b.shape[1], width)
    lapack("trtrs", dtype)
    named = {"lower": is_lower, "trans": trans, "unit_diagonal": has_unit_diagonal}
    tasks = Tasks(describe("solve_triangular", a, b, named),
                  functools.partial(_complaint, "the matrix is singular: element {} of its diagonal is zero"))
    blueprint = Blueprint(b.shape, dtype, tile=(edge, width))
    solution, rest = blueprint.made(zeroed=False), blueprint.made(zeroed=False)
    arithmetic.assign(rest, b)
    matrix, is_lower = Matrix(settled(a), dtype, trans > 0, trans == 2), is_lower == (trans == 0)
    left = sides if is_lower else sides[::-1]

    def subtracted(rows: slice, solved: list[slice], strip: slice) -> Any:
        blocks = matrix.along(rows, solved)
        return sum(_finite(block) @ solution.get((side, strip)) for block, side in zip(blocks, solved))

    def substitute(stage: list[slice], task: int) -> None:
        for done, rows in enumerate(stage):
            triangle = (np.tril if is_lower else np.triu)(matrix.get(rows, rows))
            if has_unit_diagonal:
                np.fill_diagonal(triangle, 1)
            right = rest.get((rows, strips[task])) - subtracted(rows, stage[:done], strips[task])
            solution[rows, strips[task]] = _solved(_finite(triangle), right, is_lower, first_row=rows.start)

    def update(stage: list[slice], later: list[slice], task: int) -> None:
        rows, strip = later[task // len(strips)], strips[task % len(strips)]
        rest.accumulate((rows, strip), -subtracted(rows, stage, strip))

    if rest.size and not np.isfinite(rest).all():
        raise _complaint("", NOT_FINITE)
    count = len(left) if len(strips) >= job.size() else 2
    with np.errstate(all="ignore"):
        while left and strips:
            stage, left = left[:count], left[count:]
            tasks.run(len(strips), functools.partial(substitute, stage))
            if left:
                tasks.run(len(left) * len(strips), functools.partial(update, stage, left), [rest])
    return solution
