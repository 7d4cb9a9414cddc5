"""Frees the global arrays that no rank can reach any more, such as the product in `a @ b + c`.

Freeing is a collective, and each rank drops its objects at a moment of its own. So the ranks compare notes whenever
they are about to make another array. If that is of the same kind as an unreachable one, it may have that one's memory.
"""

import weakref

from . import _c, agreement, job, survival
from ._c import lib
from .errors import check
from .segment import Segment, layout

FITS, UNREACHABLE, REACHABLE = range(3)  # What a rank says of an array. The highest counts.

# Invariant: every survivor has the same keys in the same order, since only collectives change them.
_watched: dict = {}  # (job, segment's id): a weak reference to the Segment
_reusable: dict = {}  # By the same keys: the array's kind, owners and tiling. A newcomer knows none of earlier arrays.


def watch(segment, kind, tiling, owners):
    _watched[job.jobs_joined, segment._handle.id] = weakref.ref(segment)
    _reusable[job.jobs_joined, segment._handle.id] = kind, owners, tiling


def never_reuse(segment):
    _reusable.pop((job.jobs_joined, segment._handle.id), None)


def never_reuse_named(handles):
    """An heir looks for them under the names that they had at the entry point."""
    for handle in handles:
        _reusable.pop((job.jobs_joined, handle.id), None)


def forget(segment):
    never_reuse(segment)
    _watched.pop((job.jobs_joined, segment._handle.id), None)


def watched_ids():
    return [key[1] for key in _watched if key[0] == job.jobs_joined]


def watch_as_others_do(ids, segments):
    """For a newcomer, which can reach only those among `segments`, by id."""
    for segment_id in ids:
        _watched[job.jobs_joined, segment_id] = weakref.ref(segments[segment_id]) if segment_id in segments else lambda: None


def agree_and_free(description, kind=None):
    """Collective, and requires agreement on the description. It keeps one unreachable array of that `kind`, if the
    survivors are its owners, and returns its Segment, tiling and owners."""
    def vote(key):
        if _watched[key]() is not None:
            return REACHABLE
        return FITS if _reusable.get(key, ())[:2] == (kind, owners) else UNREACHABLE

    keys, owners, spare = [key for key in reversed(_watched) if key[0] == job.jobs_joined], survival.survivors(), None
    for key, verdict in zip(keys, agreement.require_agreement(description, votes=list(map(vote, keys)))):
        if verdict == FITS and spare is None and survival.survivors() == owners:
            memory = Segment(*layout(0, "uint8")[:2])
            memory._handle.id = key[1]
            _watched[key], spare = weakref.ref(memory), (memory, _reusable[key][2], owners)
        elif verdict != REACHABLE:
            del _watched[key]
            _reusable.pop(key, None)
            survival.collective(_free, key[1])
    return spare


def _free(segment_id):
    check(lib.ferry_free(_c.Handle(segment_id)))
