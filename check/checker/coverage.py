"""How much there was to judge on the paths that a run can miss without any rule noticing."""

from collections import Counter

from .collectives import carried_out
from .history import DONE, HARMLESS, NEVER, Call, History, group
from .pools import Pool, pools_of


def count(history: History) -> Counter[str]:
    counts: Counter[str] = Counter()
    reads = group((read for read in history.of("pool_read") if read.status in DONE), lambda read: read.pool)
    done = (call for call in history.of("task_get", "task_add") if call.status in DONE)
    late_in = {c.pool for c in done if history.time_awake(c.rank, c.start, c.end) > history.settings.timeout}
    for number, pool in pools_of(history).items():
        if pool.begin.watched and pool.end is not None:
            counts.update(_kinds_of(history, pool, pool.end, bool(reads[number]), number in late_in))
        counts.update("tasks finished beside a silent node by a rank that then died" for _ in _parked(history, pool))
    for end in history.of("block_end"):
        if end.version and end.status in DONE:
            kind = "blocks with a conflict" if end.conflict else "blocks put"
            counts.update([kind, f"{kind} in a fault"] if _in_fault(history, end, end) else [kind])
    counts.update("signalled letters read" for _ in history.notes["letter"])
    counts.update("waits ended by a death" for wait in history.of("wait_until") if wait.status == "DEAD_RANK")
    counts.update("mutexes taken by a try" for lock in history.of("lock") if lock.only_tries and lock.status in DONE)
    counts.update("tries of a free mutex" for lock in history.of("try_lock") if lock.lone and lock.status in DONE)
    counts.update("gathers" for call in history.of("mixed") if str(call.verb) == "gather" and call.status in DONE)
    for call in filter(carried_out, history.of("collective", "group")):
        if call.absent is not None:
            counts.update(["vectors", "vectors in a fault"] if _in_fault(history, call, call) else ["vectors"])
    for call in (call for call in history.of("collective") if call.name == "firm_unseal"):
        counts.update(["firm seals kept"] * (call.status == "STATE") + ["firm seals ended"] * carried_out(call))
    gets = (get for get in history.of("firm_read") if get.status in DONE)
    counts.update("firmly sealed gets in a fault" for get in gets if _in_fault(history, get, get))
    counts.update(f"times that {'a' if n['came'] else 'no'} {n['what']} came" for n in history.notes["move"])
    return counts


def _parked(history: History, pool: Pool) -> list[Call]:
    """The claims that may have left sums parked for others to deliver."""
    pauses = [fault for fault in history.faults if fault.kind == "pause_for_parking"]
    claims = [run.finished for run in pool.runs if run.finished and pool.end and run.claim.rank in pool.failed]
    return [claim for claim in claims if any(f.struck < claim.start and claim.end < f.healed for f in pauses)]


def _kinds_of(history: History, pool: Pool, end: Call, was_read: bool, was_late: bool) -> list[str]:
    kinds = {
        "watched pools that failed": str(end.status) not in DONE,
        "watched pools summed": was_read,
        "watched pools summed after a fault": was_read and _in_fault(history, pool.begin, end),
        "watched pools summed after a death": was_read and bool(pool.failed),
        "watched pools summed after a call outlasted its timeout": was_read and was_late,
    }
    return [kind for kind, applies in kinds.items() if applies]


def _in_fault(history: History, first: Call, last: Call) -> bool:
    faults = (fault for fault in history.faults if fault.effect not in HARMLESS | {"restart"} and fault.healed < NEVER)
    return any(fault.start < last.end and first.start < fault.healed for fault in faults)
