"""Puts, accumulates and direct stores. Each moves a cell, which has one writer, to its next version."""

from bisect import bisect_left
from collections import defaultdict
from typing import NamedTuple

from .collectives import carried_out, first_reports
from .floor import Floor
from .history import DONE, NEVER, REFUSED, Call, History, Violation, group


class Cell(NamedTuple):
    segment: str
    block: str
    target: int
    writer: int

    def __str__(self):
        return f"rank {self.writer}'s cell of {self.segment}/{self.block} on rank {self.target}"


class Sight(NamedTuple):
    """What one get found in one cell."""

    get: Call
    oldest: int
    newest: int
    invalid: int
    total: int


class Proofs:
    """Calls that each prove: the writes accepted before `began` are there for everyone once the call has returned."""

    def __init__(self, proofs: list[tuple[float, Call]]):
        proofs = sorted(proofs, key=lambda proof: proof[0])
        self._began = [began for began, _ in proofs]
        self._first = [call for _, call in proofs]
        for i in reversed(range(len(proofs) - 1)):
            self._first[i] = min(self._first[i], self._first[i + 1], key=lambda call: call.end)

    def first_for(self, write: Call) -> Call | None:
        i = bisect_left(self._began, write.end)
        return self._first[i] if i < len(self._first) else None


def accepted(write: Call) -> bool:
    return write.status in DONE or write.status == "TIMEOUT"


def by_version(writes: list[Call]) -> dict[int, Call]:
    """Those of one cell that were not refused. A burst stands for all versions from its `first`."""
    return {v: w for w in writes if w.status not in REFUSED for v in range(w.first or w.version, w.version + 1)}


FLUSHES, COLLECTIVES = ("flush", "fence", "unlock"), ("collective", "group")


def flushes(history: History, targets=None, ops=FLUSHES + COLLECTIVES) -> dict[tuple[int, int], Proofs]:
    """By writer and target."""
    proofs, targets = defaultdict(list), history.ranks if targets is None else targets
    for call in history.of(*ops):
        if carried_out(call) if call.op == "collective" else call.status in DONE:
            for target in [call.target] if call.op == "flush" else targets:
                if target in targets:
                    proofs[call.rank, target].append((call.start, call))
    return defaultdict(lambda: Proofs([]), {key: Proofs(calls) for key, calls in proofs.items()})


def check(history: History, target: int):
    writes = group(history.at(target, "write"), lambda w: Cell(w.segment, w.block, w.target, w.rank))
    sights = defaultdict(list)
    for get in history.at(target, "read"):
        for writer, *found in get.seen or ():
            sights[get.segment, get.block, get.target, writer].append(Sight(get, *found))
    sights = {Cell(*cell): found for cell, found in sights.items()}
    issued = {cell: by_version(ws) for cell, ws in writes.items()}

    flushed, ordered, reports = flushes(history, [target]), _later_writes_seen(issued, sights), first_reports(history)
    for cell, found in sights.items():
        yield from _check_contents(history, cell, found, issued.get(cell, {}))
        valid = [sight for sight in found if not sight.invalid]
        found = [sight for sight in valid if not _is_last_copy(history, cell, sight, reports)]
        done = [write for write in writes.get(cell, ()) if accepted(write)]
        yield from _check_proven(history, "flushed", cell, found, done, flushed[cell.writer, cell.target])
        yield from _check_proven(history, "order", cell, found, done, ordered[_stream(cell)])
        yield from _check_own_writes(cell, valid, done)
        yield from _check_never_taken_back(history, cell, valid)
        if cell.writer in reports:
            yield from _check_frozen(history, cell, found, reports)


def check_buffers(history: History):
    for call in history.of("arithmetic"):
        if call.status in DONE and not call.same_bits:
            yield Violation(
                "same-bits", "fresh memory plus three accumulates differs from the same sums done here", (call,)
            )
    for burst in history.of("write"):
        if burst.first and burst.wrong:
            yield Violation("own-writes", "gets in a burst did not show exactly the accumulates before them", (burst,))
    for note in history.notes["late_reply"]:
        yield Violation(
            "late-reply", f"a get of rank {note['rank']} wrote to its buffer after it was given up", (note,)
        )


