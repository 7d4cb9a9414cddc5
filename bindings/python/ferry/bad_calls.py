"""Collective calls whose arguments do not fit their parameters, so that Python refuses them before their first line."""

import functools
import inspect
from typing import Any, Callable, TypeVar, cast

from . import job
from .opening import checking_arguments

Call = TypeVar("Call", bound=Callable[..., Any])


def refused_together(call: Call) -> Call:
    """The other ranks hear of such a call as of any bad argument. It must be the function's innermost decorator."""
    parameters = inspect.signature(call).parameters

    @functools.wraps(call)
    def entered(*arguments: Any, **options: Any) -> Any:
        try:
            return call(*arguments, **options)
        except TypeError as error:
            if error.__traceback__ and error.__traceback__.tb_next:  # The function has begun.
                raise
            if "group" not in parameters:
                with checking_arguments():
                    raise
            if len(arguments) >= len(parameters) or options.keys() - parameters.keys():
                raise  # The stray argument may be meant as the group, so nobody knows who else has made the call.
            with job.reading_arguments(job.members_of(options.get("group")), job.MISTAKES):
                raise
    return cast(Call, entered)
