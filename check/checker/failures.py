"""Errors need a reason: ranks fail, and memory and mirrors run out, only where the faults explain it."""

from .collectives import first_reports
from .history import DONE, NEVER, UNHEARD, History, Violation
from .repairs import has_room

ALWAYS_POSSIBLE = {None, "OK", "UNREACHABLE", "TIMEOUT", "UNPROTECTED", "LOST", "EXPELLED"}


def check_statuses(history: History):
    for note in history.notes["alone"]:
        lost = {call.target for call in history.of("read") if call.status == "LOST" and call.segment == "mirrored"}
        for call in history.of("flush", "fence", "unlock", "collective"):
            if call.status == "OK" and call.start > note["t"] and call.target not in lost:
                yield Violation("unprotected", "no second node was left, and it did not warn", (call,))
    for note in history.notes["no_room"]:
        for call in history.of("fence", "unlock", "collective"):
            if call.status == "OK" and call.start > note["t"]:
                yield Violation("unprotected", "there was no room for mirrors, and it did not warn", (call,))
    for call in history.calls:
        if call.expect:
            if call.status not in (call.expect, None, "EXPELLED"):
                yield Violation("status", f"the call should have been refused with {call.expect}", (call,))
        elif call.name == "mismatch" and call.status in DONE | {"ARGUMENT"}:
            if call.status != "ARGUMENT" and len(history.ranks) - len(call.failed) > 1:
                yield Violation("status", "the ranks' calls differed, and were not refused", (call,))
        elif call.op in ("lock", "try_lock") and call.status == "TIMEOUT":
            yield Violation("status", "a lock must leave no attempt under way", (call,))
        elif call.status == "UNPROTECTED":
            # A node that is only silent is waited for.
            if history.knows_faults and has_room(history, maybe_gone(history, call, or_silent=False)):
                yield Violation("unprotected", "there were nodes left to mirror on", (call,))
        elif call.status == "NO_MEMORY" and call.name in ("alloc", "accumulate_begin", "tasks_begin") and history.tight:
            # The job fits as long as every node holds its own share.
            if not any(f.start < call.end and (f.effect in UNHEARD or history.destroys(f)) for f in history.faults):
                yield Violation("status", "there was room for it", (call,))
        elif call.status == "TASK" and (call.op == "tasks_next" or call.name == "tasks_end"):
            pass  # The rule `task-error` asks for its reason.
        elif call.status == "TASK" and call.op == "task_add" and call.watched:
            pass  # Likewise.
        elif call.status == "DEAD_RANK" and call.op == "wait_until":
            pass  # The rule `signal-wait` asks for its reason.
        elif call.status == "CONFLICT" and call.segment == "owned":
            pass  # The rule `conflict` asks for its reason.
        elif call.status == "STATE" and call.name == "firm_unseal":
            pass  # firm.py asks for its reason.
        elif call.status == "NOT_SAVED" and call.name == "save":
            pass  # The rule `failed-set` asks for its reason.
        elif call.status == "DISK" and call.op == "read_part" and saved_without(history, call):
            pass
        elif call.status not in ALWAYS_POSSIBLE:
            if not (call.status == "RANKS_FAILED" and call.op in ("collective", "group", "lock")):
                yield Violation("status", "nothing that the client did can explain this status", (call,))


def saved_without(history, read) -> bool:
    """Whether the others may have gone on without the reader, and replaced the save."""
    collectives = history.of("collective")
    entered = max((c.index for c in collectives if c.rank == read.rank and c.start < read.start), default=-1)
    saves = (c for c in collectives if c.name == "save" and c.status != "NOT_SAVED")
    later = (c for c in saves if c.index > entered and not history.before(read.end, c))
    return history.doomed(read.rank, read.end) and any(c.end == NEVER or read.rank in (c.failed or ()) for c in later)


def maybe_gone(history, call, or_silent: bool = True) -> set[int]:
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
        elif history.destroys(fault) or (or_silent and fault.effect in UNHEARD and fault.healed > since):
            gone |= set(fault.nodes)
    return gone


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
        if history.stalled(fault.start, end):
            continue
        before = max((count for count, note in first_heard.items() if note["t"] < fault.struck + lease / 2), default=0)
        if moved := [note for count, note in first_heard.items() if count > before and note["t"] < end]:
            yield Violation("needless-failover", "the node could still be heard", (fault, moved[0]))


def check_damage_shows(history: History):
    """A few damaged packets may all have been on connections that were closing anyway."""
    for note in history.notes["damaged"]:
        if note["packets"] >= 10 and note["counted"] == 0:
            yield Violation("damage-shown", "`ferry status` counted no damaged message", (note,))


def check_early_expulsions(history: History):
    """A silent node gets all its time. One that has lost only the view store first gets 7 leases and twice as long."""
    settings, reports = history.settings, first_reports(history)
    killed = {rank for fault in history.faults if fault.effect == "kill_ranks" for rank in fault.ranks}
    for fault in history.faults:
        only_store = fault.links and all("store" in link for link in fault.links)
        if fault.effect not in UNHEARD or not history.alone(fault):
            continue
        earliest = fault.start + history.grace(fault) - settings.skew
        if fault.effect == "hamper" and only_store:
            earliest += 7 * settings.lease + 2 * settings.expel
        for rank, report in reports.items():
            if history.node_of[rank] in fault.nodes and report.end < min(earliest, fault.healed):
                if rank not in killed and not history.doomed(rank, fault.start - settings.skew - 1):
                    yield Violation("needless-failure", f"rank {rank} was expelled too soon", (fault, report))


def check_cuts(history: History):
    """A lasting cut may cost the ranks at one of its ends, but not at both."""
    reports = first_reports(history)
    for fault in history.faults:
        later = min((f.start for f in history.faults if f.start > fault.start), default=NEVER)
        failed = [rank for rank, report in reports.items() if fault.start < report.end < later]
        if fault.sides and all(any(history.node_of[rank] in side for rank in failed) for side in fault.sides):
            yield Violation("both-sides", f"ranks {failed} failed, at both ends of one cut", (fault,))


def check_failed_ranks(history: History):
    for rank, report in first_reports(history).items():
        if not history.doomed(rank, report.end):
            yield Violation("needless-failure", f"rank {rank} was reported, but no fault was that bad", (report,))
        if history.ends.get(rank) == "finished":
            yield Violation("expelled", f"rank {rank} was reported as failed, and finished all the same", (report,))
    for call in history.calls:
        if call.status == "EXPELLED" and not history.doomed(call.rank, call.end):
            yield Violation("needless-failure", "a rank was expelled, but no fault was that bad", (call,))
