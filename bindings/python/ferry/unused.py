"""Frees the global arrays that no rank can reach any more, such as the product in `a @ b + c`.

Freeing is a collective, and each rank drops its objects at a moment of its own. So the ranks compare notes whenever
they are about to make another array, and at the collectives of tidying.py. If the new one is of the same kind as an unreachable one, it may have that one's memory.
It then needs no room, so the others may go in the round that ends the call. journal/allocation.md has the figures.
"""

import ctypes
import sys
import weakref

import numpy as np

from . import _c, agreement, job, own_work, survival, tidying
from ._c import lib
from .errors import OK, Inexact, Lost, check, held
from .late_warnings import after_the_work, postpone
from .segment import Segment

FITS, UNREACHABLE, REACHABLE = range(3)  # What a rank says of an array. The highest counts.
_BYTE = np.dtype(np.uint8)

# Invariant: every survivor has the same keys in the same order, since only collectives change them.
_watched: dict = {}  # (job, segment's id): a weak reference to the Segment
_reusable: dict = {}  # By the same keys: the array's kind, owners and tiling. A newcomer knows none of earlier arrays.
_leaving: list = []  # Keys that stay until the library has freed them, which it does on all ranks or on none.
_coming: list = []  # Job, handle and weak reference of memory that the library may have allocated, likewise.
_named: set = set()  # The keys of the latest entry point.
_compared: set = set()  # The keys that this rank had dropped when the ranks last compared notes.


def expect(segment):
    """Before its allocation, since a signal's handler may raise on one rank as soon as the library returns."""
    _watch_what_has_come()
    _coming.append((job.jobs_joined, segment._handle, weakref.ref(segment)))


def _watch_what_has_come():
    for its_job, handle, reference in _coming:
        if handle.id:
            _watched[its_job, handle.id] = reference
    _coming.clear()


def allow_reuse(segment, kind, tiling, owners):
    _reusable[job.jobs_joined, segment._handle.id] = kind, owners, tiling


def never_reuse(segment):
    _reusable.pop((job.jobs_joined, segment._handle.id), None)


def keep_for_heirs(handles, *, alone=False):
    """An heir looks for them under the names that they had at the entry point. Only a new array may take their room."""
    if alone:
        _named.clear()
    for handle in handles:
        _named.add((job.jobs_joined, handle.id))
        _reusable.pop((job.jobs_joined, handle.id), None)


def forget(segment):
    _watch_what_has_come()
    never_reuse(segment)
    _watched.pop((job.jobs_joined, segment._handle.id), None)


def watched_ids():
    _watch_what_has_come()
    for key in _leaving:
        if key[0] != job.jobs_joined or lib.ferry_segment_size(_c.Handle(key[1]), 0, ctypes.c_size_t()) != OK:
            _watched.pop(key, None)
    _leaving.clear()
    return [key[1] for key in _watched if key[0] == job.jobs_joined]


def watch_as_others_do(ids, segments):
    """For a newcomer, which can reach only those among `segments`, by id."""
    for segment_id in ids:
        _watched[job.jobs_joined, segment_id] = weakref.ref(segments[segment_id]) if segment_id in segments else lambda: None


def fits(segment_id, kind, owners):
    """Whether that memory could serve another array of this `kind`."""
    return _reusable.get((job.jobs_joined, segment_id), ())[:2] == (kind, owners)


def is_watching():
    return bool(watched_ids())


def has_dropped(least_bytes=0):
    _watch_what_has_come()
    total, nbytes = -1, ctypes.c_size_t()
    for key, reference in _watched.items():
        if reference() is None and key not in _compared and key not in _named and key[0] == job.jobs_joined:
            if lib.ferry_segment_size(_c.Handle(key[1]), job.rank(), nbytes) == OK:
                total = max(total, 0) + nbytes.value
    return total >= least_bytes


def collect():
    """Collective, on behalf of another, whose warnings come later. Returns whether ranks have failed meanwhile."""
    @after_the_work
    def quietly():
        own_work.keep_silent()
        agree_and_free("free what has been dropped")

    before = survival.survivors()
    if held.warnings is not None:
        agree_and_free("free what has been dropped")
    else:
        try:
            quietly()
        except (Inexact, Lost) as warning:
            postpone(warning)
    return survival.survivors() != before


@after_the_work
def agree_and_free(description, kind=None, vote=False, *, may_wait=False, needs_room=False):
    """Collective, and requires agreement on the description. It keeps one unreachable array of that `kind`, if the
    survivors are its owners. Returns its Segment, tiling and owners, or None; whether any rank's `vote` is true; and,
    if one is kept and the others `may_wait`, their ids, which the caller must pass to free()."""
    def state_of(key):
        if _watched[key]() is not None or (key in _named and not needs_room):
            return REACHABLE
        return FITS if fits(key[1], kind, owners) else UNREACHABLE

    keys, owners = [(job.jobs_joined, each) for each in reversed(watched_ids())], survival.survivors()
    states = list(map(state_of, keys))
    outcome, *verdicts = agreement.require_agreement(description, votes=[vote, *states], tidies=False)
    _compared.clear()
    _compared.update(key for key, state, verdict in zip(keys, states, verdicts) if state != REACHABLE == verdict)
    spare, others = None, []
    for key, verdict in zip(keys, verdicts):
        if verdict == FITS and spare is None and survival.survivors() == owners:
            memory = Segment((0,), _BYTE)
            memory._handle.id = key[1]
            memory.name = None
            _watched[key], spare = weakref.ref(memory), (memory, _reusable[key][2], owners)
        elif verdict != REACHABLE:
            _reusable.pop(key, None)
            others.append(key[1])
    if others and not (spare and may_wait):
        survival.collective(free, others)
        others = []
    return spare, bool(outcome), others


def free(ids, sums=None):
    """Collective, in one round, which also adds up the int64 `sums` in place."""
    _leaving.extend([(job.jobs_joined, each) for each in ids])
    terms = (None, 0) if sums is None else (sums.ctypes.data, sums.size)
    check(lib.ferry_free_unused((ctypes.c_uint64 * len(ids))(*ids), len(ids), *terms))


tidying.collector = sys.modules[__name__]
