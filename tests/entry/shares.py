"""Programs that share out work by rank, and so must hear of every rank that has not done its share."""
import os
import signal
import sys
import time
import unittest

import ferry

raises = unittest.TestCase().assertRaises


def die_if(condition):
    if condition:
        os.kill(os.getpid(), signal.SIGKILL)


def await_newcomers(state):
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        ferry.admit(**state)


def death():
    state = ferry.catch_up()
    if state is None:
        ferry.admit()
        die_if(ferry.rank() == 1)
        with raises(ferry.RanksFailed):
            ferry.admit()
        assert ferry.failed_ranks() == [1]
        state = {"energy": ferry.alloc(1), "forces": ferry.alloc((2, 3)), "uneven": ferry.alloc(ferry.rank())}
    await_newcomers(state)

    with state["uneven"][0].access(write=True) as empty:  # That rank has asked for no elements.
        empty += 1.5
    state["uneven"][0].accumulate(1.5)

    energy, forces = state["energy"][1], state["forces"][1]  # That rank is back at work, and has no parts.
    raises(ferry.BoundsError, energy.accumulate, 1.5)
    raises(ferry.BoundsError, forces[:, :2].put, [1, 2])
    with raises(ferry.BoundsError), energy.access(write=True) as mine:
        mine += 1.5
    with raises(ValueError):
        forces.in_place()[...] = [1, 2, 3]
    with energy.access() as mine:
        assert mine.size == 0
    energy.fill(0)
    forces.put(forces.get())

    if ferry.rank() == 2:
        os.write(1, b"right\n")
        os._exit(0)
    total = list(ferry.tasks(0, admit=state))  # A pool needs no recovery code.
    assert total == [] and ferry.failed_ranks() == [2]
    raises(ferry.NotSaved, ferry.save, "save")


def passed_over():
    """Rank 0 comes back at an entry point. Rank 1 comes into a pool, whose entry point has met its death."""
    state = ferry.catch_up() or {"back": ferry.zeros(1), "victim": 0}
    if not ferry.is_newcomer():
        ferry.admit(**state)
        die_if(ferry.rank() == 0)
        ferry.agree(True)
        raises(ferry.RanksFailed, ferry.admit, **state)
        assert ferry.failed_ranks() == [0]
    if state["victim"] == 0:
        await_newcomers(state)
        die_if(ferry.rank() == 1)
        state["victim"] = 1
    pool = ferry.tasks(1, admit=state)
    if ferry.rank() == 1:
        state["back"][0] = 1
    for _ in pool:
        while not state["back"][0]:
            time.sleep(0.01)
    raises(ferry.RanksFailed, ferry.admit)
    assert ferry.failed_ranks() == []
    ferry.admit()


def in_place():
    """The first newcomer stores on its way in, which ends it. The second keeps its view for later."""
    state = ferry.catch_up() or {"counter": ferry.alloc(2, mirrored=False)}
    mine = state["counter"][ferry.rank()].in_place()[1:]
    if not ferry.is_newcomer():
        mine[...] = 5
        ferry.admit(**state)
        die_if(ferry.rank() == 1)
        raises(ferry.RanksFailed, ferry.admit, **state)
        raises(ferry.RanksFailed, await_newcomers, state)
    elif not os.path.exists("tried"):
        os.mkdir("tried")
        mine[...] = 0
    await_newcomers(state)
    mine += 1
    ferry.barrier()
    assert state["counter"][1].get().tolist() == [0, 6]


def short():
    ferry.catch_up()
    raises(ferry.RanksFailed, ferry.admit)
    assert ferry.failed_ranks() == [1]
    ferry.admit()


def unprepared():
    raises(ferry.StateError, ferry.zeros, 4)
    ferry.catch_up()


with ferry.session(carry_on=True):
    globals()[sys.argv[1]]()
os.write(1, b"right\n")
