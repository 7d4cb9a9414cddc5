"""The particle-particle ladder of CCSD, R[i,j,a,b] = sum over c and d of T[i,j,c,d] V[a,b,c,d], with symmetry.

    ferry run --nodes 3 --ranks-per-node 2 --survive -- python3 ccsd_ladder.py

The orbitals are counted as benzene's in cc-pVDZ, with a tile for each irreducible representation of D2h. Seven of eight
tiles are then absent, and cost neither memory nor work. The values are made up, so that NumPy can check R without V.
"""
from typing import Any, Sequence

import ferry
import numpy as np

OCCUPIED = 6, 3, 1, 1, 0, 1, 4, 5
VIRTUAL = 18, 15, 8, 5, 6, 8, 14, 19


def symmetric(first: Sequence[int], second: Sequence[int], matrix: Any) -> ferry.GlobalArray:
    """The array of matrix[p,r] * matrix[q,s], with only the tiles whose representations multiply to the symmetric one.
    In D2h that product is the exclusive or of their numbers."""
    def tile_at(index: tuple[slice, ...]) -> Any:
        return np.einsum("pr,qs->pqrs", matrix[index[::2]], matrix[index[1::2]])

    spaces, (p, q, r, s) = (first, first, second, second), np.indices((8, 8, 8, 8))
    array = ferry.zeros([sum(space) for space in spaces], tile=spaces, present=p ^ q == r ^ s)
    array.fill_tiles(tile_at)
    return array


def ladder(t: ferry.GlobalArray, v: ferry.GlobalArray) -> Any:
    return ferry.einsum("ijcd,abcd->ijab", t, v)


def ladder_in_numpy(t: Any, y: Any, virtual: Sequence[int]) -> Any:
    irreps = np.repeat(range(8), virtual)
    parts = (y * (irreps[:, None] ^ irreps == product) for product in range(8))
    return sum(part @ t @ part.T for part in parts)


def main() -> None:
    numbers = np.random.default_rng(1)
    x, y = (numbers.normal(size=(sum(space), sum(VIRTUAL))) for space in (OCCUPIED, VIRTUAL))
    with ferry.session():
        t, v = symmetric(OCCUPIED, VIRTUAL, x), symmetric(VIRTUAL, VIRTUAL, y)
        v.seal()  # It is the same in every iteration of CCSD.
        r = ladder(t, v)
        wrong = ferry.zeros(1, int)
        for i in ferry.tasks(len(r), outputs=[wrong]):
            wrong.accumulate(0, not np.allclose(r[i], ladder_in_numpy(t[i], y, VIRTUAL), rtol=0, atol=1e-9))
        for _ in ferry.tasks(1):  # One rank prints, and another if that one dies.
            print("the ladder", "differs from" if wrong[0] else "agrees with", "NumPy", flush=True)


if __name__ == "__main__":
    main()
