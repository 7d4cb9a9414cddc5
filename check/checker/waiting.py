"""The promises about time. A process is never blamed for time in which it did not run."""

from .failures import maybe_unrepaired
from .history import DONE, NEVER, SECOND, SLACK, TIMED_OUT, History, Violation, group
from .holds import KeptMutexes

MAY_WAIT_FOR_RANKS = {"collective", "group", "lock"}
WAITS_TWICE = {"read", "unlock"}  # To be accepted and then to complete; for the fence and then for the mutex.


def _time_awake(stalls, start, end) -> float:
    return end - start - sum(max(0, min(end, stall["t"]) - max(start, stall["from"])) for stall in stalls)


def check_deadlines(history: History):
    timeout = history.settings.timeout
    stalls = group(history.notes["stall"], lambda note: note["rank"])
    kept = KeptMutexes(history)
    for call in history.calls:
        if call.steps:  # Its steps are recorded too.
            continue
        limit = (2 if call.op in WAITS_TWICE or call.first else 1) * timeout + SLACK
        if limit < call.end - call.start < NEVER and call.op not in MAY_WAIT_FOR_RANKS:
            if _time_awake(stalls[call.rank], call.start, call.end) > limit:
                yield Violation("deadline", f"it took much longer than the timeout of {timeout / SECOND} s", (call,))
        if call.status in TIMED_OUT and history.knows_faults and not _explains_timeout(history, call):
            if not (call.op == "lock" and call.status == "UNREACHABLE" and kept.explain(call)):
                yield Violation("needless-timeout", "the faults should have cost no more than a delay", (call,))


def check_locks(history: History):
    """A lock gives up once one rank has kept the mutex for a timeout. In a fault its last attempt may take another."""
    timeout, skew = history.settings.timeout, history.settings.skew
    stalls = group(history.notes["stall"], lambda note: note["rank"])
    locks = group((lock for lock in history.of("lock") if lock.end < NEVER), lambda lock: lock.target)
    for section in history.of("section"):
        if section.status not in DONE or section.left - section.start < timeout + SLACK:
            continue
        for lock in locks[section.mutex]:
            start, end = max(lock.start, section.start + skew), min(lock.end, section.left - skew)
            if end - start > timeout + SLACK:
                calm = history.knows_faults and not any(f.start < end and start < f.healed for f in history.faults)
                if _time_awake(stalls[lock.rank], start, end) > (1 if calm else 2) * timeout + SLACK:
                    yield Violation("lock-timeout", "it went on waiting for a mutex that was kept", (section, lock))


def _explains_timeout(history, call) -> bool:
    """A reset or a short pause is a delay, which can outlast only a timeout that is itself short."""
    settings = history.settings
    patient = settings.timeout >= settings.lease + SLACK
    since = call.start - settings.timeout - SLACK
    if any(since < stall["t"] and stall["from"] < call.end for stall in history.notes["stall"]) and not patient:
        return True
    for fault in history.faults:
        if fault.effect == "no_datagrams":
            continue
        length = fault.healed - fault.start
        mild = fault.effect in ("reset", "store") or (length < settings.lease and not history.destroys(fault))
        # TCP may take as long again to notice that a cut has healed.
        over = fault.healed + (settings.expel if history.destroys(fault) else length)
        if not (mild and patient) and fault.start < call.end and since < over:
            return True
    return False


def check_takeover(history: History):
    """While one node is silent, or the view store is down, the others go on reading mirrored memory."""
    gets = [get for get in history.of("read") if get.segment in ("mirrored", "exact")]
    gets = group((get for get in gets if get.status in DONE or get.status == "LOST"), lambda get: get.target)
    for fault in history.faults:
        wait = {"silence": history.settings.lease, "store": 0, "no_datagrams": 0}.get(fault.effect)
        if wait is None or not history.alone(fault) or not fault.struck + wait + SLACK < fault.healed < NEVER:
            continue
        others = {rank for rank in history.ranks if history.node_of[rank] not in fault.nodes}
        if len({history.node_of[rank] for rank in others if not history.doomed(rank, fault.healed)}) < 2:
            continue
        for target in history.ranks:
            if any(g.rank in others and fault.healed - SLACK < g.end < fault.healed for g in gets[target]):
                continue
            if not _may_silence_only_copy(history, fault, target, gets[target]):
                yield Violation("carry-on", f"nobody else could read rank {target}'s mirrored memory", (fault,))


def _may_silence_only_copy(history, fault, target, gets) -> bool:
    """A crash that has not been repaired yet is a second fault, though it is over in an instant."""
    lease = history.settings.lease
    earlier = [f for f in history.faults if f.start < fault.start and f.effect != "no_datagrams"]
    crashes = [f for f in earlier if f.effect == "destroy"]
    recent = [f for f in earlier if f.healed + lease + SLACK > fault.start]  # A repair gets as long as a takeover.
    if fault.effect != "silence" or not crashes or not recent:
        return False

    home = history.node_of[target]
    lives = [f for f in earlier if home in f.nodes and (history.destroys(f) or f.effect == "restart")]
    is_down = bool(lives) and lives[-1].effect != "restart"
    if not is_down and not any(home in f.nodes for f in (*recent, fault)):
        return False  # Its home has a copy.
    # Once the crashed node's leases are over, nothing is served until there is a new mirror.
    if any(history.before(crashes[-1].struck + lease, get) and get.end < fault.healed - SLACK for get in gets):
        return False
    return target in maybe_unrepaired(history, crashes[-1], fault.start)


def check_progress(history: History):
    """Once the faults have healed the job goes on, and every rank that may not fail finishes."""
    pending = group((call for call in history.calls if call.end == NEVER), lambda call: call.rank)
    for note in history.notes["stuck"]:
        yield Violation("progress", f"at {note['t'] / SECOND:.3f}, waited in vain for {note['for']}")
    reported = {rank for call in history.of("collective") for rank in call.failed or ()}
    for rank in history.ranks:
        excused = history.doomed(rank, NEVER) if history.knows_faults else rank in reported
        if history.ends.get(rank) != "finished" and not excused:
            yield Violation("progress", f"rank {rank} never finished", tuple(pending[rank]))
    if "finished" not in history.ends.values():
        yield Violation("progress", "no rank finished")
    for note in history.notes["exit"]:
        if note["code"] != 0 and any(history.ends.get(rank) == "finished" for rank in note["ranks"]):
            yield Violation(
                "exit-code", f"a launcher exited with {note['code']}, though its survivors finished", (note,)
            )
