"""A get that is issued while its segment is sealed gives the sealed bytes, however late it is collected.

It may be answered by either copy, and so waits for no lease.
"""

from bisect import bisect_left

from .cells import by_version
from .history import NEVER, SECOND, TIMED_OUT, History, Violation, group

SCHEDULING = 0.5 * SECOND
PROMPT = 0.15 * SECOND + SCHEDULING


def check(history: History):
    """Each rank's calls are placed among its own collectives, so clocks do not matter."""
    changes = [c for c in history.of("collective") if c.name in ("seal", "unseal") and c.status not in TIMED_OUT]
    changes = group((change for change in changes if change.end < NEVER), lambda change: change.rank)

    def latest_change(call):
        i = bisect_left(changes[call.rank], call.start, key=lambda change: change.end)
        return changes[call.rank][i - 1] if i else None

    writes = (write for write in history.of("write") if write.segment == "sealed")
    issued = {cell: by_version(ws) for cell, ws in group(writes, lambda w: (w.block, w.target, w.rank)).items()}
    for get in history.of("read"):
        if get.segment != "sealed" or not (seal := latest_change(get)) or seal.name != "seal":
            continue
        if get.outlived_unseal:
            yield Violation("sealed", "unsealing did not wait for this get", (get,))
        for writer, _, newest, *_ in get.seen or ():
            write = issued.get((get.block, get.target, writer), {}).get(newest)
            if write and (unseal := latest_change(write)) and unseal.index > seal.index:
                yield Violation("sealed", "a get shows what was written after its sealing had ended", (get, write))


def check_prompt(history: History):
    """Judged in the first lease of one node's silence, in a job that was at rest, while no other rank stalls."""
    seals = [c for c in history.of("collective") if c.name == "seal" and c.status not in TIMED_OUT]
    first_sealed = {seal.rank: seal.end for seal in reversed(seals)}
    gets = [get for get in history.of("read") if get.segment == "sealed" and get.block.startswith("tile-")]
    slow = [g for g in gets if not g.steps and PROMPT < g.end - g.start and first_sealed.get(g.rank, NEVER) < g.start]
    for fault in history.faults if slow else ():
        if fault.effect != "silence" or len(fault.nodes) > 1 or not _was_at_rest(history, fault):
            continue
        stalls = [stall for stall in history.notes["stall"] if history.node_of[stall["rank"]] not in fault.nodes]
        until = min(fault.struck + history.settings.lease, fault.healed) - PROMPT / 2
        allowed = _allowed(gets, fault)
        for get in (get for get in slow if allowed < get.end - get.start):
            if fault.struck < get.start < until and history.node_of[get.rank] not in fault.nodes:
                if not any(get.start - SECOND < stall["t"] and stall["from"] < get.start + allowed for stall in stalls):
                    yield Violation("sealed-prompt", "the other holder should have answered", (fault, get))


def _allowed(gets, fault) -> float:
    """The model allows three times what a holder usually takes."""
    latest = (get for get in gets if not get.steps and fault.start - SECOND < get.end < fault.start)
    usual = max((get.end - get.start for get in latest), default=0)
    return PROMPT if 3 * usual < PROMPT else 3 * usual + SCHEDULING


def _was_at_rest(history: History, fault) -> bool:
    rested = max((note["t"] for note in history.notes["repaired"] if note["t"] < fault.start), default=NEVER)
    others = (f for f in history.faults if f is not fault and f.start < fault.healed)
    return rested < NEVER and all(other.healed < rested for other in others)
