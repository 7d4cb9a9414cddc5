"""Errors need a reason: ranks fail, memory is lost and mirrors run out only where the faults explain it."""

from .cells import accepted, flushes
from .collectives import first_reports
from .history import DONE, NEVER, Call, Fault, History, Violation

ALWAYS_POSSIBLE = {None, "OK", "UNREACHABLE", "TIMEOUT", "UNPROTECTED", "LOST", "EXPELLED"}
COVER_EVERY_TARGET = {"fence", "unlock", "collective", "section", "phase_add", "phase_read"}


def check_statuses(history: History):
    for note in history.notes["alone"]:
        lost = {call.target for call in history.of("read") if call.status == "LOST" and call.segment == "mirrored"}
        for call in history.of("flush", "fence"):
            if call.status == "OK" and call.start > note["t"] and call.target not in lost:
                yield Violation("unprotected", "no second node was left, and it did not warn", (call,))
    for call in history.calls:
        if call.expect:
            if call.status not in (call.expect, None, "EXPELLED"):
                yield Violation("status", f"the call should have been refused with {call.expect}", (call,))
        elif call.name == "mismatch" and call.status in DONE | {"ARGUMENT"}:
            if call.status != "ARGUMENT" and len(history.ranks) - len(call.failed) > 1:
                yield Violation("status", "the ranks' calls differed, and were not refused", (call,))
        elif call.status == "UNPROTECTED":
            if history.knows_faults and _nodes_surely_there(history, call) > 1:
                yield Violation("unprotected", "there were nodes left to mirror on", (call,))
        elif call.status not in ALWAYS_POSSIBLE:
            if not (call.status == "RANKS_FAILED" and call.op in ("collective", "group", "lock")):
                yield Violation("status", "nothing that the client did can explain this status", (call,))


def _nodes_surely_there(history, call) -> int:
    """A warning may be about any write since the faults last ended in a repair, so it looks back that far."""
    since = max(
        (note["t"] for note in history.notes["repaired"] if note["t"] < call.start - history.settings.timeout),
        default=0,
    )
    gone = set()
    for fault in history.faults:
        if fault.start > call.end:
            break
        if fault.effect == "restart" and fault.healed < since:
            gone -= set(fault.nodes)
        elif history.destroys(fault) or (fault.effect in ("silence", "hamper") and fault.healed > since):
            gone |= set(fault.nodes)
    return len(set(history.node_of) - gone)


def check_warnings_last(history: History):
    """With one of the last two nodes silent there is no mirror, so a flush that has warned must go on warning."""
    lost = {call.target for call in history.of("read") if call.status == "LOST" and call.segment == "mirrored"}
    for note in history.notes["last_two"]:
        for fault in history.faults:
            if fault.effect != "silence" or fault.start < note["t"] or not history.alone(fault):
                continue
            meanwhile = [c for c in history.of("flush", "fence") if fault.struck < c.start and c.end < fault.healed]
            warnings = {}  # By rank and target, which is None for a fence.
            for call in sorted(meanwhile, key=lambda call: call.end):
                if call.status == "UNPROTECTED":
                    warnings.setdefault((call.rank, call.target), call)
                    warnings.setdefault((call.rank, None), call)
                elif call.status == "OK" and call.target not in lost:
                    if (warning := warnings.get((call.rank, call.target))) and warning.end < call.start:
                        yield Violation("unprotected", "it stopped warning with no mirror", (fault, warning, call))


