"""While one node is silent or half-failed, a rank is stopped, or the view store is down, the others carry on."""

from .cells import flushes
from .collectives import first_reports
from .history import DONE, HARMLESS, NEVER, SLACK, UNHEARD, Fault, History, Violation, group
from .repairs import has_room, maybe_unrepaired, mirrored_writes, repair_due

HELD_BLOCKS = ("held", "held-int64")  # A rank that stops inside a write does so in one of these, on itself.


def _delay(history: History, fault: Fault) -> float:
    """For how long the fault may hold up mirrored memory."""
    times = history.settings
    delays = {"silence": times.lease, "half": times.half_failure, "stop_ranks": times.stopped_holder}
    return (delays | {"store": 0} | dict.fromkeys(HARMLESS, 0)).get(fault.effect, NEVER)


def check(history: History):
    lone = filter(history.alone, history.faults)
    faults = [fault for fault in lone if fault.struck + _delay(history, fault) + SLACK < fault.healed < NEVER]
    # While the load rests for a watched pool, nobody asks.
    faults = [f for f in faults if not any(r["from"] < f.healed and f.struck < r["t"] for r in history.notes["rest"])]
    gets = [get for get in history.of("read") if get.segment in ("mirrored", "exact")]
    gets = group((get for get in gets if get.status in DONE or get.status == "LOST"), lambda get: get.target)
    # A write may have to wait for an earlier one to unmirrored memory.
    proofs = flushes(history) if faults and not history.uses_unmirrored else None
    for fault in faults:
        struck = set() if fault.effect == "drain" else history.nodes_of(fault)
        spared = (rank for rank in history.ranks if history.node_of[rank] not in struck)
        others = {rank for rank in spared if not history.doomed(rank, fault.healed)}
        held = _held_writes(history, fault)
        rule = "held-gets" if _may_hold_up_gets(history, fault, held, others) else "carry-on"
        for target in history.ranks if others else ():
            served = [get for get in gets[target] if get.rank in others and fault.struck < get.end < fault.healed]
            what = _unread(history, fault, target, served)
            if not what and not held and proofs is not None and not any(get.status == "LOST" for get in served):
                what = _unwritten(history, fault, target, others, proofs)
            if what and not _may_silence_only_copy(history, fault, target, gets[target]):
                yield Violation(rule, f"nobody else could {what} rank {target}'s mirrored memory", (fault,))


def check_expulsions(history: History):
    """A node that stays silent or half-failed is expelled on time, and a collective says so soon after."""
    reports = first_reports(history)
    for fault in history.faults:
        due = fault.struck + _delay(history, fault) + history.settings.expel + 2 * SLACK
        if fault.effect in ("silence", "half") and due < fault.healed and history.alone(fault):
            ranks = [rank for rank in history.ranks if history.node_of[rank] in fault.nodes]
            if any(rank not in reports or reports[rank].end > due for rank in ranks):
                yield Violation("carry-on", "its ranks were not reported in time", (fault,))


def _held_writes(history, fault) -> list:
    """Where no other machine has room for a mirror, writes wait for the silent one."""
    room = has_room(history, history.down_at(fault.start) | set(fault.nodes))
    if fault.effect not in UNHEARD or (room and not history.leaves_one_machine(fault)):
        return []
    writes = (w for target in history.ranks for w in mirrored_writes(history, target, fault.start - SLACK))
    return [write for write in writes if write.start < fault.healed]


def _may_hold_up_gets(history, fault, held, readers) -> bool:
    """A known issue: a get waits for its own rank's held write, and for those to its bytes. Any bytes will do here."""
    noticed = fault.struck + _delay(history, fault) + history.settings.lease
    return any(write.start < noticed for write in held) or readers <= {write.rank for write in held}


def _unread(history, fault, target, gets) -> str | None:
    """It must be read as soon as the delay is over, and still be at the end."""
    for start in (fault.struck + _delay(history, fault), fault.healed - SLACK):
        blocks = {get.block for get in gets if start < get.end < start + SLACK}
        if not blocks:
            return "read"
        if fault.in_write and target in fault.ranks and not blocks >= set(HELD_BLOCKS):
            return "read the held bytes of"
    return None


def _unwritten(history, fault, target, others, proofs) -> str | None:
    writes = [w for w in mirrored_writes(history, target, fault.struck) if w.rank in others and w.start < fault.healed]
    confirmed = (proofs[write.rank, target].first_for(write) for write in writes)
    return "write" if writes and not any(flush and flush.end < fault.healed for flush in confirmed) else None


def _may_silence_only_copy(history, fault, target, gets) -> bool:
    """A crash that has not been repaired yet is a second fault, though it is over in an instant."""
    lease = history.settings.lease
    crashes = [f for f in history.faults if f.effect == "destroy" and f.start < fault.start]
    if fault.effect != "silence" or not crashes:
        return False
    crash, home = crashes[-1], history.node_of[target]
    if fault.start > repair_due(history, crash, lease + SLACK, before=fault.start):  # As long as a takeover gets.
        return False

    recent = [f for f in history.faults if f.start <= fault.start < f.healed + lease + SLACK]
    recent = [f for f in recent if f.effect not in ("reset", "no_datagrams")]
    if home not in history.down_at(fault.start) and not any(home in f.nodes for f in recent):
        return False  # Its home has a copy.
    if not _holds_it(history, fault, target):
        return False
    # A get shows that there is another whole copy if it came after the crashed node's leases.
    since = crash.struck + lease
    if any(history.before(since, get) and get.end < fault.healed - SLACK for get in gets):
        return False
    return target in maybe_unrepaired(history, crash, fault.start)


def _holds_it(history, fault, target) -> bool:
    """Whether `ferry status`, if it was asked during the silence, leaves it possible that the only copy is there."""
    asked = [note for note in history.notes["shards"] if fault.struck < note["from"] and note["t"] < fault.healed]
    if not asked:
        return True
    shard = next((shard for shard in asked[-1]["listed"] if shard["rank"] == target), None)
    if shard is None:
        return history.node_of[target] in fault.nodes
    if shard["state"] == "orphaned":  # Its heir has not taken over, and may not be named.
        return shard["mirror"] in (None, *fault.nodes)
    return shard["primary"] in fault.nodes
