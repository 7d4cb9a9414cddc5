"""A rank ends if a call fails in its watched pool while its node reaches neither the pool nor the event log."""

from collections.abc import Iterator

from .history import DONE, NEVER, SECOND, SLACK, Fault, History
from .pools import NEVER_MARK

LEAST_TRY = 2 * SECOND  # For so long it tries to tell one of the two.


def allowed_ends(history: History) -> Iterator[Fault]:
    """The ends that a fault explains. The job hears of each once that fault is over, as of a rank that was killed."""
    for rank in {note["rank"] for note in history.notes["unheard"]}:
        last = history.last_heard[rank]
        if history.doomed(rank, last) or not _is_watched(history, rank):
            continue
        pending = (c.start for c in history.calls if c.rank == rank and c.end == NEVER and c.op not in NEVER_MARK)
        since = min(pending, default=NEVER)
        for fault in (fault for fault in history.faults if fault.start < last + history.settings.timeout + SLACK):
            over = fault.noticed_over
            tried = history.time_awake(rank, min(over, max(since, fault.start)), over)
            if _cuts_off(history, fault, rank) and tried > LEAST_TRY and last < over:
                yield Fault("unheard", "kill_ranks", max(last, fault.start), ranks=[rank], struck=over, healed=over)
                break


def _is_watched(history: History, rank: int) -> bool:
    """Whether its record ends in the loop of a watched pool, or before it can have unwatched one."""
    own = [call for call in history.of("collective") if call.rank == rank and call.end < NEVER]
    settled = [call for call in own if call.status != "TIMEOUT"]
    if not settled or settled[-1].name != "tasks_begin" or settled[-1].status not in DONE:
        return False
    begin = settled[-1]
    nexts = [call for call in history.of("tasks_next") if call.rank == rank and call.pool == begin.pool]
    is_over = any(call.status == "TASK" or (call.status == "OK" and call.task < 0) for call in nexts)
    return not nexts or (bool(begin.watched) and not is_over)


def _cuts_off(history: History, fault: Fault, rank: int) -> bool:
    """A job that keeps its own log loses it with its peers."""
    keeps_log = any(note.get("shape", {}).get("own_log") for note in history.notes["settings"])
    loses_log = not fault.links or keeps_log or any("store" in link for link in fault.links)
    return fault.effect in ("silence", "hamper") and history.node_of[rank] in fault.nodes and loses_log
