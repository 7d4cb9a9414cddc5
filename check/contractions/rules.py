"""Every rank gets NumPy's answer in every round, and the same bits where sums round, whoever has failed."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np

from ..checker import failures, moves, waiting
from ..checker.collectives import first_reports
from ..checker.history import History, Violation, group
from .rounds import Calls, Rounds


def _einsum(subscripts: str, *operands: Any, out: Any = None, scale: float = 1, add: bool = False) -> Any:
    result = scale * np.einsum(subscripts, *operands, optimize=True)
    if out is not None:
        out[...] = out + result if add else result
    return result


_NUMPY: dict[str, Calls] = {
    "array": lambda values, **tiles: values,
    "einsum": _einsum,
    "elementwise": lambda function, *arrays: function(*arrays),
    "sum_over": np.sum,
    "matmul": np.matmul,
}


def on_numpy(name: str, *arguments: Any, **options: Any) -> Any:
    return _NUMPY[name](*arguments, **options)


def check_answers(history: History, seed: int) -> Iterator[Violation]:
    model, notes = Rounds(seed, on_numpy), history.notes["round"]
    by_round = group(notes, lambda note: note["round"])
    for number in range(1, max(by_round, default=0) + 1):
        exact = model.advance()
        for note in by_round[number]:
            if note["exact"] != exact or not math.isclose(note["total"], model.gram.sum(), rel_tol=1e-12):
                yield Violation("contraction", f"NumPy gives {exact}, and a total of {model.gram.sum()}", (note,))
            if note["bits"] != notes[0]["bits"]:
                yield Violation("same-bits", "the same product on the same tiles gave other bits", (notes[0], note))


def check_exceptions(history: History) -> Iterator[Violation]:
    for call in history.calls:
        if call.status not in (None, "OK", "EXPELLED"):
            yield Violation("status", "a call raised, though no fault could lose memory", (call,))


def judge(history: History, seed: int) -> list[Violation]:
    rules = check_exceptions, failures.check_failed_ranks, moves.check_drains, waiting.check_progress
    return [*check_answers(history, seed), *(violation for rule in rules for violation in rule(history))]


def coverage(history: History) -> Counter[str]:
    reports = {call.index: call.name for call in first_reports(history).values()}
    counts = Counter(f"calls of {name} that met a death" for name in reports.values())
    return counts + Counter({"rounds of contractions": len({note["round"] for note in history.notes["round"]})})
