"""The promises about time. A process is never blamed for time in which it did not run."""

from collections.abc import Iterator

from .failures import maybe_gone
from .history import DONE, GIVE_UP, HARMLESS, NEVER, SECOND, SLACK, TIMED_OUT, Call, History, Violation, group
from .holds import KeptMutexes
from .repairs import has_room

MAY_WAIT_FOR_RANKS = {"collective", "group", "lock", "tasks_next"}


def check_deadlines(history: History):
    timeout = history.settings.timeout
    kept, running = KeptMutexes(history), _last_seen_running(history)
    for call in history.calls:
        if call.steps:  # Its steps are recorded too.
            continue
        limit = (2 if call.waits or call.first else 1) * timeout + SLACK  # Those stand for more than one call.
        end = call.end if call.end < NEVER else running.get(call.rank, 0)
        if call.watched and call.op in ("task_add", "task_get"):
            yield from _check_repeats(history, call, end, limit)
            limit += GIVE_UP
        if limit < end - call.start and (call.op not in MAY_WAIT_FOR_RANKS or call.only_tries):
            if _time_stuck(history, call.rank, call.start, end) > limit:
                rule = "task-deadline" if call.op in ("task_add", "task_get") else "deadline"
                rule = "access-deadline" if call.under_access else rule
                yield Violation(rule, f"it took much longer than the timeout of {timeout / SECOND} s", (call,))
        if call.op == "wait_until" and call.status == "TIMEOUT" and call.end - call.start >= call.seconds * SECOND:
            continue  # The caller has asked for that.
        if call.status in TIMED_OUT and history.knows_faults and not _explains_timeout(history, call):
            if not (call.op == "lock" and call.status == "UNREACHABLE" and kept.explain(call)):
                yield Violation("needless-timeout", "the faults should have cost no more than a delay", (call,))


def check_own_limits(history: History) -> Iterator[Violation]:
    """A wait for a value ends at its caller's limit, unless a fault or a starved machine holds up its last look."""
    running = _last_seen_running(history)
    for wait in history.of("wait_until") if history.knows_faults else ():
        end = wait.end if wait.end < NEVER else running.get(wait.rank, 0)
        if end - wait.start > wait.seconds * SECOND + SLACK and not history.stalled(wait.start, end):
            since = wait.start - history.settings.repair
            if not any(fault.start < end and since < _felt_until(history, fault) for fault in history.faults):
                yield Violation("deadline", f"it outlasted its limit of {wait.seconds} s without a fault", (wait,))


def _check_repeats(history, call, end, limit):
    """A call that has repeated itself has hidden timeouts. The last of them needs a reason, like any other."""
    if limit < end - call.start and history.knows_faults:
        if _time_stuck(history, call.rank, call.start, end) > limit:
            last = Call(call.rank, vars(call) | {"t": end - limit, "end": end})
            if not _explains_timeout(history, last):
                yield Violation("needless-timeout", "a task's call went on waiting without a fault", (call,))


def _last_seen_running(history) -> dict[int, float]:
    """A second before its last call, so that a stall that had just ended has been noted."""
    return {call.rank: call.start for call in history.calls if call.start < history.last_heard[call.rank] - SECOND}


def _time_stuck(history, rank, start, end) -> float:
    """Each piece of a call extends its deadline, and a full link may spread those over as long as it is full."""
    slow = (fault.noticed_over for fault in history.faults if fault.effect == "slow" and fault.start < end)
    return history.time_awake(rank, min(end, max([start, *slow])), end)


def check_locks(history: History):
    """A lock gives up once one rank has kept the mutex for a timeout."""
    timeout, skew = history.settings.timeout, history.settings.skew
    locks = group((lock for lock in history.of("lock") if lock.end < NEVER), lambda lock: lock.target)
    for section in history.of("section"):
        if section.status not in DONE or section.left - section.start < timeout + SLACK:
            continue
        for lock in locks[section.mutex]:
            start, end = max(lock.start, section.start + skew), min(lock.end, section.left - skew)
            if end - start > timeout + SLACK:
                if _time_stuck(history, lock.rank, start, end) > timeout + SLACK:
                    yield Violation("lock-timeout", "it went on waiting for a mutex that was kept", (section, lock))


def _explains_timeout(history, call) -> bool:
    """A reset or a short pause is a delay, which can outlast only a timeout that is itself short."""
    settings = history.settings
    patient = settings.timeout >= settings.lease + SLACK
    since = call.start - settings.timeout - SLACK
    if any(since < stall["t"] and stall["from"] < call.end for stall in history.notes["stall"]) and not patient:
        return True
    felt = [fault for fault in history.faults if fault.start < call.end and since < _felt_until(history, fault)]
    grave = [fault for fault in felt if not (patient and _is_mild(history, fault))]
    if patient and len(felt) == 1 and grave and _mirror_takes_over(history, felt[0], call):
        return False
    return bool(grave)


def _felt_until(history, fault) -> float:
    """What a node that is gone has left is released when it is expelled."""
    if fault.effect in HARMLESS:
        return -NEVER
    if not history.destroys(fault):
        return fault.noticed_over
    return max([history.expelled_by(fault), *_given_up_at(history, fault)])


def _given_up_at(history, fault):
    """The last holders of some memory are expelled by no time limit, but by `ferry drain --gone`."""
    for order in history.notes["said_gone"]:
        earlier = [f for f in history.faults if order["node"] in f.nodes and f.start < order["t"]]
        if order["code"] == 0 and earlier and earlier[-1] is fault:
            yield order["t"]


def _is_mild(history, fault) -> bool:
    brief = fault.healed - fault.start < history.settings.lease and not history.destroys(fault)
    return brief or fault.effect in ("reset", "store", "damage", "restart")


def _mirror_takes_over(history, fault, call) -> bool:
    """What befalls one node holds up another's get of mirrored memory for a lease at most, not for a long timeout."""
    is_mirrored_get = call.op == "read" and call.segment in ("mirrored", "exact")
    if fault.effect not in ("silence", "destroy", "stop_ranks") or not is_mirrored_get:
        return False
    behind_unmirrored = history.uses_unmirrored and history.node_of[call.target] in history.nodes_of(fault)
    spared = history.node_of[call.rank] not in history.nodes_of(fault) and not history.doomed(call.rank, call.end)
    return spared and not behind_unmirrored and has_room(history, maybe_gone(history, call))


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
    unheard = {note["rank"] for note in history.notes["unheard"] if history.doomed(note["rank"], NEVER)}
    for note in history.notes["exit"]:
        if note["code"] == 1 and unheard & set(note["ranks"]):
            continue  # A rank that exits gives the job its own status.
        if note["code"] != 0 and any(history.ends.get(rank) == "finished" for rank in note["ranks"]):
            yield Violation(
                "exit-code", f"a launcher exited with {note['code']}, though its survivors finished", (note,)
            )
