"""What both sides compute on, how a step is timed, and the right answers."""

import statistics
import sys
import time
from typing import Any, Callable

import numpy as np

LENGTH, EDGE = 4096, 2048  # Of the vectors, and of Jacobi's grid.
SUMMED = 1 << 20
TABLE, ROWS, WIDTH = 1 << 18, 16384, 64
OCCUPIED, VIRTUAL = 20, 76
STEPS = {"axpy": 1000, "cg": 60, "jacobi": 20, "allreduce": 15, "add_rows": 15, "get_rows": 15, "ccd": 4}


def timed(case: str, rank: int, barrier: Callable[[], object], step: Callable[[], object]) -> None:
    """Rank 0 prints the median step."""
    times = []
    barrier()
    for _ in range(STEPS[case]):
        began = time.perf_counter()
        step()
        times.append(time.perf_counter() - began)
    barrier()
    if rank == 0:
        print(f"{case}: {1e3 * statistics.median(times):.4f} ms", flush=True)


def matrix(index: tuple[slice, ...]) -> Any:
    """Positive definite, and slow enough to converge that every step has work."""
    i, j = np.ogrid[index]
    return 1 / (1 + abs(i - j)) ** 0.5


class Descent:
    """Conjugate gradients for a right side of ones, on vectors of any kind."""

    def __init__(self, ones: Any, times_matrix: Callable[[Any], Any], dot: Callable[[Any, Any], Any]) -> None:
        self.times_matrix, self.dot = times_matrix, dot
        self.x, self.r, self.p, self.squares = 0 * ones, ones.copy(), ones.copy(), dot(ones, ones)

    def step(self) -> None:
        q = self.times_matrix(self.p)
        alpha = self.squares / self.dot(self.p, q)
        self.x += alpha * self.p
        self.r -= alpha * q
        before, self.squares = self.squares, self.dot(self.r, self.r)
        self.p = self.r + self.squares / before * self.p

    def check(self) -> None:
        residual = self.times_matrix(self.x) - 1
        assert self.dot(residual, residual) < 1e-6


def relaxed(u: Any) -> Any:
    return 0.25 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:])


def heat(index: tuple[slice, ...]) -> Any:
    """A mode of the grid, which has zeros all round it. So each step only scales it."""
    i, j = (np.sin(99 * np.pi * (axis + 1) / (EDGE + 1)) for axis in np.ogrid[index])
    return i * j


def check_heat(index: tuple[slice, ...], values: Any) -> None:
    assert np.allclose(values, heat(index) * np.cos(99 * np.pi / (EDGE + 1)) ** STEPS["jacobi"])


def terms(rank: int) -> Any:
    return np.random.default_rng(rank).normal(size=SUMMED)


def rows(rank: int) -> Any:
    return np.random.default_rng(rank).choice(TABLE, ROWS, replace=False)


def check_rows(rank: int, ranks: int, found: Any, times: int) -> None:
    counts = np.bincount(np.concatenate(list(map(rows, range(ranks)))), minlength=TABLE)
    assert np.all(found == times * counts[rows(rank), None])


def stored(name: str) -> Any:
    """By integrals.py, in the folder that is the program's first argument."""
    return np.load(f"{sys.argv[1]}/{name}.npy", mmap_mode="r")


def integrals(spaces: str, index: tuple[slice, ...] = ()) -> Any:
    """<pq|rs>, where `spaces` is such as "oovv"."""
    return np.array(stored(spaces)[index])


def denominators() -> Any:
    levels = np.array(stored("levels"))
    gaps = np.subtract.outer(levels[:OCCUPIED], levels[OCCUPIED:])
    return gaps[:, None, :, None] + gaps[None, :, None, :]


def ccd_half(einsum: Callable[..., Any], t: Any, own: Any, g: dict[str, Any]) -> Any:
    """Half of the closed-shell CCD residual, to which its transpose "jiba" is added. `own` is `t`, and those of `g`
    whose names have an `a` are whole, or else all have only some of the orbitals a."""
    spun = 2 * t - einsum("ijba->ijab", t)
    holes = einsum("klcd,ilcd->ki", g["oovv"], spun)
    particles = einsum("klcd,klbd->bc", g["oovv"], spun)
    pairs = g["oooo"] + einsum("klcd,ijcd->klij", g["oovv"], t)
    turned = einsum("ilda->ilad", t) if own is t else g["turned"]
    rings = einsum("ilad,lkdc->ikac", own, g["spun"]) - einsum("ilad,lkdc->ikac", turned, g["oovv"])
    direct = g["ooav"] + 0.5 * rings
    exchange = g["oaov"] - 0.5 * einsum("ilad,lkcd->ikac", turned, g["oovv"])
    half = 0.5 * (g["ooav"] + einsum("ijcd,abcd->ijab", t, g["avvv"]) + einsum("klij,klab->ijab", pairs, own))
    half -= einsum("ki,kjab->ijab", holes, own)
    half -= einsum("bc,ijac->ijab", particles, own)
    half += einsum("ikac,kjcb->ijab", direct, spun)
    half -= einsum("ikac,kjcb->ijab", exchange, t)
    half -= einsum("jkac,kibc->ijab", exchange, t)
    return half


def ccd_constants(mine: slice = slice(None)) -> dict[str, Any]:
    """All but the largest."""
    oovv = integrals("oovv")
    return {"oovv": oovv, "spun": 2 * oovv - oovv.transpose(0, 1, 3, 2), "oooo": integrals("oooo"),
            "ooav": oovv[:, :, mine].copy(), "oaov": integrals("ovov").transpose(0, 2, 1, 3)[:, :, mine].copy()}


def check_energy(energy: float) -> None:
    assert abs(energy - stored("energy")) < 1e-8, (energy, stored("energy"))
