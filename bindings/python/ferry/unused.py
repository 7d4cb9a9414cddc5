"""Frees the global arrays that no rank can reach any more, such as the product in `a @ b + c`.

Freeing is a collective, and each rank drops its objects at a moment of its own. So the ranks compare notes whenever
they are about to make another array.
"""

import weakref

from . import _c, job, survival
from ._c import lib
from .errors import check

# Invariant: every survivor has the same keys in the same order, since only collectives change them.
_watched: dict = {}  # (job, segment's id): a weak reference to the Segment


def watch(segment):
    _watched[job.jobs_joined, segment._handle.id] = weakref.ref(segment)


def forget(segment):
    _watched.pop((job.jobs_joined, segment._handle.id), None)


def watched_ids():
    return [key[1] for key in _watched if key[0] == job.jobs_joined]


def watch_as_others_do(ids, segments):
    """For a newcomer, which can reach only those among `segments`, by id."""
    for segment_id in ids:
        _watched[job.jobs_joined, segment_id] = weakref.ref(segments[segment_id]) if segment_id in segments else lambda: None


def free_them():
    """Collective."""
    keys = [key for key in _watched if key[0] == job.jobs_joined]
    if not keys:
        return
    reachable = survival.collective(job.allreduce, [int(_watched[key]() is not None) for key in keys], "max")
    for key, kept in zip(keys, reachable):
        if not kept:
            del _watched[key]
            survival.collective(_free, key[1])


def _free(segment_id):
    check(lib.ferry_free(_c.Handle(segment_id)))
