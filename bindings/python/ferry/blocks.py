"""The arrays of access() and local_tiles().

Each is a copy, of which only the changed elements are put back. A block in place could not tell those from the rest. If
its node were paused and its memory taken over, its end would undo what other ranks had written since.

A copy must see the other ranks' writes, though: a store of the value that it still had would leave no trace. So it
catches up wherever ranks order their work, which is in every collective, on taking a mutex, and on reading a flag.
It also does whenever NumPy uses it: see block_array.py.
"""

import contextlib
import contextvars

import numpy as np

from ._c import COLLECTIVES, lib, pass_on
from .attempts import Attempts
from .block_array import BlockArray
from .catching_up import Copy, after_read, catch_up, open_copies
from .errors import TIMEOUT, UNREACHABLE, check, with_message
from .permuted import admit_blocks
from .read_only import read_only

_orders_work = contextvars.ContextVar("orders_work", default=True)


@contextlib.contextmanager
def block(address, shape, dtype, write, *, patient):
    """A `patient` block waits out a silent node, and leaves it to the next fence to confirm its stores."""
    array = np.empty(shape, dtype)  # A view of it may outlast the block, so NumPy must own the memory.
    shown = (array if write else read_only(array)).view(BlockArray)
    if write:
        admit_blocks()
    copy = Copy(array, address.segment.id)
    beginning = Attempts(lib.ferry_access_begin_copy, address, array.nbytes, array.itemsize or 1, bool(write),
                         array.ctypes.data)
    ending = Attempts(lib.ferry_access_end, array.ctypes.data)

    def end():
        if beginning.is_done:
            ending.repeat_while(None, UNREACHABLE)
        read_only(array)
        shown.flags.writeable = False
        open_copies.pop(id(array), None)

    try:
        try:
            open_copies[id(array)] = copy
            check(beginning.repeat_while(None, *[UNREACHABLE] * patient))
            after_read(array)
            yield shown
        finally:
            end()
    finally:
        end()  # One interruption cannot cut both short.
        if beginning.is_done and not (patient and ending.status == TIMEOUT):
            check(ending.status)
    copy.raise_failure()  # A plain view may have shown old values.


def without_catching_up(collective, *arguments, **options):
    """For a collective that follows another with nothing of the program's between, and so orders no writes."""
    context = contextvars.copy_context()
    context.run(_orders_work.set, False)
    return context.run(collective, *arguments, **options)


def _then_catching_up(collective):
    def call(*arguments):
        status = collective(*arguments)
        if open_copies and _orders_work.get() and status not in (UNREACHABLE, TIMEOUT):
            status = with_message(status)
            try:
                catch_up()
            except BaseException:
                pass_on(status)
                raise
        return status
    return call


for _name in {*COLLECTIVES, "tasks_end"} - {"finalize"}:
    setattr(lib, "ferry_" + _name, _then_catching_up(getattr(lib, "ferry_" + _name)))
