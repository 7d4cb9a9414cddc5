"""Lets mpi4py's messages move on while a rank waits in ferry.

The library calls MPI itself: a callback into Python would wait for the interpreter's lock, and swallow Ctrl-C.
"""

from __future__ import annotations

import ctypes
import sys

from ._c import lib

lib.ferry_keep_mpi_moving.argtypes = [ctypes.c_void_p] * 4 + [ctypes.c_int]
lib.ferry_keep_mpi_moving.restype = None


def keep_moving(comm: object) -> None:
    """Does nothing unless the communicator is mpi4py's. ferry_mpi.h says which threads may call MPI."""
    mpi = sys.modules.get("mpi4py.MPI")
    if mpi is None or not isinstance(comm, mpi.Comm) or mpi.Query_thread() == mpi.THREAD_SERIALIZED:
        return
    calls = ctypes.CDLL(mpi.__file__)  # It finds those of the MPI that mpi4py is linked with.
    is_main = None if mpi.Query_thread() == mpi.THREAD_MULTIPLE else calls.MPI_Is_thread_main
    world = mpi.COMM_WORLD
    lib.ferry_keep_mpi_moving(calls.MPI_Iprobe, calls.MPI_Finalized, is_main, mpi._handleof(world), world.rank)
