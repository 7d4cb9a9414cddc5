"""FERRY_ERR_LOST needs a reason, is reported, and is final."""

from itertools import combinations

from .cells import accepted, flushes
from .collectives import carried_out
from .history import DONE, NEVER, UNHEARD, Call, Fault, History, Violation, group
from .vectors import lacks_root
from .repairs import maybe_unrepaired, repair_due

COVER_EVERY_TARGET = {"fence", "unlock", "collective", "section", "phase_add", "phase_read", "phase_probe"}
COVER_EVERY_TARGET |= {"task_add", "pool_read"}


def check_reasons(history: History):
    lost = [call for call in history.calls if call.status == "LOST" and not lacks_root(call)]
    if not lost or not history.knows_faults:
        return
    crashes = [fault for fault in history.faults if _crashed(history, fault)]
    unmirrored = {rank: _first_crash(history, crashes, rank) for rank in history.ranks}
    if not history.uses_unmirrored:
        unmirrored = dict.fromkeys(history.ranks, NEVER)
    mirrored = _when_both_copies_may_be_gone(history, [c for c in crashes if takes_copies(history, c)])

    for call in lost:
        targets = history.ranks if call.target is None or call.op in COVER_EVERY_TARGET else [call.target]
        kinds = [unmirrored] if call.segment == "unmirrored" else [mirrored] if call.segment else [unmirrored, mirrored]
        if min(kind[target] for kind in kinds for target in targets) > call.end + history.settings.skew:
            yield Violation("needless-loss", "the faults had left a copy of this memory", (call, *crashes))


def _crashed(history, fault) -> set[int]:
    """A long silence counts only for the nodes that were really given up, which none with a finishing rank was."""
    lasted = {history.node_of[rank] for rank, how in history.ends.items() if how == "finished"}
    return set(fault.nodes) - lasted if history.destroys(fault) else set()


def takes_copies(history: History, fault: Fault) -> bool:
    """A node that is only silent keeps its copies for as long as they are needed.

    Unless it was expelled with no room for new ones, which the job has then said.
    """
    if not _crashed(history, fault) or _held_nothing(history, fault):
        return False
    if fault.effect == "destroy":
        return True
    warnings = (call for call in history.of("flush", "fence", "collective") if call.status == "UNPROTECTED")
    return any(fault.start + history.grace(fault) < w.end and w.start < history.expelled_by(fault) for w in warnings)


def _held_nothing(history, crash: Fault) -> bool:
    """Whether the node left in good order, or had been drained with no other fault since."""
    return crash.emptied or any(
        [note["node"]] == crash.nodes and not any(note["t"] < fault.start < crash.start for fault in history.faults)
        for note in history.notes["drained"]
        if note["t"] < crash.start
    )


def _first_crash(history, crashes, rank) -> float:
    node = history.node_of[rank]
    return min((_gone_from(history, f, node) for f in crashes if node in _crashed(history, f)), default=NEVER)


def _gone_from(history, crash: Fault, node: int) -> float:
    """A node that is silent for a lease between its warning and its leaving counts as taken away."""
    earlier = [fault for fault in history.faults if fault.start < crash.start]
    if crash.emptied and len(earlier) >= 2:
        warning, silence = earlier[-2:]
        due = silence.start + 0.8 * history.settings.lease
        warned = warning.effect == "kill_ranks" and node in history.nodes_of(warning)
        if warned and silence.effect in UNHEARD and node in silence.nodes and due < silence.healed:
            return due
    return crash.start


def _when_both_copies_may_be_gone(history, crashes) -> dict[int, float]:
    """It takes the crashes of two different nodes, with no new mirror between them, and none owed."""
    gone = dict.fromkeys(history.ranks, NEVER)
    for first, second in combinations(crashes, 2):
        if len(_crashed(history, first) | _crashed(history, second)) < 2:
            continue
        if _on_one_machine_of_several(history, first, second):
            continue
        if second.start > repair_due(history, first, history.settings.repair) and not _warned(history, first, second):
            continue
        for target in maybe_unrepaired(history, first, second.start):
            if not any(safe(history, target, first, second) for safe in (_safe_at_home, _whole_elsewhere)):
                gone[target] = min(gone[target], second.start)
    return gone


