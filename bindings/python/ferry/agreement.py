"""Whether the ranks have made the same call."""

from __future__ import annotations

from typing import Any, Sequence

from . import job
from .bad_calls import refused_together
from .digests import digest
from .errors import ArgumentError
from .late_warnings import after_the_work
from .survival import collective


@after_the_work
def require_agreement(*description: Any, votes: Sequence[int] = ()) -> list[int]:
    """Collective. Ranks with different ideas of one call would each do a share of it, and none would see an error.
    Returns the highest of each of the `votes`, which travel along."""
    mine = digest(description)
    try:
        highest, negated_lowest, *outcome = collective(job.allreduce_in_passing, [mine, -mine, *votes], "max").tolist()
    except ArgumentError as refusal:
        raise ArgumentError("the ranks made different calls, or another rank's arguments are wrong") from refusal
    if highest != -negated_lowest:
        raise ArgumentError("the ranks made different calls, or passed different shapes, types, tiles or values")
    return list(outcome)


@after_the_work
@refused_together
def agree(condition: bool) -> bool:
    """Collective. Whether the condition holds on every survivor, so that all of them take the same branch."""
    return bool(collective(job.allreduce_in_passing, int(bool(condition)), "min"))
