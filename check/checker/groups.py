"""The collectives of a group of ranks: the same outcome on its survivors, and a segment that is theirs alone."""

from .collectives import carried_out
from .history import History, Violation, group


def check(history: History):
    last = {call.rank: call.index for call in history.of("collective") if carried_out(call)}
    for (index, name, members), attempts in group(history.of("group"), _meeting).items():
        entered = {call.rank: call for call in attempts}
        survivors = [call for call in entered.values() if carried_out(call) and last.get(call.rank, -1) >= index]
        for call in survivors:
            if _outcome(call) != _outcome(survivors[0]):
                yield Violation("group", "a group's survivors got different outcomes", (survivors[0], call))
            for rank in history.whole & set(members):
                late = rank not in entered or history.before(call.end, entered[rank])
                if late and not history.doomed(rank, call.end):
                    yield Violation("group", f"it returned before rank {rank} had entered", (call, entered.get(rank)))
            for rank, size in enumerate(call.sizes or ()):
                wanted = call.asked if rank in members else 0
                if size != wanted and not (size == 0 and history.doomed(rank, call.end)):
                    yield Violation("group", f"rank {rank}'s part has the wrong size", (call,))

    for first, *others in group((c for c in history.of("group", "collective") if c.id), lambda c: c.id).values():
        for call in others:
            if "group" in (first.op, call.op) and _meeting(call) != _meeting(first):
                yield Violation("group", "a segment's id was used again", (first, call))


def check_reports(history: History):
    """A group reports the failure of a member that did not enter, unless it has reported one before, and no other."""
    entered = {(call.rank, _meeting(call)) for call in history.of("group")}
    warned = set()
    for call in history.of("group"):
        team = call.rank, tuple(call.members)
        if call.status == "RANKS_FAILED" and not any(history.doomed(rank, call.end) for rank in call.members):
            yield Violation("group", "it reported a failure, but no member had a reason to fail", (call,))
        elif call.status in ("OK", "UNPROTECTED") and team not in warned and len(call.members) < len(history.ranks):
            if absent := [rank for rank in history.whole & set(call.members) if (rank, _meeting(call)) not in entered]:
                yield Violation("group", f"it went on without ranks {absent}, and did not say so", (call,))
        if call.status in ("RANKS_FAILED", "LOST", "NO_MEMORY"):  # The last two outrank the warning.
            warned.add(team)


def _outcome(call):
    return call.status, call.id, call.sizes, sorted(call.absent or ())


def _meeting(call):
    return call.index, call.name, tuple(call.members or ())
