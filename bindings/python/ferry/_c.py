"""ferry.h in ctypes, which releases the GIL for the length of each call."""

import ctypes
import itertools
import operator
import os
import pathlib
from ctypes import POINTER, Structure, c_char_p, c_double, c_int, c_int64, c_size_t, c_uint64, c_void_p

import numpy as np

from ._library import PATH
from .ctrl_c import hear_ctrl_c

lib = ctypes.CDLL(str(pathlib.Path(__file__).parent / PATH))

DIMENSIONS = 8
TYPES = [np.dtype(name) for name in ("int32", "int64", "float32", "float64", "complex64", "complex128")]
INT64, SUM, MAX = 1, 0, 2  # A ferry_type, and two of ferry_reduction.


def path(name):
    """C would stop at a null byte, and so use another folder."""
    if b"\0" in (encoded := os.fsencode(name)):
        raise ValueError("a path cannot hold a null byte")
    return encoded


def integer(value, ctype=ctypes.c_int):
    """ctypes would silently keep the low bits of one that does not fit."""
    value = operator.index(value)
    if ctype(value).value != value:
        raise OverflowError(f"{value} does not fit into {ctypes.sizeof(ctype)} bytes")
    return value


def type_of(dtype):
    if dtype not in TYPES:
        raise TypeError(f"ferry computes on {', '.join(map(str, TYPES))}, and not on {dtype}")
    return TYPES.index(dtype)


def choice(name, names):
    if name not in names:
        raise ValueError(f"expected one of {', '.join(names)}, and not {name!r}")
    return names.index(name)


def array_at(address, shape, dtype):
    """An array over memory that it does not own. Its `base` lives as long as any view of it."""
    nbytes = int(np.prod(shape)) * dtype.itemsize
    return np.ndarray(shape, dtype, (ctypes.c_char * nbytes).from_address(address or 0))


class Handle(Structure):
    """A ferry_segment or a ferry_request."""
    _fields_ = [("id", c_uint64)]


class Address(Structure):
    _fields_ = [("segment", Handle), ("rank", c_int), ("offset", c_size_t)]


class Addresses(Structure):
    _fields_ = [("segment", Handle), ("ranks", c_void_p), ("offsets", c_void_p), ("count", c_size_t)]


class Shape(Structure):
    _fields_ = [("dimensions", c_int)] + [(name, c_size_t * DIMENSIONS)
                                          for name in ("count", "local_stride", "remote_stride")]


class AllocOptions(Structure):
    _fields_ = [("size", c_size_t), ("unmirrored", c_int), ("sums", c_int), ("quantum", c_double)]


SUMS = ("serial", "exact", "relaxed")


class Saved(Structure):
    _fields_ = [("ranks", c_int), ("segments", c_int), ("state", c_void_p), ("state_bytes", c_size_t)]


COUNTERS = ("agent_cpu_ns", "requests_served", "bytes_sent", "cache_hits", "cache_misses", "merges", "retries",
            "failovers", "shards_at_risk", "bytes_received")


class Counters(Structure):
    _fields_ = [("size", c_size_t)] + [(name, c_uint64) for name in COUNTERS]


class TasksReport(Structure):
    _fields_ = [("size", c_size_t), ("claimed", c_int64), ("repeated", c_int64), ("waited_ns", c_uint64)]


TakeState = ctypes.CFUNCTYPE(c_int, c_void_p, c_size_t, c_int, c_void_p, c_size_t)
Allgather = ctypes.CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_size_t)
Broadcast = ctypes.CFUNCTYPE(c_int, c_void_p, c_void_p, c_size_t, c_int)


class Bootstrap(Structure):
    _fields_ = [("size", c_size_t), ("rank", c_int), ("ranks", c_int), ("context", c_void_p),
                ("allgather", Allgather), ("broadcast", Broadcast)]


