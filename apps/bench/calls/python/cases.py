"""What the Python rows share."""

import contextlib
import dataclasses
from typing import Any, Callable, ContextManager, Iterator

import ferry
import numpy as np

Plan = dict[str, Any]
Action = Callable[[Any], Any]  # Takes a scene.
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


def add_numpy(work: str, place: str, size: str, scene_in: Callable[[str], Any], action: Action) -> None:
    """A reference, unless the work has one already. Only rank 0 runs it."""
    @contextlib.contextmanager
    def prepare(folder: str) -> Prepared:
        scene = scene_in(folder) if ferry.rank() == 0 else None
        yield lambda: action(scene), lambda _: True

    if not any((case.interface, case.work, case.place, case.size) == ("NumPy", work, place, size) for case in CASES):
        CASES.append(Case("NumPy", "", work, place, size, "", None, prepare))


def numbers(shape: int | tuple[int, ...], seed: int, stream: int) -> Any:
    """Whole numbers, none of them zero, and so small that sums of their products are exact."""
    return np.random.default_rng([seed, stream]).integers(1, 1000, shape).astype(float)


def same(answer: Any, right: Any) -> bool:
    return np.shape(answer) == np.shape(right) and bool(np.allclose(answer, right, rtol=1e-13, atol=0))
