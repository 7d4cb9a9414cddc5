"""Moves that no failure forces: a drain and its undoing, a machine's leaving, a return, and shedding."""

from .collectives import first_reports
from .history import HARMLESS, SLACK, History, Violation, group


def check_drains(history: History):
    for note in history.notes["drain_refused"]:
        if note["others"] >= 2 and not note["on_one_machine"] and not history.tight:
            yield Violation("drain", "it was refused, though the others could hold everything", (note,))
    for note in history.notes["drained"]:
        if note["roles"]:
            yield Violation("drain", "the command returned while the node still held memory", (note,))
    for fault in history.faults:
        calm = fault.effect == "drain" and history.alone(fault, but="store")
        if calm and not history.stalled(fault.start, fault.healed):
            during = (n for n in history.notes["at_risk"] if fault.start < n["from"] and n["t"] < fault.healed)
            if note := next(during, None):
                yield Violation("drain", "some shard did not have two whole copies throughout", (fault, note))


def check_leaving(history: History):
    """Nobody waits FERRY_EXPEL for a machine that was emptied. That it takes nothing along is `needless-loss`."""
    limit = history.settings.lease + 2 * SLACK
    reports, attempts = first_reports(history), group(history.of("collective"), lambda call: call.index)
    for note in history.notes["given_up"]:
        if note["t"] - note["from"] > limit:
            yield Violation("leave", "the others waited for a machine that held nothing", (note,))
        # A collective that returns without reporting them breaks `barrier`, and one that never returns `progress`.
        for report in {call for rank, call in reports.items() if history.node_of[rank] in note["nodes"]}:
            ready = max(note["from"], *(call.start for call in attempts[report.index] if call.start < report.end))
            if report.end > ready + limit and not _held_up(history, ready, report.end):
                yield Violation("leave", "a collective waited for a machine that held nothing", (note, report))
    for note in history.notes["departed"]:
        if note["code"] != 143:
            yield Violation("exit-code", "a launcher that had left after a warning did not exit with 143", (note,))


def _held_up(history: History, start: float, end: float) -> bool:
    """By another fault. A node that has crashed may be waited for until it is expelled."""
    return any(
        fault.start < end and start < fault.noticed_over + (history.settings.expel if history.destroys(fault) else 0)
        for fault in history.faults
        if not fault.emptied and fault.effect not in HARMLESS | {"kill_ranks", "restart"}
    )


def check_returns(history: History):
    for note in history.notes["homecoming"]:
        if note["away"]:
            yield Violation("return", "a node did not take its memory back", (note,))
    for note in history.notes["quiet_return"]:
        counts = [n for n in history.notes["received"] if history.node_of[n["rank"]] == note["node"]]
        before = max((count["bytes"] for count in counts if count["t"] < note["from"]), default=0)
        after = max((count["bytes"] for count in counts if count["t"] < note["t"]), default=0)
        if after - before > note["held"] / 4:
            message = f"a node fetched {after - before:,} bytes, though next to nothing had changed"
            yield Violation("return", message, (note,))


def check_shedding(history: History):
    """Only a link that is slow or loses packets makes a node shed, and one that stays very slow does."""
    for note in history.notes["shards"]:
        troubled = (f for f in history.faults if f.start < note["t"] and (f.links or f.effect in ("slow", "damage")))
        if note.get("slow") and not any(troubled):
            yield Violation("shed", "a node was called slow, though no link had been touched", (note,))
            break
    for note in history.notes["should_shed"]:
        if not note["did"]:
            yield Violation("shed", "a node on a very slow link did not shed its memory", (note,))
