"""Tasks that count exactly once, whoever fails."""

from __future__ import annotations

import contextlib
import ctypes
import threading
from typing import Any, Callable, Iterator, Mapping, Sequence

from . import _c, entry, job, own_work, survival, unused
from ._c import AGAINST, lib
from .agreement import require_agreement
from .bad_calls import refused_together
from .errors import OK, Error, Inexact, Lost, RanksFailed, StateError, TaskError, check, class_of, held
from .global_array import GlobalArray
from .late_warnings import death, postpone, with_postponed
from .patience import persist
from .segment import Segment

_BEHIND = 2  # From ferry_place_at_entry.


@refused_together
def tasks(count: int, outputs: Sequence[GlobalArray | Segment] = (), progress: Callable | None = None, *,
          admit: Mapping[str, Any] | None = None) -> Pool:
    """Collective. Shares out the numbers below `count`: `for task in ferry.tasks(count, outputs=[a]):`.

    What a failed rank left unfinished is given to another, and each accumulate into the outputs still counts once. For
    that a task must make the same accumulates, in the same order, each time that it is run. Inside the loop the outputs
    take nothing but accumulates, and no collective may be called. After it the sums are complete, and visible. Any
    number of threads may each run a loop over the same pool.

    A loop that is left early, by `break` or an exception, hands its task back, and the outputs refuse its thread's
    accumulates. The rank's next collective then waits until the others have finished, and raises TaskError if all of
    them left too.

    With `progress=tqdm`, one rank shows how many tasks the whole job has begun. Anything else will do that takes
    `total=`, and gives an object with `update(steps)` and `close()`.

    With the items of an entry point in `admit`, newcomers join the pool for as long as it lasts: see ferry.admit().
    """
    count, admit = _c.integer(count, ctypes.c_int64), None if admit is None else dict(**admit)
    segments = [output._segment if isinstance(output, GlobalArray) else output for output in outputs]
    if not all(isinstance(segment, Segment) for segment in segments):
        raise TypeError("a pool's outputs must be global arrays or whole segments")
    handles = (_c.Handle * len(segments))(*(segment._handle for segment in segments))
    if held.warnings is None and (place := lib.ferry_place_at_entry()) != _BEHIND:
        _prepare(has_entry_point=admit is not None, follows_entry_point=bool(place))
    if admit is not None:  # Inexact cannot wait for the pool's end, where no rank that has heard of it may be left.
        survival.collective(entry.admit_before_pool, admit)
    handle = _c.Handle()
    try:
        survival.collective(lambda: check(lib.ferry_tasks_begin(count, handles, len(handles), handle)))
    except Inexact as warning:  # The pool's end raises it.
        postpone(warning)
    except Exception:
        if handle.id:  # It was only a warning, which every rank has got. But nobody will be given this pool.
            lib.ferry_tasks_stop(handle)
            kind = class_of(persist(lib.ferry_tasks_end, handle))
            if kind is RanksFailed:
                survival.pass_over()
            elif kind is Inexact:
                postpone(Inexact(Inexact.__doc__))
        raise
    pool = Pool(handle)
    if progress is not None and job.rank() in survival.survivors()[:1]:
        pool._bar = progress(total=count)
    return pool


def _prepare(*, has_entry_point: bool, follows_entry_point: bool) -> None:
    """Collective. Tasks may read what a dead rank should have written, and a pool allows no other collective."""
    before = survival.survivors()
    try:
        if follows_entry_point:  # Newcomers get the arrays that there were then.
            require_agreement("tasks", tidies=False)
        else:
            unused.agree_and_free("tasks")
    except RanksFailed as failure:
        raise RanksFailed(f"the pool has not been begun, since {failure}") from None
    except Inexact as warning:
        postpone(warning)
    except Lost as warning:
        if not has_entry_point or survival.survivors() != before:  # The program must still find that rank failed.
            raise
        postpone(warning)  # The entry point raises it.
    if follows_entry_point:
        check(lib.ferry_stay_at_entry())


