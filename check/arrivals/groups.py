"""The collective that each of two groups makes in every step, while ranks go and come back."""

from collections.abc import Iterator

from ..checker.history import DONE, NEVER, History, Violation, group
from .lives import doomed_since, number_of, rank_of


def check(history: History) -> Iterator[Violation]:
    doomed = doomed_since(history)
    for calls in group(history.of("meet"), lambda call: (call.step, *call.members)).values():
        if not (outcomes := sorted((call for call in calls if call.status in DONE), key=lambda call: float(call.end))):
            continue
        first = outcomes[0]
        counted = {(rank, value - 1) for rank, value in enumerate(first.values) if value}
        entered = {(rank_of(call.rank), number_of(call.rank)) for call in calls if call.start < first.end}
        if not counted <= entered:
            yield Violation("group", f"it counted {counted - entered}, which had not entered", (first,))
        for call in outcomes:
            if (call.status, call.values) != (first.status, first.values):
                yield Violation("group", "two members got different outcomes", (first, call))
        for call in calls:
            if (rank_of(call.rank), number_of(call.rank)) in counted:
                continue
            if first.end < doomed.get(call.rank, NEVER):
                yield Violation("group", "it went without a living member", (first, call))
            elif first.status != "RANKS_FAILED":
                yield Violation("group", "it left out a member that had entered, without a word", (first, call))
