"""The fourth promise, to the letter: what was confirmed with FERRY_OK is lost only by two crashes after that.

`needless-loss` asks whether two crashes can explain a loss at all. This asks which crashes came late enough.
"""

from .cells import COLLECTIVES, FLUSHES, flushes
from .history import NEVER, SLACK, Call, Fault, History, Violation, group
from .losses import takes_copies
from .repairs import mirrored_writes


def check(history: History):
    lost = (get for get in history.of("read") if get.status == "LOST" and get.segment in ("mirrored", "exact"))
    for target, gets in group(lost if history.knows_faults else (), lambda get: get.target).items():
        loss = min(gets, key=lambda get: get.end)
        crashes = [f for f in history.faults if takes_copies(history, f) and f.start < loss.end + history.settings.skew]
        for ops in FLUSHES, COLLECTIVES:  # Apart, or a collective would hide a later flush, which vouches for more.
            write, flush = _last_confirmed(history, target, ops)
            if write and len([crash for crash in crashes if _came_after(history, crash, write, flush)]) < 2:
                message = "a confirmed write was lost, and fewer than two crashes came after it"
                yield Violation("confirmed", message, (write, flush, *crashes, loss))


def _last_confirmed(history: History, target: int, ops: tuple[str, ...]) -> tuple[Call | None, Call | None]:
    proofs = flushes(history, [target], ops)
    for write in reversed([*mirrored_writes(history, target, -NEVER)]):
        flush = proofs[write.rank, target].first_for(write)
        if write.status == "OK" and flush and flush.status == "OK" and not _was_told(history, write, flush):
            return write, flush
    return None, None


def _came_after(history: History, crash: Fault, write: Call, flush: Call) -> bool:
    """A flush vouches for two copies when it returns. It can overlook only a crash that its node has not heard of."""
    over, settings = _over(crash), history.settings
    if history.before(over, write):
        return False
    hindered = any(f.start < flush.end and over < f.noticed_over and f.effect != "destroy" for f in history.faults)
    unheard = history.time_awake(flush.rank, over, flush.end) < settings.lease + SLACK + settings.skew
    return unheard or hindered or flush.op in COLLECTIVES


def _was_told(history: History, write: Call, flush: Call) -> bool:
    """A loss is reported once, and another of the rank's threads may have been the one to hear of it."""
    calls = (call for call in history.calls if call.rank == write.rank and call.status == "LOST")
    return any(write.start < call.end and call.start < flush.end and call.segment != "unmirrored" for call in calls)


def _over(crash: Fault) -> float:
    """From then on no write can have reached its nodes."""
    return crash.struck if crash.effect in ("destroy", "silence") else crash.healed