def _stream(cell: Cell):
    """Order holds across a target's segments, mirrored or not."""
    return cell.writer, cell.target


def _is_last_copy(history, cell, sight, reports) -> bool:
    """An expelled node or machine may go on reading its unmirrored memory. Writers outside were told it is lost."""
    reader = sight.get.rank
    if cell.segment != "unmirrored":
        return False
    own, home, writer = (history.node_of[rank] for rank in (reader, cell.target, cell.writer))
    same_machine = history.machines_of([own]) == history.machines_of([home]) != history.machines_of([writer])
    return (
        (own == home != writer or (same_machine and cell.target in reports))
        and reader in reports
        and history.doomed(reader, sight.get.end)
        and history.ends.get(reader) != "finished"
    )


def _later_writes_seen(issued, sights):
    proofs = defaultdict(list)
    for cell, found in sights.items():
        for sight in found:
            write = issued.get(cell, {}).get(sight.newest)
            if write and sight.get.rank != cell.writer and cell.segment != "sealed":
                proofs[_stream(cell)].append((write.start, sight.get))
    return defaultdict(lambda: Proofs([]), {key: Proofs(calls) for key, calls in proofs.items()})


def _check_contents(history, cell, sights, issued):
    for sight in sights:
        if sight.invalid:
            message = f"{sight.invalid} words of {cell} are no version of it: a write was lost, doubled or misplaced"
            yield Violation("exactly-once", message, (sight.get,))
        elif cell.writer in history.whole:
            for version in {sight.oldest, sight.newest} - {0}:
                write = issued.get(version)
                if not write or history.before(sight.get.end, write):
                    message = f"{cell} shows version {version}, which was refused or not yet issued"
                    yield Violation("refused", message, (sight.get, write))


def _check_proven(history, rule, cell, sights, writes, proofs):
    floor = Floor()
    for write in writes:
        if proof := proofs.first_for(write):
            floor.add(proof.end + history.settings.skew, write.version, (write, proof))
    for sight in sights:
        version, evidence = floor.at(sight.get.start)
        if sight.oldest < version:
            why = "was confirmed" if rule == "flushed" else "came before a write that was already seen"
            message = f"{cell} shows version {sight.oldest}, but version {version} {why}"
            yield Violation(rule, message, (*evidence, sight.get))


def _check_own_writes(cell, sights, writes):
    floor = Floor()
    for write in writes:
        floor.add(write.end, write.version, write)
    for sight in sights:
        if sight.get.rank == cell.writer:
            version, write = floor.at(sight.get.start)
            if sight.oldest < version:
                message = f"{cell} shows its writer version {sight.oldest} after it wrote {version}"
                yield Violation("own-writes", message, (write, sight.get))


def _check_never_taken_back(history, cell, sights):
    """No word's version ever falls, so neither does the oldest, the newest or their total."""
    floors = {measure: Floor() for measure in ("oldest", "newest", "total")}
    for sight in sights:
        for measure, floor in floors.items():
            floor.add(sight.get.end + history.settings.skew, getattr(sight, measure), sight.get)
    for sight in sights:
        for measure, floor in floors.items():
            value, earlier = floor.at(sight.get.start)
            if getattr(sight, measure) < value:
                yield Violation("taken-back", f"{cell} went back to an earlier state", (earlier, sight.get))
                break


def _check_frozen(history, cell, sights, reports):
    """Every get that begins after the writer was reported as failed finds the same."""
    report = reports[cell.writer]
    # The writer's own node may not have heard yet that it was expelled.
    later = [s for s in sights if history.before(report.end, s.get) and _reported_at(reports, s.get.rank) > report.end]
    for sight in later:
        if sight.total != later[0].total:
            message = f"{cell} changed after that rank was reported as failed"
            yield Violation("after-report", message, (report, later[0].get, sight.get))


def _reported_at(reports, rank) -> float:
    return reports[rank].end if rank in reports else NEVER
