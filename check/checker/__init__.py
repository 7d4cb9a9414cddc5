"""Judges a recorded history against ferry's promises. PROMISES.md says which rule covers which."""

from functools import partial
from multiprocessing import get_context

from . import atomics, cells, collectives, failures, groups, losses, moves, phases, pools, repairs, saves, sealing
from . import accesses, confirmed, conflicts, firm, mixed, outages, signals, takeover, unheard, vectors, waiting
from .history import History, Violation

RULES = (
    cells.check_buffers,
    sealing.check,
    sealing.check_prompt,
    firm.check_ends,
    firm.check_gets,
    phases.check,
    pools.check,
    saves.check,
    groups.check,
    groups.check_reports,
    vectors.check,
    atomics.check_counters,
    atomics.check_swaps,
    atomics.check_mutexes,
    atomics.check_tries,
    signals.check,
    mixed.check,
    accesses.check,
    conflicts.check,
    collectives.check,
    failures.check_statuses,
    failures.check_warnings_last,
    failures.check_failovers,
    failures.check_damage_shows,
    failures.check_early_expulsions,
    failures.check_failed_ranks,
    failures.check_cuts,
    confirmed.check,
    losses.check_reasons,
    losses.check_reported,
    losses.check_final,
    losses.check_lost_blocks,
    repairs.check_repairs_end,
    repairs.check_warned,
    moves.check_drains,
    moves.check_leaving,
    moves.check_returns,
    moves.check_shedding,
    waiting.check_deadlines,
    waiting.check_locks,
    waiting.check_own_limits,
    outages.check,
    takeover.check,
    takeover.check_expulsions,
    waiting.check_progress,
)


_tasks = []  # Forked workers inherit these, and with them the history.


def _run(number: int) -> list[Violation]:
    return [v._replace(evidence=tuple(str(e) for e in v.evidence if e is not None)) for v in _tasks[number]()]


def judge(history: History, processes: int = 1) -> list[Violation]:
    history.faults = sorted([*history.faults, *unheard.allowed_ends(history)], key=lambda fault: fault.start)
    _tasks[:] = [partial(rule, history) for rule in RULES]
    _tasks.extend(partial(cells.check, history, target) for target in history.ranks)
    try:
        if processes == 1:
            return [violation for number in range(len(_tasks)) for violation in _run(number)]
        with get_context("fork").Pool(processes) as pool:
            return [violation for found in pool.imap(_run, range(len(_tasks))) for violation in found]
    finally:
        _tasks.clear()
