"""Every rank is replaced within one pool, and then one more between two steps. A second job resumes from the save."""
import contextlib
import os
import signal
import time

import ferry
import numpy as np

TASKS = 30


def work(state, is_first):
    total, at_work = state["total"], state["at_work"]
    for task in ferry.tasks(TASKS, outputs=[total], admit=state):
        total.accumulate(0, 1.1)
        at_work[ferry.rank()] = 1 if is_first else 2
        ferry.fence()
        while (at_work[:] < [1 if is_first and rank >= ferry.rank() else 2 for rank in range(ferry.size())]).any():
            time.sleep(0.01)
        if is_first:
            os.kill(os.getpid(), signal.SIGKILL)
        total.accumulate(1, task)


with ferry.session(carry_on=True):
    state = ferry.catch_up("save")
    is_first = state is None
    if is_first:
        unnamed = ferry.zeros(3)  # Newcomers must help to free it, once nobody can reach it.
        state = {"step": 0, "table": ferry.array(np.arange(35).reshape(5, 7), tile=(2, 3)), "raw": ferry.alloc((2, 3)),
                 "total": ferry.zeros(2, sums="exact", quantum=0.5), "at_work": ferry.zeros(ferry.size(), int),
                 "more": {"weights": np.ones(50_000), "name": "water"}}
    table, total = state["table"], state["total"]
    table.seal()
    while state["step"] < 2:
        work(state, is_first)
        assert ferry.failed_ranks() == [] and not ferry.is_newcomer()
        assert table.tile == (2, 3) and (table + table).sum() == 35 * 34
        state["step"] += 1

    while state["step"] == 2 or ferry.failed_ranks():
        with contextlib.suppress(ferry.RanksFailed):
            ferry.admit(**state)
        if state["step"] == 2 and ferry.rank() == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.01)
        state["step"] += 1
        ferry.agree(True)

    assert list(total[:]) == [2 * TASKS, TASKS * (TASKS - 1)]
    assert state["raw"][1].shape == (2, 3) and state["more"]["weights"].sum() == 50_000
    for _ in range(2):  # The first may only tell of the failures.
        try:
            ferry.save("save", **state)
        except ferry.NotSaved:
            pass
os.write(1, b"right\n")
