"""The arrays of access() and local_tiles().

A block is a get at its beginning and a put at its end, and its array is a plain copy. It owns its bytes meanwhile: if
anybody else has changed them, its end raises Conflict. The library compares and stores each piece in one step, and
keeps the rank's own transfers in order with the block (src/lib/rma/block.h).
"""

import contextlib
import contextvars
import ctypes
import logging
from typing import Any, Callable, Iterator

import numpy as np

from . import eras
from ._c import COLLECTIVES, Address, lib, pass_on
from .attempts import Attempts
from .errors import OK, UNPROTECTED, UNREACHABLE, ArgumentError, Conflict, GaveUp, Lost, check, with_message
from .lost_stores import Loan, for_reading
from .patience import persist_even_without_memory
from .read_only import freeze

ADVICE = ("another rank has written these elements while a block had them open, so the block's values may be old and "
          "its stores missing. Read shared elements with get(), and add to them with accumulate(); or end the block "
          "before others write. A block that only reads may ask for snapshot=True")

# By the array's address: what the library may still write to, and the segment's id.
open_blocks: dict[int, tuple[np.ndarray, ctypes.c_int, int]] = {}
_orders_work = contextvars.ContextVar("orders_work", default=True)


@contextlib.contextmanager
def block(address: Address, shape: tuple[int, ...], dtype: np.dtype, write: bool, *,
          patient: bool) -> Iterator[np.ndarray]:
    """The end always waits out a silent node, and so does the beginning of a `patient` block."""
    copy, conflict = np.empty(shape, dtype), ctypes.c_int(0)  # A view may outlast the block, so NumPy owns the memory.
    loan = Loan(copy)
    array = loan.array()
    start = copy.ctypes.data
    beginning = Attempts(lib.ferry_block_begin, address, array.nbytes, bool(write), start, conflict)
    ending = Attempts(lib.ferry_access_end, start)
    is_outranked = False

    def end() -> None:
        if beginning.is_done:
            eras.note_write()
            ending.repeat_while(None, UNREACHABLE)
            eras.note_write()
        freeze(array)
        if write and beginning.is_done:
            loan.end(array)
        open_blocks.pop(start, None)

    try:
        try:
            open_blocks[start] = array, conflict, address.segment.id
            check(beginning.repeat_while(None, *[UNREACHABLE] * patient))
            yield array if write else freeze(array)
        finally:
            end()
    except BaseException as error:
        is_outranked = _outranks_a_conflict(error)
        raise
    finally:
        end()  # One interruption cannot cut both short.
        if beginning.is_done:
            check(ending.status)
        if conflict and is_outranked:
            logging.getLogger("ferry").warning("ferry: rank %d has also met a conflict: %s", lib.ferry_rank(), ADVICE)
        elif conflict:
            raise Conflict(ADVICE)


def _outranks_a_conflict(error: BaseException) -> bool:
    """A program that tries again after Conflict would never hear of these. But an exit must not pass for a success."""
    if isinstance(error, SystemExit):
        return error.code not in (None, 0)
    return isinstance(error, (KeyboardInterrupt, Lost, GaveUp))


@contextlib.contextmanager
def snapshot(get: Callable[[], Any], write: bool) -> Iterator[np.ndarray]:
    """A block that owns nothing.

    `snapshot=True` lets others write meanwhile, and saves the round trip at a block's end. It is off because stale
    values then raise nothing. Pass it if the values from the beginning will do. See journal/python-blocks.md.
    """
    if write:
        raise ArgumentError("a snapshot is never put back, so it cannot be written: leave out snapshot=True")
    yield for_reading(get())


def detached(array: np.ndarray) -> np.ndarray:
    """For a write in several steps. Each shows in the open blocks, and must not change what the next one sends."""
    is_in_a_block = any(np.may_share_memory(array, copy) for copy, *_ in list(open_blocks.values()))
    return array.copy() if is_in_a_block else array


def without_checking(collective: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    """For a collective that follows another with nothing of the program's between, and so orders no writes."""
    context = contextvars.copy_context()
    context.run(_orders_work.set, False)
    return context.run(collective, *arguments, **options)


def check_blocks(segment: int | None = None) -> None:
    """Those of one segment, or all. A loop that waits for its block to change would never get to the end, so a conflict
    is also logged."""
    for start, (_, conflict, its_segment) in list(open_blocks.items()):
        if not conflict and segment in (None, its_segment):
            persist_even_without_memory(lib.ferry_block_check, start)  # If its memory is lost, its end says so.
            if conflict:
                logging.getLogger("ferry").warning("ferry: rank %d will raise Conflict: %s", lib.ferry_rank(), ADVICE)


def _then_checking(collective: Callable[..., int]) -> Callable[..., int]:
    """A write that a collective has made visible is a conflict, even if it is undone before the block ends."""
    def call(*arguments: Any) -> int:
        status = collective(*arguments)
        if open_blocks and _orders_work.get() and (status == OK or status >= UNPROTECTED):
            status = with_message(status)
            try:
                check_blocks()
            except BaseException:
                pass_on(status)
                raise
        return status
    return call


for _name in {*COLLECTIVES, "tasks_end"} - {"finalize"}:
    setattr(lib, "ferry_" + _name, _then_checking(getattr(lib, "ferry_" + _name)))
