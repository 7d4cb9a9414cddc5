"""Pools inside the package's own collectives. All ranks leave one in the same way, whatever a task raises."""

from __future__ import annotations

import contextlib
from typing import Any, Callable, Sequence

import numpy as np

from . import job, joint_errors, pool, shortage, survival
from .errors import Expelled, GaveUp, TaskError
from .tiled_array import Blueprint


class Verdict(Exception):
    """A task has found a fault in the data. Its one argument is a positive number that says which."""


class Tasks:
    """Collective. Runs one pool after another. complaint(number) makes the exception for a Verdict."""

    def __init__(self, description: tuple[Any, ...], complaint: Callable[[int], Exception]) -> None:
        self._complaint = complaint
        self._verdict = Blueprint(1, np.int64).made(description, zeroed=False)
        self._verdict.fill(0)

    def run(self, count: int, work: Callable[[int], Any], outputs: Sequence[Any] = ()) -> None:
        """Collective. Calls work(task) for each, and again if its rank fails. So a task may add to the outputs, and
        put what no task of this pool reads. A Verdict is stored, since its rank may die before it could tell."""
        tasks, error = pool.tasks(count, outputs), None
        try:
            for task in tasks:
                try:
                    work(task)
                except Verdict as verdict:
                    self._verdict.accumulate(0, verdict.args[0], reduction="max")
            number = self._verdict.get(0)
        except (Expelled, GaveUp):
            raise
        except Exception as raised:  # The task has been handed back, so it is done if this rank dies now.
            number, error = 0, raised
            with contextlib.suppress(TaskError):  # All ranks have left, each for a reason of its own.
                survival.collective(tasks.close)
        try:
            votes = [joint_errors.code_of(None if isinstance(error, TaskError) else error), bool(error), number]
            code, has_failed, number = survival.collective(shortage.repeated, job.allreduce_in_passing,
                                                           np.array(votes, np.int64), "max").tolist()
            if has_failed:
                raise joint_errors.error_for(code or joint_errors.code_of(TaskError()), error) from error
        finally:
            error = None  # Its traceback has this frame. The cycle would keep the arrays from being freed.
        if number:
            raise self._complaint(number)

    def on_one_rank(self, function: Callable[[], Any], shape: Sequence[int], dtype: Any) -> Any:
        """Collective. What the function gives, with the same bits on every rank, though their LAPACKs may differ."""
        result = Blueprint(shape, dtype, tile=[max(length, 1) for length in shape]).made(zeroed=False)
        self.run(1, lambda _: result.__setitem__(..., function()))
        return result.get()
