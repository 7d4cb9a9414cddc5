"""How a rank fails while its process lives on, as after an exception in session().

Its calls are refused at once. The other ranks hear of it a moment later, since their exit may end the whole job, and
this process should have told its own error by then. Most processes are gone before that.
"""

import atexit
import os
import sys
import threading
import time

from . import _c
from ._c import lib

GRACE_SECONDS = 1

_lock = threading.Lock()
_failed_in = None  # The id of this process, from fail() until it has left the job. A child is in no job.


@atexit.register
def _blame_tasks() -> None:
    """A loop cannot tell a `break` from the exception that goes on to end its rank."""
    for pool in list(_c.open_pools):
        lib.ferry_tasks_revoke_give_backs(pool._handle)


def fail(*, by_exit):
    """`by_exit` is for a process whose exit waits for the others, as MPI_Finalize does."""
    global _failed_in
    if lib.ferry_rank() < 0:
        return
    _blame_tasks()
    lib.ferry_fail()
    _failed_in = os.getpid()
    timer = threading.Timer(GRACE_SECONDS, leave)
    timer.daemon = True
    timer.start()
    atexit.register(timer.join)
    atexit.register(timer.cancel)
    if by_exit:
        atexit.register(leave)


def leave():
    """Whether the rank had failed, and has now left."""
    global _failed_in
    if _failed_in != os.getpid():
        return False
    with _lock:
        if _failed_in is not None:
            earlier = _calls_under_way()  # Later ones are refused at the door, so they need not end.
            while earlier := earlier & _calls_under_way():
                time.sleep(0.01)
            _c.open_pools.clear()
            lib.ferry_finalize()
            _failed_in = None
    return True


def _calls_under_way():
    """Where each thread is that may be in the library. Only this package calls it, and weakref on its behalf."""
    frames = ((frame, frame.f_globals.get("__name__", "")) for frame in sys._current_frames().values())
    return {(frame, frame.f_lasti) for frame, module in frames
            if module != __name__ and module.startswith(("ferry.", "weakref"))}