def check_failovers(history: History):
    """Nothing is taken over while only a node's connections, or only its datagrams, are blocked for less than expel."""
    lease = history.settings.lease
    first_heard = {}
    for note in sorted(history.notes["failovers"], key=lambda note: note["t"]):
        first_heard.setdefault(note["count"], note)
    for fault in history.faults:
        if not (fault.datagrams_pass or fault.effect == "no_datagrams") or not history.alone(fault):
            continue
        end = min(fault.healed, fault.start + 0.8 * history.settings.expel)
        if any(fault.start - lease < stall["t"] and stall["from"] < end for stall in history.notes["stall"]):
            continue  # The machine was so busy that an agent may really have been silent.
        before = max((count for count, note in first_heard.items() if note["t"] < fault.struck + lease / 2), default=0)
        if moved := [note for count, note in first_heard.items() if count > before and note["t"] < end]:
            yield Violation("needless-failover", "the node could still be heard", (fault, moved[0]))


def check_failed_ranks(history: History):
    for rank, report in first_reports(history).items():
        if not history.doomed(rank, report.end):
            yield Violation("needless-failure", f"rank {rank} was reported, but no fault was that bad", (report,))
        if history.ends.get(rank) == "finished":
            yield Violation("expelled", f"rank {rank} was reported as failed, and finished all the same", (report,))
    for call in history.calls:
        if call.status == "EXPELLED" and not history.doomed(call.rank, call.end):
            yield Violation("needless-failure", "a rank was expelled, but no fault was that bad", (call,))


def check_lost(history: History):
    lost = [call for call in history.calls if call.status == "LOST"]
    yield from _check_lost_is_final(history, lost)
    if not lost or not history.knows_faults:
        return
    crashes = [fault for fault in history.faults if history.destroys(fault)]
    unmirrored = {rank: _first_crash(history, crashes, rank) for rank in history.ranks}
    if not any(call.segment == "unmirrored" for call in history.calls):
        unmirrored = dict.fromkeys(history.ranks, NEVER)
    mirrored = _when_both_copies_may_be_gone(history, crashes)

    for call in lost:
        targets = history.ranks if call.target is None or call.op in COVER_EVERY_TARGET else [call.target]
        kinds = [unmirrored] if call.segment == "unmirrored" else [mirrored] if call.segment else [unmirrored, mirrored]
        if min(kind[target] for kind in kinds for target in targets) > call.end + history.settings.skew:
            yield Violation("needless-loss", "the faults had left a copy of this memory", (call, *crashes))


def _first_crash(history, crashes, rank) -> float:
    return min((fault.start for fault in crashes if history.node_of[rank] in fault.nodes), default=NEVER)


def _when_both_copies_may_be_gone(history, crashes) -> dict[int, float]:
    """It takes two crashes, with no new mirror between them."""
    gone = dict.fromkeys(history.ranks, NEVER)
    for first, second in zip(crashes, crashes[1:]):
        for target in maybe_unrepaired(history, first, second.start):
            gone[target] = min(gone[target], second.start)
    return gone


def maybe_unrepaired(history: History, crash: Fault, until: float) -> list[int]:
    """The targets with no write since the crash that was confirmed as mirrored, unless the repairs had ended."""
    if any(crash.struck < note["t"] < until for note in history.notes["repaired"]):
        return []
    proofs = flushes(history)

    def mirrored(target):
        writes = (w for w in history.at(target, "write") if accepted(w) and w.segment != "unmirrored")
        flushed = (proofs[w.rank, target].first_for(w) for w in writes if history.before(crash.struck, w))
        return any(flush and flush.status == "OK" and flush.end + history.settings.skew < until for flush in flushed)

    return [target for target in history.ranks if not mirrored(target)]


def _memory_of(call: Call):
    return call.rank, call.target, call.segment == "unmirrored"


def _check_lost_is_final(history, lost):
    first = {}
    for call in sorted(lost, key=lambda call: call.end):
        if call.segment and call.op in ("read", "count"):
            first.setdefault(_memory_of(call), call)
    for call in history.of("read", "count") if first else ():
        loss = first.get(_memory_of(call))
        # A sealed segment may still be in the node's cache, and is right there.
        if loss and loss.end < call.start and call.status in DONE and call.segment != "sealed":
            yield Violation("lost-is-final", "memory that was reported as lost was read again", (loss, call))
