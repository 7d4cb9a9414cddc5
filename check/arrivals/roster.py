"""Who counts in each collective, and which deaths it reports."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from ..checker.history import DONE, NEVER, Call, History, Violation, group
from .lives import doomed_since, number_of, rank_of


@dataclass
class Round:
    """One collective."""

    outcomes: list[Call]  # Of the lives that it counted, the earliest first.
    members: dict[int, int | None]  # For each rank that it counted, the latest life that had entered by then.

    @property
    def first(self) -> Call:
        return self.outcomes[0]


def is_counted(call: Call) -> bool:
    return call.status in DONE and rank_of(call.rank) not in call.failed


def _as_collective(meet: Call) -> Call:
    """A group of all ranks is the whole job, and shares its series. Its sum shows whom it went without."""
    failed = [rank for rank, value in enumerate(meet.values or ()) if not value]
    fields = {"t": meet.start, "name": "meet", "failed": failed, "values": [*(meet.values or ()), 0]}
    return Call(meet.rank, vars(meet) | fields)


def _size(history: History) -> int:
    return max((len(call.values) - 1 for call in history.of("collective") if call.values), default=0)


def _of_whole_job(history: History) -> list[Call]:
    size = _size(history)
    return history.of("collective") + [_as_collective(call) for call in history.of("meet") if len(call.members) == size]


def rounds(history: History) -> list[Round]:
    size = _size(history)
    found = []
    for calls in group(_of_whole_job(history), lambda call: (call.step, call.name)).values():
        if outcomes := sorted(filter(is_counted, calls), key=lambda call: float(call.end)):
            entered = {rank_of(life): life for life in sorted(c.rank for c in calls if c.start < outcomes[0].end)}
            ranks = (rank for rank in range(size) if rank not in outcomes[0].failed)
            found.append(Round(outcomes, {rank: entered.get(rank) for rank in ranks}))
    return sorted(found, key=lambda each: each.first.end)


def reports(history: History) -> dict[int, Call]:
    """For each life that has counted, the first collective that went without it."""
    pairs = pairwise(rounds(history))
    gone = ((life, now.first) for was, now in pairs for life in {*was.members.values()} - {*now.members.values()})
    return {life: call for life, call in gone if life is not None}


def check_agreement(history: History) -> Iterator[Violation]:
    for each in rounds(history):
        first = each.first
        for call in each.outcomes:
            if (call.status, call.failed, call.values) != (first.status, first.failed, first.values):
                yield Violation("agreement", "two ranks got different outcomes", (first, call))
        if absent := [rank for rank, life in each.members.items() if life is None]:
            yield Violation("counted", f"ranks {absent} were counted, but had not entered", (first,))
        numbers = {rank: number_of(life) + 1 for rank, life in each.members.items() if life is not None}
        if first.values and numbers != {rank: value for rank, value in enumerate(first.values[:-1]) if value}:
            yield Violation("allreduce", f"it should have combined {numbers}", (first,))


def check_counting(history: History) -> Iterator[Violation]:
    """Only on its way into a pool is a life not counted."""
    done = sorted((c for c in _of_whole_job(history) if c.status in DONE), key=lambda call: float(call.start))
    for calls in group(done, lambda call: call.rank).values():
        has_counted = False
        for call in calls:
            on_way_in = not has_counted and call.step == calls[0].step and call.name in ("admit", "begin")
            has_counted = is_counted(call)
            if not has_counted and not on_way_in:
                yield Violation("counted", "a collective went without a rank that took part in it", (call,))


def check_deaths(history: History) -> Iterator[Violation]:
    doomed = doomed_since(history)
    for life, call in reports(history).items():
        if call.status != "RANKS_FAILED":
            yield Violation("unreported", f"nothing told of the death of life {life}", (call,))
        if call.end < doomed.get(life, NEVER):
            yield Violation("needless-failure", f"life {life} had not been struck", (call,))
    for life in history.recorded - set(doomed) if not history.notes["stuck"] else ():
        if history.ends.get(life) != "finished":
            yield Violation("needless-failure", f"life {life} was never struck, and did not finish")


def check_news(history: History) -> Iterator[Violation]:
    """Each report needs a death of its own. A newcomer may die before it has counted, or before it has a record."""
    every, explained = rounds(history), {(call.step, call.name) for call in reports(history).values()}
    counted = {life for each in every for life in each.members.values()}
    unseen = [since for life, since in doomed_since(history).items() if life not in counted]
    unseen += [note["from"] for note in history.notes["doomed"] if note["joining"] for _ in note["ranks"]]
    unseen.sort()
    for call in (each.first for each in every if each.first.status == "RANKS_FAILED"):
        if (call.step, call.name) in explained or (call.step == 0 and call.name == "admit" and call.failed):
            continue
        recovered = max((fault.healed for fault in history.faults if fault.healed < call.start), default=0)
        unseen = [since for since in unseen if since > recovered]
        if unseen and unseen[0] < call.end:
            del unseen[0]
        else:
            yield Violation("old-news", "ranks were said to have failed, but none had since the last report", (call,))


def check_entries(history: History) -> Iterator[Violation]:
    """A newcomer has the segments and the state of the latest entry point."""
    others = {note["step"]: note for note in history.notes["entry"] if not note["newcomer"]}
    born = {call.rank: call.start for call in history.of("catch_up")}
    over = {each.first.step: each.first.end for each in rounds(history) if each.first.name == "allreduce"}
    for note in history.notes["entry"]:
        if note["segments"] != others.get(note["step"], {}).get("segments"):
            yield Violation("entry", "two ranks had different segments", (note, others.get(note["step"])))
        elif note["newcomer"] and over.get(note["step"], NEVER) < born[note["rank"]]:
            yield Violation("entry", "a newcomer was given a step that was over", (note,))
