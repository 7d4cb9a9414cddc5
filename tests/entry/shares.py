"""Programs that share out work by rank, and so must hear of every rank that has not done its share."""
import os
import signal
import sys
import time
import unittest

import ferry

raises = unittest.TestCase().assertRaises


def death():
    state = ferry.catch_up()
    if state is None:
        ferry.admit()
        if ferry.rank() == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        with raises(ferry.RanksFailed):
            ferry.admit()
        assert ferry.failed_ranks() == [1]
        state = {"energy": ferry.alloc(1), "forces": ferry.alloc((2, 3))}
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        ferry.admit(**state)

    energy, forces = state["energy"][1], state["forces"][1]  # That rank is back at work, and has no parts.
    raises(ferry.BoundsError, energy.accumulate, 1.5)
    raises(ferry.BoundsError, forces[:, :2].put, [1, 2])
    energy.fill(0)
    forces.put(forces.get())

    if ferry.rank() == 2:
        os.write(1, b"right\n")
        os._exit(0)
    total = list(ferry.tasks(0, admit=state))  # A pool needs no recovery code.
    assert total == [] and ferry.failed_ranks() == [2]
    raises(ferry.NotSaved, ferry.save, "save")


def short():
    ferry.catch_up()
    raises(ferry.RanksFailed, ferry.admit)
    assert ferry.failed_ranks() == [1]
    ferry.admit()


def unprepared():
    raises(ferry.StateError, ferry.zeros, 4)
    ferry.catch_up()


with ferry.session():
    {"death": death, "short": short, "unprepared": unprepared}[sys.argv[1]]()
os.write(1, b"right\n")
