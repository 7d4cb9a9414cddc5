"""The cases, as a user of global arrays would write them."""

import functools
import sys
from typing import Any, Callable

import ferry
import numpy as np
import problems
from problems import EDGE, LENGTH, STEPS, VIRTUAL


def timed(case: str, step: Callable[[], object]) -> None:
    problems.timed(case, ferry.rank(), ferry.barrier, step)


def axpy() -> None:
    x, p = ferry.zeros(LENGTH), ferry.array(np.ones(LENGTH))

    def step() -> None:
        nonlocal x
        x += 2 * p

    timed("axpy", step)
    assert np.all(x[...] == 2 * STEPS["axpy"])


def cg() -> None:
    a = ferry.zeros((LENGTH, LENGTH))
    a.fill_tiles(problems.matrix)
    descent = problems.Descent(ferry.array(np.ones(LENGTH)), lambda p: a @ p, lambda x, y: x @ y)
    timed("cg", descent.step)
    descent.check()


def jacobi() -> None:
    grids = [ferry.zeros((EDGE, EDGE)), ferry.zeros((EDGE, EDGE))]
    grids[0].fill_tiles(problems.heat)

    def relaxed(index: tuple[slice, ...]) -> Any:
        around = tuple(slice(max(side.start - 1, 0), side.stop + 1) for side in index)
        zeros = [(int(side.start == 0), int(side.stop == EDGE)) for side in index]
        return problems.relaxed(np.pad(grids[0].get(around), zeros))

    timed("jacobi", lambda: (grids[1].fill_tiles(relaxed), grids.reverse()))  # type: ignore[func-returns-value]
    for index in ferry.tiles_of(grids[0], ferry.rank()):
        problems.check_heat(index, grids[0][index])


def allreduce() -> None:
    terms = problems.terms(ferry.rank())
    timed("allreduce", lambda: ferry.allreduce(terms))
    assert np.allclose(ferry.allreduce(terms), sum(map(problems.terms, range(ferry.size()))))


def rows(case: str) -> None:
    table, mine = ferry.zeros((problems.TABLE, problems.WIDTH), np.float32), problems.rows(ferry.rank())
    ones = np.ones((problems.ROWS, problems.WIDTH), np.float32)

    def add() -> None:
        table.accumulate(mine, ones)
        ferry.barrier()

    def get() -> None:
        table.get(mine)
        ferry.barrier()

    add()
    timed(case, add if case == "add_rows" else get)
    problems.check_rows(ferry.rank(), ferry.size(), table[mine], 1 + STEPS[case] * (case == "add_rows"))


def ccd() -> None:
    g = {name: ferry.array(values) for name, values in problems.ccd_constants().items()}
    g["avvv"] = ferry.zeros((VIRTUAL,) * 4, tile=(-(-VIRTUAL // ferry.size()), *[VIRTUAL] * 3))
    g["avvv"].fill_tiles(functools.partial(problems.integrals, "vvvv"))
    for constant in g.values():
        constant.seal()
    denominators = ferry.array(problems.denominators())
    t = g["oovv"] / denominators

    def step() -> None:
        nonlocal t
        half = problems.ccd_half(ferry.einsum, t, t, g)
        t = (half + ferry.einsum("jiba->ijab", half)) / denominators

    timed("ccd", step)
    problems.check_energy(t.vdot(g["spun"]))


with ferry.session():
    for name in sys.argv[2:]:
        rows(name) if name.endswith("rows") else globals()[name]()
