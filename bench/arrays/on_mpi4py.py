"""The cases, as a user of mpi4py would write them. Each rank has a run of rows."""

import functools
import sys
from typing import Any, Callable, Iterator

import mpi4py
import numpy as np
import problems
from problems import EDGE, LENGTH, STEPS, TABLE, VIRTUAL, WIDTH

mpi4py.rc(threads=False)  # Open MPI's quickest windows over TCP need that.
MPI: Any = __import__("mpi4py.MPI").MPI
world = MPI.COMM_WORLD


def timed(case: str, step: Callable[[], object]) -> None:
    problems.timed(case, world.rank, world.Barrier, step)


def share_of(length: int) -> slice:
    return slice(world.rank * length // world.size, (world.rank + 1) * length // world.size)


def summed(terms: Any) -> Any:
    total = np.empty_like(terms)
    world.Allreduce(terms, total)
    return total


def gathered(part: Any) -> Any:
    whole = np.empty((world.size, *part.shape))
    world.Allgather(np.ascontiguousarray(part), whole)
    return whole


def axpy() -> None:
    x, p = np.zeros(LENGTH // world.size), np.ones(LENGTH // world.size)
    timed("axpy", lambda: (np.add(x, 2 * p, out=x), world.Barrier()))
    assert np.all(x == 2 * STEPS["axpy"])


def cg() -> None:
    a = problems.matrix((share_of(LENGTH), slice(0, LENGTH)))
    descent = problems.Descent(np.ones(len(a)), lambda p: a @ gathered(p).ravel(),
                               lambda x, y: summed(np.array(x @ y))[()])
    timed("cg", descent.step)
    descent.check()


def jacobi() -> None:
    index = share_of(EDGE), slice(0, EDGE)
    u = np.pad(problems.heat(index), 1)
    above, below = (rank if 0 <= rank < world.size else MPI.PROC_NULL for rank in (world.rank - 1, world.rank + 1))

    def step() -> None:
        world.Sendrecv(u[1], above, recvbuf=u[-1], source=below)
        world.Sendrecv(u[-2], below, recvbuf=u[0], source=above)
        u[1:-1, 1:-1] = problems.relaxed(u)

    timed("jacobi", step)
    problems.check_heat(index, u[1:-1, 1:-1])


def allreduce() -> None:
    terms = problems.terms(world.rank)
    timed("allreduce", lambda: summed(terms))
    assert np.allclose(summed(terms), sum(map(problems.terms, range(world.size))))


def rows(case: str) -> None:
    each, mine = TABLE // world.size, problems.rows(world.rank)
    ones = np.ones((problems.ROWS, WIDTH), np.float32)
    window = MPI.Win.Allocate(4 * WIDTH * each, 4, comm=world)
    np.frombuffer(window.tomemory())[:] = 0
    world.Barrier()
    window.Lock_all()

    def shares() -> Iterator[tuple[int, Any, Any]]:
        for owner in range(world.size):
            some = np.flatnonzero(mine // each == owner)
            there = MPI.FLOAT.Create_indexed_block(WIDTH, (mine[some] % each * WIDTH).tolist()).Commit()
            yield owner, some, (0, 1, there)
            there.Free()
        window.Flush_all()
        world.Barrier()

    def add() -> None:
        sent = []
        for owner, some, target in shares():
            sent.append(ones[some])
            window.Accumulate(sent[-1], owner, target)

    def get() -> Any:
        found, parts = np.empty_like(ones), []
        for owner, some, target in shares():
            parts.append((some, np.empty((len(some), WIDTH), np.float32)))
            window.Get(parts[-1][1], owner, target)
        for some, values in parts:
            found[some] = values
        return found

    add()
    timed(case, add if case == "add_rows" else get)
    problems.check_rows(world.rank, world.size, get(), 1 + STEPS[case] * (case == "add_rows"))
    window.Unlock_all()
    window.Free()


def ccd() -> None:
    """Every rank has all amplitudes, and computes the new ones for some of the orbitals a."""
    mine, denominators = share_of(VIRTUAL), problems.denominators()
    g = problems.ccd_constants(mine) | {"avvv": problems.integrals("vvvv", (mine, *[slice(None)] * 3))}
    t = g["oovv"] / denominators

    def step() -> None:
        nonlocal t
        turned = {"turned": t[:, :, :, mine].transpose(0, 1, 3, 2)}
        part = problems.ccd_half(functools.partial(np.einsum, optimize=True), t, t[:, :, mine], g | turned)
        half = np.concatenate(gathered(part), axis=2)
        t = (half + half.transpose(1, 0, 3, 2)) / denominators

    timed("ccd", step)
    problems.check_energy(np.vdot(t, g["spun"]))


for name in sys.argv[2:]:
    rows(name) if name.endswith("rows") else globals()[name]()
