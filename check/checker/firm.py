"""A firm seal ends if and only if no rank has failed since it began, and its gets give the sealed bytes."""

from collections.abc import Iterator
from operator import attrgetter

from .collectives import carried_out
from .history import DONE, REFUSED, Call, History, Violation, group


def _seals(history: History) -> dict[tuple[int, int, int], Call]:
    """By rank, segment and round."""
    calls = (call for call in history.of("collective") if call.name == "firm_seal" and carried_out(call))
    return {(call.rank, call.firm, call.round): call for call in calls}


def check_ends(history: History) -> Iterator[Violation]:
    seals, collectives = _seals(history), history.of("collective")
    by_rank = group(filter(carried_out, collectives), lambda call: call.rank)
    for attempts in group((call for call in collectives if call.name == "firm_unseal"), lambda c: c.index).values():
        entered = {call.rank for call in attempts}
        answered = [call for call in attempts if carried_out(call) or call.status == "STATE"]
        for call in answered:
            if not (seal := seals.get((call.rank, call.firm, call.round))):
                continue
            sealers = {rank for rank in history.ranks if (rank, call.firm, call.round) in seals}
            sealers |= set(history.ranks) - set(seal.failed or ())
            if call.status == "STATE":
                yield from _check_refusal(call, seal, by_rank[call.rank])
            elif gone := sealers & ((history.whole - entered) | _failed_before(call, by_rank[call.rank])):
                yield Violation("firm-end", f"it ended, though ranks {sorted(gone)} had failed under it", (seal, call))
        survivors = [call for call in answered if by_rank[call.rank] and by_rank[call.rank][-1].index > call.index]
        if len({call.status == "STATE" for call in survivors}) > 1:
            yield Violation("agreement", "only some survivors could end a firm seal", tuple(survivors))


def _failed_before(call: Call, own: list[Call]) -> set[int]:
    return next((set(earlier.failed or ()) for earlier in reversed(own) if earlier.index < call.index), set())


def _check_refusal(refusal: Call, seal: Call, own: list[Call]) -> Iterator[Violation]:
    """A refused call announces no failures, so the reason is what the next one reports."""
    following = next((call for call in own if call.index > refusal.index and call.failed is not None), None)
    if following and set(following.failed or ()) <= _failed_before(seal, own):
        yield Violation("status", "a firm seal could not end, though no rank had failed", (seal, refusal, following))


def check_gets(history: History) -> Iterator[Violation]:
    seals = _seals(history)
    seals_of = group(seals.values(), lambda seal: seal.firm)
    accepted = (write for write in history.of("firm_write") if write.status not in REFUSED)
    writes = group(accepted, lambda write: (write.firm, write.writer, write.side))
    gets = (get for get in history.of("firm_read") if get.status in DONE)
    for (firm, number, writer, side), same in group(gets, lambda g: (g.firm, g.round, g.writer, g.side)).items():
        rounds = {write.round for write in writes[firm, writer, side]}
        fences = [seal for seal in seals_of[firm] if seal.round in rounds and writer not in (seal.failed or ())]
        newest = max((r for r in rounds if r <= number), default=0) if writer in history.whole else number
        next_fences = sorted((seal for seal in fences if seal.round > number), key=attrgetter("end"))
        oldest = max((seal.round for seal in fences if seal.round <= number), default=0)
        first: dict[int, Call] = {}
        for get in same:
            if get.invalid or get.oldest < oldest or get.newest > newest:
                yield Violation("sealed", f"the firmly sealed versions are {oldest} to {newest}", (get,))
            elif next_fences and history.before(next_fences[0].end, get):
                yield Violation("sealed", "a get shows what a fenced write had replaced", (next_fences[0], get))
            elif first.setdefault(get.words, get).total != get.total:
                yield Violation("sealed", "firmly sealed bytes have changed", (first[get.words], get))
