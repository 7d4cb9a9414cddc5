"""Judges a recorded history against ferry's promises. PROMISES.md says which rule covers which."""

from . import atomics, cells, collectives, failures, waiting
from .history import History, Violation

RULES = (
    cells.check,
    atomics.check_counters,
    atomics.check_swaps,
    atomics.check_mutexes,
    collectives.check,
    failures.check_statuses,
    failures.check_failed_ranks,
    failures.check_lost,
    waiting.check_deadlines,
    waiting.check_takeover,
    waiting.check_progress,
)


def judge(history: History) -> list[Violation]:
    return [violation for rule in RULES for violation in rule(history)]
