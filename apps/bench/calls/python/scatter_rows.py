"""The rows of gathers and scatters, each beside the same work in C with MPI."""

import contextlib
import types
from typing import Any

import ferry
import numpy as np
from cases import CASES, Action, Case, Plan, Prepared, numbers, same


def row(plan: Plan, calls: str, work: str, ufunc: Any, action: Action) -> None:
    """The scene has `bins` among all ranks' parts, which are also given as `ranks` and `positions`, and their `values`.
    The parts are the segment `memory`. Without a ufunc, rank 0 stores into the last rank's."""
    count, place = (plan["large"] // 16, "all") if ufunc else (plan["large"], "far")
    part = count if ufunc else 4 * count

    def bins_of(rank: int) -> Any:
        chance = np.random.default_rng([plan["seed"], rank])
        last = (ferry.size() - 1) * part
        return chance.integers(0, last + part, count) if ufunc else last + chance.permutation(part)[:count]

    @contextlib.contextmanager
    def prepare(folder: str) -> Prepared:
        def is_right(found: Any) -> bool:
            model = np.zeros(ferry.size() * part)
            for rank in range(ferry.size() if ufunc else 1):
                (ufunc or np.add).at(model, bins_of(rank), s.values)
            return (found is None or bool(np.all(found >= s.values))) and same(np.concatenate(list(s.memory)), model)

        s = types.SimpleNamespace(bins=bins_of(ferry.rank()), values=numbers(count, plan["seed"], 0))
        s.ranks, s.positions = np.divmod(s.bins, part)
        with ferry.alloc(part) as s.memory:
            yield lambda: action(s), is_right

    against = {"interface": "MPI", "place": place}
    CASES.append(Case("Python", calls, work, place, "large", f"{count} doubles", against, prepare))


def scatter(s: Any) -> None:
    s.memory.scatter(s.ranks, s.positions, s.values)
    ferry.fence()


def histogram(s: Any) -> None:
    s.memory.scatter_accumulate(s.ranks, s.positions, s.values)
    ferry.fence()


def hash_table(s: Any) -> Any:
    s.memory.scatter_accumulate(s.ranks, s.positions, s.values, reduction="max")
    ferry.fence()
    return s.memory.gather(s.ranks, s.positions)


def add_rows(plan: Plan) -> None:
    row(plan, "Segment.scatter", "put scattered", None, scatter)
    row(plan, "Segment.scatter_accumulate", "histogram", np.add, histogram)
    row(plan, "Segment.scatter_accumulate Segment.gather", "hash table", np.maximum, hash_table)
