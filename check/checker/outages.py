"""An outage of the view store holds up no healthy memory for any rank, not even memory that is being moved."""

from .history import DONE, NEVER, SLACK, TIMED_OUT, History, Violation, group


def check(history: History):
    """Where `carry-on` asks that somebody is served, this asks it of everybody, and of gets and flushes alike."""
    for fault in history.faults:
        if fault.effect != "store" or fault.nodes or not history.alone(fault):
            continue
        if any(fault.start < f.healed and f.start < fault.healed for f in history.faults if f.effect == "kill_ranks"):
            continue  # Reports of failed ranks wait for the store.
        if history.stalled(fault.start, fault.healed):
            continue  # So does a failover from an agent that the machine's load has silenced.
        calls = (c for c in history.of("read", "flush") if fault.struck < c.start < fault.healed and c.end < NEVER)
        calls = (call for call in calls if call.segment != "sealed")  # Those may be collected a round later.
        for attempts in group(calls, lambda call: (call.rank, call.op, call.target)).values():
            if held_up := _held_up(attempts, fault.healed):
                yield Violation("outage", "healthy memory waited for the view store", (fault, *held_up))


def _held_up(attempts, until: float) -> tuple | None:
    """One attempt that lasted, or the first and the last of several in a row that timed out."""
    first = None
    for call in sorted(attempts, key=lambda call: call.end):
        first = first if first and call.status in TIMED_OUT else call
        if min(call.end, until) - min(first.start, call.start) > SLACK:
            return first, call
        if call.status in DONE:
            first = None
    return None
