"""For how long memory may be without a mirror, and that the program is warned when it goes on without one."""

from .cells import accepted, flushes
from .history import HARMLESS, NEVER, Fault, History, Violation, group


def hinders_until(history: History, fault: Fault) -> float:
    """When the fault can no longer hold up a repair."""
    if fault.effect in HARMLESS | {"kill_ranks"}:
        return -NEVER
    if fault.effect == "stop_ranks":
        return min(fault.healed, fault.struck + history.settings.stopped_holder)
    if fault.effect == "destroy" and history.leaves_one_machine(fault):
        return history.expelled_by(fault)
    return fault.noticed_over


def repair_due(history: History, crash: Fault, allowed: float, before: float = NEVER) -> float:
    """A later fault gives the repair more time only if it strikes before the repair is due."""
    due = crash.healed + allowed
    for fault in history.faults:
        if fault.start < min(due, before):
            due = max(due, hinders_until(history, fault) + allowed)
    return due


def maybe_unrepaired(history: History, crash: Fault, until: float) -> list[int]:
    """The targets whose repair is not known to have ended. A confirmed write proves that it has."""
    if any(crash.struck < note["t"] < until for note in history.notes["repaired"]) or _seen_safe(history, crash, until):
        return []
    proofs = flushes(history)

    def mirrored(target):
        flushed = (proofs[w.rank, target].first_for(w) for w in mirrored_writes(history, target, crash.struck))
        return any(flush and flush.status == "OK" and flush.end + history.settings.skew < until for flush in flushed)

    return [target for target in history.ranks if not mirrored(target)]


def _seen_safe(history: History, crash: Fault, until: float) -> bool:
    """Whether some rank found no shard at risk, after it was told of ranks that only this crash can have failed."""
    skew = history.settings.skew
    killed = {rank for f in history.faults if f.effect == "kill_ranks" and f.start < until for rank in f.ranks}
    alive = {rank for rank in history.ranks if not history.doomed(rank, crash.start - skew - 1)} - killed
    victims = [{rank for rank in alive if history.node_of[rank] == node} for node in crash.nodes]
    notes = (note for note in history.notes["safe"] if crash.start < note["t"] and note["t"] + skew < until)
    return any(all(ranks & set(note["failed"]) for ranks in victims) for note in notes)


def mirrored_writes(history: History, target: int, since: float):
    writes = (w for w in history.at(target, "write") if accepted(w) and w.segment != "unmirrored")
    return (write for write in writes if history.before(since, write))


def has_room(history: History, gone: set[int]) -> bool:
    """Whether the other nodes can surely hold two copies of everything."""
    return len(set(history.node_of) - gone) > 1 and not (history.tight and gone)


def check_repairs_end(history: History):
    """Wherever there is room, every shard has a mirror again soon after the last fault."""
    for rank, notes in group(history.notes["at_risk"], lambda note: note["rank"]).items():
        for note in notes if history.knows_faults else ():
            faults = [fault for fault in history.faults if fault.start < note["t"]]
            calm = max([note["from"], *(hinders_until(history, fault) for fault in faults)])
            if calm < note["t"] and history.time_awake(rank, calm, note["t"]) > history.settings.repair:
                if has_room(history, history.down_at(note["t"])) and not history.doomed(rank, note["t"]):
                    yield Violation("repair", "shards were still waiting for a mirror", (*faults[-2:], note))
                    break


def check_warned(history: History):
    """While `ferry status` calls a shard unprotected, no write to it is confirmed without a warning."""
    notes, proofs = history.notes["shards"], None
    for first, second in zip(notes, notes[1:]):
        if any(first["t"] < time < second["from"] for f in history.faults for time in (f.start, f.healed)):
            continue
        for target in _unprotected(first) & _unprotected(second):
            proofs = proofs or flushes(history)
            for write in mirrored_writes(history, target, first["t"]):
                flush = proofs[write.rank, target].first_for(write)
                if flush and flush.status == "OK" and flush.end + history.settings.skew < second["from"]:
                    yield Violation("unprotected", "the write had no mirror, and it did not warn", (write, flush))


def _unprotected(note: dict) -> set[int]:
    return {shard["rank"] for shard in note["listed"] if shard["state"] == "unprotected"}