class Pool:
    """What `tasks` gives. The library's pool is ended by the first loop that runs out, or by the next collective."""

    def __init__(self, handle: _c.Handle) -> None:
        self._handle = handle
        self._lock = threading.RLock()  # Guards the handle and all that follows. No signal can keep it from its release.
        self._changed = threading.Condition(self._lock)
        self._asking: set[threading.Thread] = set()  # Those that are in ferry_tasks_next.
        self._holders: set[threading.Thread] = set()  # Those that have a task.
        self._is_ending = False  # Or it has ended, and then it has no handle.
        self._failure: Error | None = None  # Of the end, which every thread's loop must raise.
        self._has_work_beside = False  # Whether this rank has written outside its tasks.
        self._bar, self._shown = None, 0
        _c.open_pools.append(self)

    def __iter__(self) -> Iterator[int]:
        """A generator, since Python closes one as soon as its loop is left. That must not take a collective."""
        me = threading.current_thread()
        if me in self._holders:
            raise StateError("an earlier loop over this pool still has a task: close() its iterator first")
        try:
            while (task := self._next(me)) >= 0:
                yield task
                if threading.current_thread() is not me:
                    raise StateError("each thread needs a loop of its own over the pool")
        finally:
            with self._lock:
                self._stop_asking(me)  # An interruption may have kept _next from that.
                if me in self._holders and me is threading.current_thread():
                    self._holders.remove(me)
                    lib.ferry_tasks_give_back(self._handle)
        with self._lock:
            self._end(may_tell=held.warnings is None)
            if self._failure:
                raise self._failure
        check(with_postponed(OK))  # What an interrupted end has met.

    def _next(self, me: threading.Thread) -> int:
        task = ctypes.c_int64(-1)
        with self._lock:
            if self._is_ending:
                return -1
            self._holders.add(me)
            self._asking.add(me)
        try:
            with contextlib.suppress(TaskError):  # It comes in place of -1, and again from the end.
                check(persist(lib.ferry_tasks_next, self._handle, task))
        finally:
            with self._lock:
                self._stop_asking(me)
        with self._lock:
            if task.value < 0:
                self._holders.discard(me)
            self._show_progress()
        return task.value

    def _stop_asking(self, me: threading.Thread) -> None:
        self._asking.discard(me)
        self._changed.notify_all()

    def _show_progress(self) -> None:
        if self._bar is not None:
            report = _c.TasksReport(ctypes.sizeof(_c.TasksReport))
            check(lib.ferry_tasks_progress(self._handle, report))
            self._bar.update(report.claimed - self._shown)
            self._shown = report.claimed

    def _end(self, *, may_tell: bool = False) -> None:
        """It makes the writes beside the pool visible, so it tells of a death that may have cut those short. But if any
        rank ends it inside another collective, it leaves that to the other."""
        self._changed.wait_for(lambda: not self._asking)
        self._is_ending = True
        if not self._handle.id:
            return
        self._holders.clear()
        try:
            try:
                if wishes := may_tell and self._has_work_beside and own_work.matters():
                    own_work.before_telling_call()
                lib.ferry_swap_wish(wishes if may_tell else AGAINST)
                try:
                    check(persist(lib.ferry_tasks_end, self._handle))
                finally:
                    must_tell = lib.ferry_swap_wish(AGAINST)
            except RanksFailed:
                survival.pass_over()
                check(with_postponed(OK))
                if must_tell:
                    raise death() from None
        except Error as failure:
            self._failure = failure
            raise
        finally:
            if self._failure or not self._is_open():  # An end that has timed out may be interrupted.
                self._handle = _c.Handle()
                _c.open_pools[:] = [pool for pool in _c.open_pools if pool is not self]
            bar, self._bar = self._bar, None
            if bar is not None:
                bar.close()

    def _is_open(self) -> bool:
        return lib.ferry_tasks_progress(self._handle, _c.TasksReport(ctypes.sizeof(_c.TasksReport))) == OK

    def unwatch(self) -> None:
        """For tasks whose compiled code calls ferry itself, and looks at every status: see ferry_tasks_unwatch in ferry.h.
        Without it, any failure of such a call fails the pool. This package's own calls raise, and never do."""
        check(lib.ferry_tasks_unwatch(self._handle))

    def run_ahead(self, depth: int) -> Pool:
        """Lets each thread go on while the writes of so many of its tasks are under way: see ferry_tasks_run_ahead in
        ferry.h. Gives the pool, as in `for task in ferry.tasks(count, [a]).run_ahead(64):`."""
        check(lib.ferry_tasks_run_ahead(self._handle, _c.integer(depth, ctypes.c_int)))
        return self

    def close(self) -> None:
        """Collective. Ends the pool, unless it has ended."""
        self._close()
        check(with_postponed(OK))

    def _close(self) -> None:
        """Also on behalf of another collective, which is not done yet and so must not raise Inexact or Lost."""
        with self._lock:
            if any(holder.is_alive() and holder is not threading.current_thread() for holder in self._holders):
                raise StateError("another thread is still in a loop over the pool")
            unnoticed = bool(self._holders)
            try:
                self._end()
            except Inexact as warning:
                postpone(warning)
            except Lost as warning:
                postpone(warning)
                survival.pass_over()  # The sums may be incomplete, so no save may come before the news of that.
        if unnoticed:  # Whatever it has added since was taken for a part of that task.
            raise StateError("a loop over the pool was neither finished nor closed, so the sums are not to be trusted")