_handle, _shape, _pointer = POINTER(Handle), POINTER(Shape), POINTER(c_void_p)
_PARAMETERS = {
    "init": [],
    "init_with": [POINTER(Bootstrap)],
    "finalize": [],
    "fail": [],
    "rank": [],
    "own_rank": [],
    "signs_and_news": [],
    "report_again": [],
    "swap_wish": [c_int],
    "place_at_entry": [],
    "stay_at_entry": [],
    "size": [],
    "node_of": [c_int],
    "alloc": [c_size_t, POINTER(AllocOptions), _handle],
    "alloc_group": [POINTER(c_int), c_int, c_size_t, POINTER(AllocOptions), _handle],
    "alloc_typed": [POINTER(c_int), c_int, c_uint64, c_size_t, POINTER(AllocOptions), _handle],
    "restore_typed": [c_uint64, c_char_p, _handle],
    "settle": [],
    "was_only_queued": [],
    "has_given_up": [],
    "lacks_part": [Handle, c_int],
    "free": [Handle],
    "free_unused": [POINTER(c_uint64), c_size_t, c_void_p, c_size_t],
    "size_if_whole": [],
    "save": [Handle, c_char_p],
    "restore": [c_char_p, _handle],
    "save_all": [_handle, c_int, c_char_p, c_size_t, c_char_p],
    "refuse_next_save": [],
    "pass_over": [c_int],
    "tell_of_failures": [],
    "went_without": [c_int, c_int],
    "admit_in_passing": [_handle, c_int, c_char_p, c_size_t],
    "admit": [_handle, c_int, c_char_p, c_size_t],
    "catch_up": [c_char_p, POINTER(POINTER(Saved))],
    "is_newcomer": [],
    "declare_inputs": [POINTER(c_char_p), c_int],
    "offer_states": [TakeState],
    "before_exit": [ctypes.CFUNCTYPE(None)],
    "saved_open": [c_char_p, c_int, POINTER(POINTER(Saved))],
    "saved_restore": [POINTER(Saved), c_int, _handle],
    "saved_size": [POINTER(Saved), c_int, c_int, POINTER(c_size_t)],
    "saved_options": [POINTER(Saved), c_int, POINTER(AllocOptions)],
    "saved_read": [POINTER(Saved), c_int, c_int, c_size_t, c_void_p, c_size_t],
    "saved_missed": [POINTER(Saved)],
    "saved_close": [POINTER(Saved)],
    "tasks_begin": [c_int64, _handle, c_int, _handle],
    "tasks_next": [Handle, POINTER(c_int64)],
    "tasks_give_back": [Handle],
    "tasks_revoke_give_backs": [Handle],
    "tasks_stop": [Handle],
    "tasks_progress": [Handle, POINTER(TasksReport)],
    "tasks_end": [Handle],
    "tasks_unwatch": [Handle],
    "tasks_run_ahead": [Handle, c_int],
    "seal": [Handle],
    "seal_firmly": [Handle],
    "unseal": [Handle],
    "accumulate_begin": [Handle],
    "accumulate_end": [Handle],
    "segment_size": [Handle, c_int, POINTER(c_size_t)],
    "segment_name": [Handle, c_char_p],
    "round": [c_void_p, c_size_t, c_int, c_double],
    "buffer_alloc": [c_size_t, _pointer],
    "buffer_free": [c_void_p],
    "fill": [Address, c_size_t, c_int, c_void_p, _handle],
    "put_strided": [Address, c_void_p, _shape, _handle],
    "get_strided": [c_void_p, Address, _shape, _handle],
    "accumulate_strided": [Address, c_void_p, _shape, c_int, c_void_p, _handle],
    "combine_strided": [Address, c_void_p, _shape, c_int, c_int, _handle],
    "combine_vector": [Address, c_void_p, c_size_t, c_int, c_int, _handle],
    "gather": [c_void_p, Addresses, c_size_t],
    "scatter": [Addresses, c_void_p, c_size_t],
    "scatter_accumulate": [Addresses, c_void_p, c_int, c_void_p],
    "scatter_combine": [Addresses, c_void_p, c_int, c_int],
    "scatter_rows": [Addresses, c_void_p, c_size_t, c_int, c_int, c_void_p],
    "put_vector": [Address, c_void_p, c_size_t, _handle],
    "get_vector": [Address, c_void_p, c_size_t, _handle],
    "accumulate_vector": [Address, c_void_p, c_size_t, c_int, c_void_p, _handle],
    "fetch_add": [Address, c_int, c_int64, c_void_p, _handle],
    "swap": [Address, c_int, c_int64, c_void_p, _handle],
    "compare_swap": [Address, c_int, c_int64, c_int64, c_void_p, _handle],
    "wait": [_handle],
    "wait_any": [POINTER(c_uint64), c_int, POINTER(c_int)],
    "wait_all": [POINTER(c_uint64), c_int, POINTER(c_int)],
    "wait_until": [Address, c_int, c_int, c_int64, c_int, c_double, POINTER(c_int64)],
    "put_signal_strided": [Address, c_void_p, _shape, Address, c_int64, c_int],
    "rank_dead": [c_int],
    "test": [_handle, POINTER(c_int)],
    "abandon": [_handle],
    "flush": [c_int],
    "fence": [],
    "barrier": [],
    "allreduce": [c_void_p, c_size_t, c_int, c_int],
    "barrier_group": [POINTER(c_int), c_int],
    "allreduce_in_passing": [c_void_p, c_size_t, c_int, c_int],
    "allreduce_group": [POINTER(c_int), c_int, c_void_p, c_size_t, c_int, c_int],
    "allreduce_typed": [POINTER(c_int), c_int, ctypes.c_uint64, c_void_p, c_size_t, c_int, c_int],
    "broadcast_typed": [POINTER(c_int), c_int, ctypes.c_uint64, c_void_p, c_size_t, c_int],
    "allgather_typed": [POINTER(c_int), c_int, ctypes.c_uint64, c_void_p, c_void_p, c_size_t],
    "rank_failed": [c_int],
    "block_begin": [Address, c_size_t, c_int, c_void_p, POINTER(c_int)],
    "block_check": [c_void_p],
    "map_again": [c_void_p, c_void_p, c_size_t],
    "access_begin": [Address, c_size_t, c_int, _pointer],
    "access_end": [c_void_p],
    "pointer": [Address, _pointer],
    "lock": [Address],
    "try_lock": [Address, POINTER(c_int)],
    "unlock": [Address],
    "node_counters": [POINTER(Counters)],
}
lib.ferry_unwatched.restype = c_void_p
for _name, _parameters in _PARAMETERS.items():
    if _twin := lib.ferry_unwatched(_name.encode()):  # This package raises every error, so no pool need watch its calls.
        setattr(lib, "ferry_" + _name, ctypes.CFUNCTYPE(c_int)(_twin))
    getattr(lib, "ferry_" + _name).argtypes = _parameters