def _on_one_machine_of_several(history, first: Fault, second: Fault) -> bool:
    """A mirror is on another machine if there is one, and has had the time to get there."""
    struck = history.machines_of(first.nodes + second.nodes)
    gone = history.down_at(first.start) | history.down_at(first.start - history.settings.repair)
    return len(struck) == 1 and bool(history.machines_of(set(history.node_of) - gone) - struck)


def _warned(history, first: Fault, second: Fault) -> bool:
    """Whether the program was told that it had no mirror. The rule `unprotected` asks whether that had to be."""
    calls = history.of("flush", "fence", "collective")
    return any(call.status == "UNPROTECTED" and first.start < call.end < second.start for call in calls)


def _safe_at_home(history, target: int, first: Fault, second: Fault) -> bool:
    """Whether it was last seen at home before the crashes, and no fault has touched that node since."""
    seen = [note for note in history.notes["shards"] if note["t"] < first.start]
    if not seen or any(shard["rank"] == target for shard in seen[-1]["listed"]):
        return False
    until = repair_due(history, second, history.settings.repair)
    looked = seen[-1]["from"] - history.settings.lease  # A failover may have been under way.
    since = (fault for fault in history.faults if looked < fault.noticed_over and fault.start < until)
    return not any(history.node_of[target] in history.nodes_of(fault) for fault in since)


def _whole_elsewhere(history, target: int, first: Fault, second: Fault) -> bool:
    """Whether it was last seen, between the crashes, being copied from a node that neither struck."""
    seen = [note for note in history.notes["shards"] if first.struck < note["from"] and note["t"] < second.start]
    repairs = [s for s in seen[-1]["listed"] if s["rank"] == target and s["state"] == "repairing"] if seen else []
    return any(shard["primary"] not in first.nodes + second.nodes for shard in repairs)


def check_reported(history: History):
    """A write that is accepted after its unmirrored target has crashed is not dropped in silence."""
    proofs = None
    about_itself = ("read", "write", "count", "mixed", "put_signal", "wait_until", "wait_any", "wait_all", "try_lock")
    told = (call for call in history.calls if call.status == "LOST" and call.op not in about_itself)
    told = group(told, lambda call: call.rank)
    for target in history.ranks:
        home = history.node_of[target]
        crash = next((f for f in history.faults if f.effect == "destroy" and home in f.nodes), None)
        for write in history.at(target, "write") if crash else ():
            if write.segment != "unmirrored" or not accepted(write) or not history.before(crash.struck, write):
                continue
            proofs = proofs or flushes(history)
            flush = proofs[write.rank, target].first_for(write)
            if flush and history.node_of[write.rank] not in crash.nodes:  # A machine that is cut off may run on.
                if not any(write.start < call.end and call.start < flush.end for call in told[write.rank]):
                    yield Violation("silent-loss", "the write was lost, and no call said so", (write, flush))


def _memory_of(call: Call):
    return call.rank, call.target, call.segment == "unmirrored"


def check_final(history: History):
    mixed = [call for call in history.of("mixed") if call.verb == "get" or call.steps]
    calls, first = history.of("read", "count", "wait_until") + mixed, {}
    unsealings = group((call for call in history.of("collective") if call.name == "unseal"), lambda call: call.rank)
    for call in sorted((call for call in calls if call.status == "LOST" and call.segment), key=lambda call: call.end):
        first.setdefault(_memory_of(call), call)
    for call in calls if first else ():
        loss = first.get(_memory_of(call))
        if not (loss and loss.end < call.start and call.status in DONE):
            continue
        # A sealed segment may still be in the node's cache, and is right there until it is unsealed.
        since = (u for u in unsealings[call.rank] if loss.end < u.start and u.end < call.start)
        if call.segment != "sealed" or any(map(carried_out, since)):
            yield Violation("lost-is-final", "memory that was reported as lost was read again", (loss, call))


def check_lost_blocks(history: History):
    """Bytes whose partial sums were lost are lost for every rank and every verb. That others are whole is `phase`."""
    readable = {get.target: get.start for get in history.of("read") if get.segment == "mirrored" and get.status in DONE}
    for calls in group(history.of("phase_probe", "phase_read"), lambda c: (c.phase, c.target, c.block)).values():
        if loss := next((c for c in calls if c.status == "LOST" and c.end < readable.get(c.target, 0)), None):
            for call in calls:
                if call.status in DONE and (call.op == "phase_probe" or loss.end < call.start):
                    yield Violation("lost-is-final", "bytes that had lost partial sums were used", (loss, call))
