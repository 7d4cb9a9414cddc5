"""Whether the ranks have made the same call."""

from __future__ import annotations

import collections
import ctypes
import itertools
from typing import Any, Sequence

import numpy as np

from . import eras, failing, job, own_work, tidying
from ._c import INT64, MAX, lib
from .bad_calls import refused_together
from .digests import digest, in_words
from .errors import ArgumentError, check
from .late_warnings import after_the_work
from .survival import collective

_ABSTAINS = -2**62
_SPARE = 1 << 20  # Bytes of dropped arrays that a rank may keep for the next result, which then needs no allocation.
_TEXT, _ITEM = 2048, 200  # Bytes of a description in words, and characters of one of its items.


@after_the_work
def require_agreement(*description: Any, votes: Sequence[int] = (), tidies: bool = True) -> list[int]:
    """Collective. Ranks with different ideas of one call would each do a share of it, and none would see an error.
    Returns the highest of each of the `votes`, which travel along. A caller that `tidies` has dropped arrays freed."""
    mine, arrival = digest(description), lib.ferry_arrival()
    while True:
        news = eras.Round()
        has_dropped = tidies and tidying.collector.has_dropped(_SPARE)
        highest, negated_lowest, last, negated_first, written, has_dropped, *outcome = _highest_of(
            mine, -mine, arrival, -arrival, news.vote, has_dropped, *own_work.votes(), *votes)
        news.end(written)
        if highest == -negated_lowest:
            own_work.end_round(outcome[:own_work.VOTES])
            if has_dropped:
                tidying.collector.collect()
            return list(outcome[own_work.VOTES:])
        if last == -negated_first or not _seniors_agree(mine, is_senior=arrival == -negated_first):
            raise ArgumentError("the ranks made different calls, or passed different shapes, types, tiles or values"
                                + _difference(mine, description))


def _difference(mine: int, description: Any) -> str:
    """Collective. Names the first rank that differs from most, and the first item in which it does."""
    digests = _highest_of(*(mine if rank == job.rank() else -1 for rank in range(job.size())))
    usual = collections.Counter(each for each in digests if each >= 0).most_common(1)[0][0]
    odd = [rank for rank, each in enumerate(digests) if each not in (usual, -1)]
    if not odd:  # It has died since.
        return ""
    pair, texts = (odd[0], digests.index(usual)), np.zeros((2, _TEXT), np.uint8)
    if job.rank() in pair:
        text = "\n".join(words[:_ITEM] for words in in_words(description)).encode(errors="replace")[:_TEXT]
        texts[pair.index(job.rank()), :len(text)] = list(text)
    both = collective(job.allreduce_in_passing, texts.view(np.int64), "sum")
    items = [text.tobytes().rstrip(b"\0").decode(errors="replace").split("\n") for text in both]
    for own, other in itertools.zip_longest(*items, fillvalue="nothing more") if both.any(axis=1).all() else ():
        if own != other:
            return f": rank {pair[0]} has {own}, where rank {pair[1]} has {other}"
    return f": rank {pair[0]} differs from rank {pair[1]}"


def _highest_of(*votes: int) -> Any:
    words = (ctypes.c_int64 * len(votes))(*votes)
    try:
        collective(lambda: check(lib.ferry_allreduce_in_passing(words, len(votes), INT64, MAX)))
        return words[:]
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
    return not require_agreement("agree", votes=[not condition])[0]