AGAINST = -1  # For ferry_swap_wish.
lib.ferry_rank = lib.ferry_own_rank  # The library notes it if anybody else asks.
lib.ferry_last_error.restype = c_char_p
hear_ctrl_c(lib)


# Leaving a loop must not wait for other ranks. So it is a rank's next collective that ends a pool which it has left.
open_pools: list = []


def _after_ending_pools(collective):
    def call(*arguments):
        while open_pools:
            open_pools[-1]._close()
        return collective(*arguments)
    return call


# A signal that comes during a call has its handler run as soon as that returns. If the handler raises, nobody sees the
# status. Some are given only once, so these functions are told of it instead.
on_unheard_status: list = []


def pass_on(status):
    for tell in on_unheard_status:
        tell(status)


def _passing_on_unheard_status(call):
    def heard(*arguments):
        statuses = []
        try:
            statuses.extend(itertools.starmap(call, [arguments]))  # No bytecode runs in between.
            return statuses[0]
        except BaseException:
            for status in statuses:
                pass_on(status)
            raise
    return heard


COLLECTIVES = ("finalize", "alloc", "alloc_group", "free", "seal", "unseal", "accumulate_begin", "accumulate_end", "save",
               "save_all", "restore", "tasks_begin", "barrier", "allreduce", "admit", "admit_in_passing",
               "barrier_group", "allreduce_group", "allreduce_typed", "broadcast_typed", "allgather_typed",
               "alloc_typed", "restore_typed", "allreduce_in_passing", "seal_firmly", "free_unused")
for _name in {*COLLECTIVES, "flush", "fence", "tasks_end", "saved_open", "saved_restore"} - {"finalize"}:
    setattr(lib, "ferry_" + _name, _passing_on_unheard_status(getattr(lib, "ferry_" + _name)))
for _name in COLLECTIVES:
    setattr(lib, "ferry_" + _name, _after_ending_pools(getattr(lib, "ferry_" + _name)))
