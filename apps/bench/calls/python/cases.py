"""What the Python rows share."""

import dataclasses
from typing import Any, Callable, ContextManager, Iterator

import numpy as np

Plan = dict[str, Any]
Step = Callable[[], Any]
Trial = tuple[Step, Callable[[Any], bool]]  # A step, and what says whether its first answer was right.
Prepared = Iterator[Trial]


@dataclasses.dataclass
class Case:
    """A row in one place, on one size. main.cpp describes its own with the same names."""
    interface: str
    calls: str
    work: str
    place: str
    size: str
    input: str
    against: dict[str, str] | None  # None if this is a reference.
    prepare: Callable[[str], ContextManager[Trial]] | None  # Collective, and takes a folder. None for "start".


CASES: list[Case] = []


def numbers(shape: int | tuple[int, ...], seed: int, stream: int) -> Any:
    """Whole numbers, none of them zero, and so small that sums of their products are exact."""
    return np.random.default_rng([seed, stream]).integers(1, 1000, shape).astype(float)


def same(answer: Any, right: Any) -> bool:
    return np.shape(answer) == np.shape(right) and bool(np.allclose(answer, right, rtol=1e-13, atol=0))
