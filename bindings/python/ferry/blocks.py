"""The arrays of access() and local_tiles().

Each is a copy, of which only the changed elements are put back. A block in place could not tell those from the rest. If
its node were paused and its memory taken over, its end would undo what other ranks had written since.

A copy must see the other ranks' writes, though: a store of the value that it still had would leave no trace. So it
catches up wherever ranks order their work, which is in every collective and on taking a mutex.
"""

import contextlib

import numpy as np

from ._c import COLLECTIVES, lib
from .attempts import Attempts
from .errors import TIMEOUT, UNREACHABLE, NoMemory, check, class_of, with_message
from .patience import persist
from .read_only import read_only

_open: dict = {}  # By id: the arrays of open accesses, which the library may still write to.


@contextlib.contextmanager
def block(address, shape, dtype, write, *, patient):
    """A `patient` block waits out a silent node, and leaves it to the next fence to confirm its stores."""
    array = np.empty(shape, dtype)  # A view of it may outlast the block, so NumPy must own the memory.
    beginning = Attempts(lib.ferry_access_begin_copy, address, array.nbytes, array.itemsize or 1, bool(write),
                         array.ctypes.data, may_give_up=True)
    ending = Attempts(lib.ferry_access_end, array.ctypes.data, may_give_up=True)
    try:
        _open[id(array)] = array
        check(beginning.repeat_while(None, *[UNREACHABLE] * patient))
        yield array if write else read_only(array)
    finally:
        if beginning.is_done:
            ending.insist_while(None, UNREACHABLE)
        read_only(array)
        _open.pop(id(array), None)
        if beginning.is_done and not (patient and ending.status == TIMEOUT):
            check(ending.status)


def catch_up():
    """A block that another thread has just ended needs nothing, and one whose memory is gone keeps what it has."""
    for array in list(_open.values()):
        if class_of(status := persist(lib.ferry_access_refresh, array.ctypes.data)) is NoMemory:
            check(status)


def _then_catching_up(collective):
    def call(*arguments):
        status = collective(*arguments)
        if _open and status not in (UNREACHABLE, TIMEOUT):
            status = with_message(status)
            catch_up()
        return status
    return call


for _name in {*COLLECTIVES, "tasks_end"} - {"finalize"}:
    setattr(lib, "ferry_" + _name, _then_catching_up(getattr(lib, "ferry_" + _name)))
