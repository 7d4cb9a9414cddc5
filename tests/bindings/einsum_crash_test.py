"""Contractions of many tasks, with a node killed before each of its rank's calls into the library in turn.

Each crash costs a job, so the tests take only every STEP-th call: einsum_crash_test.py [STEP]
"""
import itertools
import sys

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal
from puppets import Job

X = np.random.default_rng(1).random((8, 8))
S = X * np.eye(2).repeat([3, 5], 0).repeat([3, 5], 1)
W = np.random.default_rng(2).random((2, 90))
SCENE = """
vars(ferry.contraction_plan).update(BLOCK=8, PANEL=40, EDGE=2, LEAST=4, PIECE=4, MOVE=1)
ferry.contraction_tasks.WORTH_STEALING = 0
a, c, w = ferry.array(X, tile=(3, 3)), ferry.array(X), ferry.array(W, tile=(2, 15))
s = ferry.array(S, tile=[[3, 5]] * 2, present=np.eye(2))
"""
CALLS = {"ferry.einsum('ij,jk', a, s, out=c)": X @ S, "ferry.einsum('ik,jk', w, w)": W @ W.T,
         "ferry.einsum('ij,jk', s, s, out=s, scale=2, add=True)": S + 2 * S @ S,
         "ferry.einsum('ij,kl->', a, w)": X.sum() * W.sum(), "ferry.einsum('ij,jk', a, c, out=c)": X @ X,
         # Without stealing, the partial sums travel in a round.
         "vars(ferry.contraction_tasks).update(WORTH_STEALING=10**9) or w @ W.T": W @ W.T}


def answer_after(call, victim, calls):
    """The survivors' answer after such a crash, and whether the call had ended by then."""
    job = Job(3, 1)
    try:
        assert not any(job.run(SCENE, X=X, S=S, W=W).values())
        job.run(f"crash_after({calls}, fenced={calls % 2})", [victim])
        finished = job.run(f"result = {call}; crash_after(np.inf)")
        assert len(finished) >= 2 and not any(finished.values()), finished
        first, *others = job.run("answer = np.array(result)").values()
        assert others and all(np.array_equal(first, other) for other in others)
        return first, len(finished) == 3
    finally:
        job.end()


def arrays_are_made_after_a_death(news):
    job = Job(3, 1)
    try:
        assert not any(job.run("a = ferry.array(np.ones(12))").values())
        job.run("crash_after(0); ferry.fence()", [2])
        job.run(news, [1])
        answers = job.run("import gc; tile = ferry.zeros(12).tile; gc.collect(); answer = tile, a.copy().tile")
        assert answers == dict.fromkeys([0, 1], ((6,), (4,))), answers
    finally:
        job.end()


if __name__ == "__main__":
    for news in "pass", "ferry.barrier(group=[1, 2])":
        arrays_are_made_after_a_death(news)
    step = int(sys.argv[1]) if len(sys.argv) > 1 else 1
    for number, (call, expected) in enumerate(CALLS.items()):
        answers = []
        for calls in itertools.count(min(step // 2, 4), step):
            answer, was_over = answer_after(call, number % 3, calls)
            if was_over:
                break
            answers.append(answer)
        assert_allclose(answer, expected, rtol=1e-13)
        assert answers
        for each in answers:
            assert_array_equal(each, answer, call)
        print(f"{call}: the same bits after each of {len(answers)} crashes", flush=True)
