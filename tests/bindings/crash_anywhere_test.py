"""Each computation on global arrays, with a node killed before each of its calls into the library in turn.

Each crash costs a job, so the tests take only every STEP-th call: crash_anywhere_test.py [STEP]
"""
import itertools
import sys

import numpy as np
from numpy.testing import assert_array_equal

from puppets import Job

STATEMENTS = ["c = a.sum()", "c = np.vdot(a, b)", "c = np.linalg.norm(a)", "c = a @ b", "c = a.T", "c = a.copy()",
              "c = 2 * a", "a += b; c = a", "c = np.asarray(a)"]


def is_over_before(statement, victim, calls):
    """Checks the answer after such a crash, and says whether the statement had ended by then."""
    x, y = np.arange(36.0).reshape(6, 6), np.arange(36.0).reshape(6, 6) % 5
    model = {"np": np, "a": x.copy(), "b": y}
    exec(statement, model)
    job = Job(3, 1)
    try:
        job.run("a, b = ferry.array(x, tile=(3, 3)), ferry.array(y)", x=x, y=y)
        job.run(f"crash_after({calls}, fenced=True)", [victim])
        finished = job.run(statement)
        assert len(finished) >= 2 and not any(finished.values()), finished
        answers = job.run("answer = np.asarray(c)")
        assert len(answers) >= 2
        for answer in answers.values():
            assert_array_equal(answer, model["c"], f"{statement}, after {calls} calls")
        return len(finished) == 3
    finally:
        job.end()


if __name__ == "__main__":
    step = int(sys.argv[1]) if len(sys.argv) > 1 else 1
    for number, statement in enumerate(STATEMENTS):
        crashes = next(n for n in itertools.count() if is_over_before(statement, number % 3, min(step // 2, 2) + n * step))
        print(f"{statement}: right after each of {crashes} crashes", flush=True)
        assert crashes > 0
