"""Broadcast, allgather and groups in Python, on four ranks of which the last dies."""

import os
import signal
import unittest

import ferry
import numpy as np
from numpy.testing import assert_array_equal

raises = unittest.TestCase().assertRaises


def values_travel(me):
    half = [me % 2 + 2, me % 2]
    assert ferry.broadcast(me + 0.5, root=2) == 2.5
    assert ferry.broadcast(np.array(str(me) * me, "U8"), 3) == "333"
    assert_array_equal(ferry.broadcast(me * np.arange(6).reshape(2, 3).T, half[0], group=half),
                       half[0] * np.arange(6).reshape(2, 3).T)
    assert ferry.allgather([me, -me]).tolist() == [[0, 0], [1, -1], [2, -2], [3, -3]]
    assert ferry.allgather(np.empty((0, 2))).shape == (4, 0, 2)
    assert ferry.allgather(np.array((me, 1.5), "i2,f8"), group=half).tolist() == [(rank, 1.5) for rank in half]
    assert ferry.allreduce(me, group=np.array(half)) == sum(half)
    ferry.barrier(group=range(me % 2, 4, 2))


def one_ranks_mistake_is_refused_on_all(me):
    odd = me == 1
    for wrong in np.zeros((2, 3), np.int64), np.zeros((3, 2)), np.zeros(5), {"a": 1}, np.ma.zeros((2, 3)):
        for call in ferry.broadcast, ferry.allgather:
            with raises((TypeError, ValueError) if odd else ferry.ArgumentError):
                call(wrong if odd else np.zeros((2, 3)))
    for root in 1, 9, 2**40, "0":
        with raises((TypeError, ValueError, OverflowError) if odd else ferry.ArgumentError):
            ferry.broadcast(me, root if odd else 0)
    for call in ferry.broadcast, ferry.allgather:
        for group in [None, [0, 1, 2]][:1 + (me < 3)]:
            with raises(TypeError if odd else ferry.ArgumentError):
                call(me, group=group, **{"values": me} if odd else {})
    if me < 3:
        raises(TypeError, ferry.allgather, me, [0, 1, 2])  # Neither is a call of the whole job.
        raises(TypeError, ferry.broadcast, me, ranks=[0, 1, 2])
        with raises(ValueError):
            ferry.allreduce(me, "mean" if odd else "sum", group=[0, 1, 2])
    with raises(ferry.ArgumentError):
        ferry.barrier(group=[])
    assert ferry.allreduce(1) == 4


def so_it_is_in_calls_on_memory(me):
    odd = me == 1
    with ferry.alloc(1) as segment, ferry.zeros(4) as a:
        for call, right, wrong in [
                (ferry.alloc, 1, -1), (lambda x: ferry.alloc(1, x), float, object), (ferry.allreduce, 1, None),
                (ferry.agree, True, np.ones(2)), (ferry.tasks, 1, 0.5), (ferry.restore, "/dev/null/x", None),
                (ferry.load, "/dev/null/x", None), (a.save, "/dev/null/x", None), (lambda x: ferry.admit(x=x), 1, {1}),
                (lambda x: ferry.save("/dev/null/x", x=x, segment=segment), 1, {1})]:
            raises((TypeError, ValueError) if odd else ferry.ArgumentError, call, wrong if odd else right)
            assert ferry.allreduce(1) == 4
    if me < 2:
        raises(ValueError, ferry.alloc, -me, group=[0, 1])
        with ferry.alloc(1, group=[0, 1]) as segment:
            raises(TypeError, ferry.save, "/dev/null/x", x={1}, segment=segment)  # The other two must not hear of it.
    assert ferry.allreduce(1) == 4


def a_rank_dies(me):
    if me == 3:
        os.kill(os.getpid(), signal.SIGKILL)
    with raises(ferry.RanksFailed) as caught:
        ferry.allgather(me + 1)
    assert caught.exception.result.tolist() == [1, 2, 3, 0]
    with raises(ferry.Lost) as caught:
        ferry.broadcast(me, 3)
    assert caught.exception.result is None
    assert ferry.broadcast(me, 1) == 1


with ferry.session():
    for story in values_travel, one_ranks_mistake_is_refused_on_all, so_it_is_in_calls_on_memory, a_rank_dies:
        story(ferry.rank())
    print("all is right")
