"""The calls of one round, which the client makes on global arrays and the rules repeat on NumPy's.

The values are small integers, so no sum rounds. Each result goes into `a`, so a wrong element stays wrong.
"""

import zlib
from collections.abc import Callable
from typing import Any

import numpy as np

PRIME = 101
SHORTEST, LONGEST = 20, 160  # Of the four spaces along each axis.
Calls = Callable[..., Any]  # Takes the name of one of ferry's functions, or "matmul", and then its arguments.


def digest(values: Any) -> int:
    return zlib.crc32((np.asarray(values) + 0.0).tobytes())  # The sum makes 0 of -0.


class Rounds:
    def __init__(self, seed: int, call: Calls) -> None:
        dice = np.random.default_rng(seed)
        spaces = dice.integers(SHORTEST, LONGEST, 4).tolist()
        n, self.call = sum(spaces), call

        def integers(*shape: int) -> Any:
            return dice.integers(0, PRIME, shape).astype(float)

        def tiled(values: Any) -> Any:
            return call("array", values, tile=tuple(int(dice.integers(1 + k // 6, k)) for k in values.shape))

        self.a, self.b, self.c = (tiled(integers(n, n)) for _ in range(3))
        self.t = tiled(integers(3, n, n))
        diagonal = np.eye(4).repeat(spaces, 0).repeat(spaces, 1)
        self.s = call("array", integers(n, n) * diagonal, tile=(spaces, spaces), present=np.eye(4))
        self.reals, self.gram = tiled(dice.random((40, 40 * n))), tiled(np.zeros((40, 40)))

    def advance(self) -> dict[str, Any]:
        """Returns what must equal NumPy's result to the bit."""
        call, a, b, c, s = self.call, self.a, self.b, self.c, self.s
        call("einsum", "ij,jk", a, s, out=c)
        call("einsum", "ij,kj->ik", a, b, out=c, scale=2, add=True)
        call("einsum", "ij,jk", c, a, out=a)
        call("einsum", "ij,jk", s, s, out=s, add=True)
        self.s = call("elementwise", lambda x: x % PRIME, s)
        sums = call("sum_over", call("einsum", "iac,bc->iab", self.t, self.s), 0)
        self.a = call("elementwise", lambda x, y: (x + y) % PRIME, a, call("matmul", sums, b))
        call("einsum", "ik,jk", self.reals, self.reals, out=self.gram)
        return {"trace": float(call("einsum", "ab,ba", self.a, self.s)), "digest": digest(self.a)}
