"""Frees the global arrays that no rank can reach any more, such as the product in `a @ b + c`.

Freeing is a collective, and each rank drops its objects at a moment of its own. So the ranks compare notes whenever
they are about to make another array. If that is of the same kind as an unreachable one, it may have that one's memory.
In a loop a few are kept idle. That saves allocating, and lets a call store its result before its round (ahead.py).
"""

import collections
import weakref

import numpy as np

from . import _c, agreement, job, survival
from ._c import lib
from .errors import NoMemory, check
from .segment import Segment

FITS_OR_IDLES, FITS, IDLES, UNREACHABLE, REACHABLE = range(5)  # What a rank says of an array. The highest counts.
MOST_IDLE, MOST_IDLE_BYTES = 16, 32 << 20  # Those are of a rank's parts, and as many more are their mirrors.
LOOP = 16  # So many wishes for one kind, with no array of zeros between, are taken for a loop.
_MOST_KINDS = 256
_UNKNOWN = None, None, None, 0
_BYTE = np.dtype(np.uint8)
_ANY, _NEW = -1, -2  # What a rank wishes for, unless that is a segment's id.

# Invariant: every survivor has the same keys in the same order, since only collectives change them.
_watched: dict = {}  # (job, segment's id): a weak reference to the Segment
_reusable: dict = {}  # By the same keys: the array's kind, owners, tiling, and largest part's bytes. A newcomer knows none.
_idle: list = []  # The keys of those that the last round has found unreachable, and kept.
_wishes: collections.Counter = collections.Counter()  # By kind.


def watch(segment, kind, tiling, owners, nbytes):
    _watched[job.jobs_joined, segment._handle.id] = weakref.ref(segment)
    _reusable[job.jobs_joined, segment._handle.id] = kind, owners, tiling, nbytes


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


class Wish:
    """For the memory of an array of this `kind`, or for none, if those `owners` are still the survivors."""

    def __init__(self, kind, owners):
        self.kind, self.owners, self.segment = kind, owners, _ANY
        if len(_wishes) > _MOST_KINDS:
            _wishes.clear()
        _wishes[kind] += 1
        self.is_in_a_loop = _wishes[kind] > LOOP

    def is_met_by(self, segment):
        return self.fits((job.jobs_joined, segment._handle.id))

    def fits(self, key):
        return _reusable.get(key, ())[:2] == (self.kind, self.owners)

    def take_idle(self):
        """The id and the tiling of an idle array. Without one a loop wishes for new memory, to have one next time."""
        key = next((key for key in _idle if key[0] == job.jobs_joined and self.fits(key)), None)
        self.segment = key[1] if key else _NEW if self.is_in_a_loop else _ANY
        return key and (key[1], _reusable[key][2])


def agree_and_free(description, wish=None, *, keep_idle=True, votes=()):
    """Collective, and requires agreement on the description. Returns the Segment, tiling and owners of an unreachable
    array that meets the wish, or None; whether that is the one which all ranks have taken; and the highest votes."""
    def vote(key):
        if _watched[key]() is not None:
            return REACHABLE
        kind, owners, _, _ = _reusable.get(key, _UNKNOWN)
        idles = owners == wish.owners and _wishes[kind] > LOOP
        if (kind, owners) == (wish.kind, wish.owners):
            return FITS_OR_IDLES if idles else FITS
        return IDLES if idles else UNREACHABLE

    if not keep_idle:
        _wishes.clear()
    wish, spare = wish or Wish(None, survival.survivors()), None
    keys = [key for key in reversed(_watched) if key[0] == job.jobs_joined]
    _idle.clear()
    highest, negated_lowest, *outcome = agreement.require_agreement(
        description, votes=[wish.segment, -wish.segment, *votes, *map(vote, keys)])
    wished = highest if highest == -negated_lowest else _ANY
    are_owners_alive = survival.survivors() == wish.owners
    for key, verdict in zip(keys, outcome[len(votes):]):
        if verdict == REACHABLE:
            continue
        if verdict <= FITS and spare is None and are_owners_alive and wished in (_ANY, key[1]):
            memory = Segment((0,), _BYTE)
            memory._handle.id = key[1]
            memory.name = None
            _watched[key], spare = weakref.ref(memory), (memory, _reusable[key][2], wish.owners)
        elif verdict in (FITS_OR_IDLES, IDLES) and are_owners_alive and _has_room_to_idle(key):
            _idle.append(key)
        else:
            del _watched[key]
            _reusable.pop(key, None)
            survival.collective(_free, key[1])
    return spare, spare is not None and wished != _ANY, outcome[:len(votes)]


def _has_room_to_idle(key):
    return len(_idle) < MOST_IDLE and sum([_reusable[each][3] for each in (*_idle, key)]) <= MOST_IDLE_BYTES


def with_room(allocate, *arguments, **options):
    """Collective. What `allocate` gives. If it lacks memory, it is called again once unreachable arrays are freed."""
    try:
        return allocate(*arguments, **options)
    except NoMemory:
        before = len(_watched)
        agree_and_free("room", keep_idle=False)
        if len(_watched) == before:
            raise
    return allocate(*arguments, **options)


def _free(segment_id):
    check(lib.ferry_free(_c.Handle(segment_id)))
