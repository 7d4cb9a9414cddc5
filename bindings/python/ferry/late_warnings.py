"""An exception that says "done" comes after the work.

Every collective of the library reports what earlier writes have met. A call here may be many collectives, so it holds
those warnings until its end. What it cannot raise then is postponed: the next fence or collective reports it.
"""

import functools
import warnings
from typing import Callable, TypeVar, cast

from ._c import COLLECTIVES, lib, on_unheard_status
from .errors import (INEXACT, OK, RANKS_FAILED, UNPROTECTED, Inexact, Lost, NotSaved, RanksFailed, TaskError,
                     Unprotected, class_of, held, status_of, with_message)

Call = TypeVar("Call", bound=Callable)
_postponed: dict = {}  # By class: what the library has reported, and the program has not heard of.


def after_the_work(call: Call) -> Call:
    """Decorates a call of several steps. Only the outermost raises."""
    @functools.wraps(call)
    def whole(*arguments, **options):
        if held.warnings is not None:
            return call(*arguments, **options)
        met = {}
        try:
            held.warnings = met
            result = call(*arguments, **options)
            worst = met.pop(Lost, None) or (death() if met.get(RanksFailed) else met.pop(Inexact, None))
        except Lost:
            met.pop(Lost, None)
            raise
        finally:
            held.warnings = None
            for kind in met.keys() - {Unprotected, RanksFailed}:  # The library repeats the one, and the other stays due.
                postpone(met[kind])
        if worst:
            worst.result = result
            raise worst
        if Unprotected in met:
            warnings.warn(met[Unprotected], stacklevel=2)
        return result
    return cast(Call, whole)


def death():
    """Tells of the failures that own_work.py has found to matter."""
    lib.ferry_tell_of_failures()
    failed = [rank for rank in range(lib.ferry_size()) if lib.ferry_rank_failed(rank)]
    who = f"the ranks {failed} have failed" if failed else "ranks have failed, and come back"
    return RanksFailed(f"{who}. If ranks have work of their own, the arrays may lack theirs: catch ferry.RanksFailed, and "
                       "finish it, and the rest of this statement. If all work goes through pools and calls on global "
                       "arrays, pass carry_on=True to ferry.session(), or set FERRY_CARRY_ON=on")


def as_the_program(function, *arguments):
    """Inside such a call, runs a function of the program's that may write, and make collectives. Those tell of a death
    as they would outside, and the call's next round counts as its first."""
    met = held.warnings
    try:
        held.warnings = None
        return function(*arguments)
    finally:
        held.warnings = met
        met.pop(RanksFailed, None)


def stop_for_a_death(unfinished):
    """Inside such a call, whose further steps would build on what a dead rank may have left undone."""
    if held.warnings.get(RanksFailed):
        raise held.warnings.pop(Lost, None) or RanksFailed(f"{unfinished}, since {death()}")


def hold(warning):
    """Inside such a call. Gives the result of the step that raised the warning."""
    held.warnings[type(warning)] = type(warning)(*warning.args)
    return warning.result


def postpone(warning):
    _postponed[type(warning)] = type(warning)(*warning.args)


def with_postponed(status, outranked=(OK, UNPROTECTED)):
    """The status of a fence or collective, had the library kept those warnings itself."""
    for kind in TaskError, Lost, Inexact:
        if status in outranked and (warning := _postponed.pop(kind, None)):
            return with_message(status_of(warning), str(warning))
    return status


def _keep_unheard(status):
    """Failed ranks cannot be reported again, as the other ranks may have heard. So they are passed over."""
    kind = class_of(status)
    if kind in (Inexact, Lost, TaskError):
        postpone(kind(with_message(status).message))
    if kind in (RanksFailed, NotSaved, TaskError):
        lib.ferry_pass_over(False)


on_unheard_status.append(_keep_unheard)


def _reporting_postponed(call):
    return lambda *arguments: with_postponed(call(*arguments))


def _after_unheard_failure(collective):
    """TaskError from a collective says that it was not entered, as when it has ended the pool itself."""
    def call(*arguments):
        if failure := _postponed.pop(TaskError, None):
            raise failure
        return collective(*arguments)
    return call


def _reporting_loss_if_refused(save):
    """As in the library, a loss comes before the refusal of a save, which then stays due."""
    def call(*arguments):
        status = save(*arguments)
        if class_of(status) is not NotSaved or not (loss := _postponed.pop(Lost, None)):
            return status
        lib.ferry_refuse_next_save()
        return with_message(status_of(loss), str(loss))
    return call


def _finalize(call=lib.ferry_finalize):
    """There is no later call, so a loss comes before any warning, and an inexact sum before failed ranks, as in C."""
    status = with_postponed(call(), (OK, UNPROTECTED, INEXACT, RANKS_FAILED))
    if lib.ferry_rank() < 0:
        _postponed.clear()
    return status


# After a save, Lost would say that nothing was saved.
for _name in {*COLLECTIVES, "fence", "tasks_end"} - {"finalize", "save", "save_all", "tasks_begin"}:
    setattr(lib, "ferry_" + _name, _reporting_postponed(getattr(lib, "ferry_" + _name)))
for _name in {*COLLECTIVES} - {"finalize"}:
    setattr(lib, "ferry_" + _name, _after_unheard_failure(getattr(lib, "ferry_" + _name)))
for _name in "ferry_save", "ferry_save_all":
    setattr(lib, _name, _reporting_loss_if_refused(getattr(lib, _name)))
lib.ferry_finalize = _finalize
