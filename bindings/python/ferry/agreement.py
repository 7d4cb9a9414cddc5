"""Whether the ranks have made the same call."""

from __future__ import annotations

from typing import Any, Sequence

from . import eras, failing, job
from ._c import lib
from .bad_calls import refused_together
from .digests import digest
from .errors import ArgumentError
from .late_warnings import after_the_work
from .survival import collective

_ABSTAINS = -2**62


@after_the_work
def require_agreement(*description: Any, votes: Sequence[int] = ()) -> list[int]:
    """Collective. Ranks with different ideas of one call would each do a share of it, and none would see an error.
    Returns the highest of each of the `votes`, which travel along."""
    mine, arrival = digest(description), lib.ferry_arrival()
    while True:
        news = eras.Round()
        highest, negated_lowest, last, negated_first, written, *outcome = _highest_of(
            mine, -mine, arrival, -arrival, news.vote, *votes)
        news.end(written)
        if highest == -negated_lowest:
            return list(outcome)
        if last == -negated_first or not _seniors_agree(mine, is_senior=arrival == -negated_first):
            raise ArgumentError("the ranks made different calls, or passed different shapes, types, tiles or values")


def _highest_of(*votes: int) -> Any:
    try:
        return collective(job.allreduce_in_passing, votes, "max").tolist()
    except ArgumentError as refusal:
        raise ArgumentError("the ranks made different calls, or another rank's arguments are wrong") from refusal


def _seniors_agree(mine: int, *, is_senior: bool) -> bool:
    """Collective. If those that have been there longest agree, a later rank that differs from them fails alone, as
    with another state (src/lib/api/common_state.h). Its machine may round differently."""
    highest, negated_lowest = _highest_of(*((mine, -mine) if is_senior else (_ABSTAINS, _ABSTAINS)))
    if highest == -negated_lowest != mine:
        failing.fail(by_exit=False)
        raise ArgumentError(f"rank {job.rank()} passed other values to this call than the ranks that were there before "
                            "it, perhaps by rounding; the job goes on without this rank")
    return bool(highest in (-negated_lowest, _ABSTAINS))  # If they have all died, the next ones count.


@after_the_work
@refused_together
def agree(condition: bool) -> bool:
    """Collective. Whether the condition holds on every survivor, so that all of them take the same branch."""
    return bool(collective(job.allreduce_in_passing, int(bool(condition)), "min"))
