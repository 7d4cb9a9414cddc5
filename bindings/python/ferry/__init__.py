"""One-sided remote memory that survives the loss of a node, on NumPy arrays.

    with ferry.session():
        totals = ferry.alloc((4, 4))       # every rank exposes a 4x4 array of zeros
        totals[0][1:3, :].accumulate(1.0)  # add into two rows of rank 0's
        ferry.barrier()
        print(totals[0].get())

Start the program with `ferry run --nodes N --ranks-per-node R -- python3 program.py`. Every call releases the GIL.
ferry.h says what each call guarantees.
"""

from . import linalg
from ._library import VERSION as __version__
from .agreement import agree
from .collectives import allgather, broadcast
from .contraction import einsum, sum_over
from .datasets import to_hdf5, to_zarr
from .entry import admit, catch_up, is_newcomer
from .errors import (ArgumentError, BoundsError, Conflict, DeadRank, DiskError, Error, Expelled, GaveUp, Inexact, Lost,
                     NoMemory, NotSaved, RanksFailed, StateError, TaskError, Timeout, Unprotected, Unreachable)
from .functions import elementwise, owner_of, tiles_of
from .global_array import GlobalArray, array, from_dataset, zeros
from .inputs import declare_inputs
from .job import (allreduce, barrier, failed_ranks, fence, finalize, flush, init, node_counters, node_of, session,
                  size)
from .job import public_rank as rank
from .pool import tasks
from .reading import Reading
from .remote import RemoteArray
from .request import Request, wait_all, wait_any
from .saved import SavedArray, SavedSegment
from .saves import load, open_save, save
from .segment import Segment, alloc, buffer, restore, rounded
from .signals import dead_ranks

__all__ = ["ArgumentError", "BoundsError", "DiskError", "Error", "Expelled", "GlobalArray", "Inexact", "Lost",
           "NoMemory", "RanksFailed", "Reading", "RemoteArray", "Request", "Segment", "StateError", "TaskError",
           "Timeout", "Unprotected", "Unreachable", "__version__", "agree", "alloc", "allreduce", "array", "barrier", "buffer",
           "failed_ranks", "fence", "finalize", "flush", "init", "load", "node_counters", "node_of", "rank", "restore",
           "session", "size", "tasks", "zeros"]
__all__ += ["DeadRank", "dead_ranks", "wait_all", "wait_any"]
__all__ += ["allgather", "broadcast", "rounded"]
__all__ += ["einsum", "elementwise", "owner_of", "sum_over", "tiles_of", "linalg"]
__all__ += ["GaveUp", "NotSaved", "SavedArray", "SavedSegment", "from_dataset", "open_save", "save", "to_hdf5",
            "to_zarr", "Conflict", "admit", "catch_up", "declare_inputs", "is_newcomer"]
