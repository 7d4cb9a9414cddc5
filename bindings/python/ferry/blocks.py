"""The arrays of access() and local_tiles().

Each is a copy, of which only the changed elements are put back. A block in place could not tell those from the rest. If
its node were paused and its memory taken over, its end would undo what other ranks had written since.

A copy must see the other ranks' writes, though: a store of the value that it still had would leave no trace. So it
catches up wherever ranks order their work, which is in every collective, on taking a mutex, and on reading a flag.
One that writes also does whenever NumPy uses it: see block_array.py.
"""

import contextlib

import numpy as np

from ._c import COLLECTIVES, lib, pass_on
from .attempts import Attempts
from .block_array import BlockArray, open_copies
from .errors import TIMEOUT, UNREACHABLE, check, with_message
from .patience import persist_even_without_memory
from .permuted import admit_blocks
from .read_only import read_only

FLAG_BYTES = 4096  # A longer read is taken for data. To catch up after each would fetch a block once for every tile.


@contextlib.contextmanager
def block(address, shape, dtype, write, *, patient):
    """A `patient` block waits out a silent node, and leaves it to the next fence to confirm its stores."""
    array = np.empty(shape, dtype)  # A view of it may outlast the block, so NumPy must own the memory.
    shown = array.view(BlockArray)
    if write:
        admit_blocks()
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
            open_copies[id(array)] = array
            check(beginning.repeat_while(None, *[UNREACHABLE] * patient))
            after_read(array)
            yield shown if write else read_only(array)
        finally:
            end()
    finally:
        end()  # One interruption cannot cut both short.
        if beginning.is_done and not (patient and ending.status == TIMEOUT):
            check(ending.status)


def after_read(values):
    """After a get or an atomic has fetched them."""
    if open_copies and values.nbytes <= FLAG_BYTES:
        catch_up(thorough=False, but=values)


def catch_up(*, thorough=True, but=None):
    """A block that another thread has just ended needs nothing, and one whose memory is gone keeps what it has.

    The caller's own work is done by now, so no refusal may be raised in its name: the program would do it again.
    """
    for array in [array for array in list(open_copies.values()) if array is not but]:
        persist_even_without_memory(lib.ferry_access_refresh, array.ctypes.data, thorough)


def _then_catching_up(collective):
    def call(*arguments):
        status = collective(*arguments)
        if open_copies and status not in (UNREACHABLE, TIMEOUT):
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
