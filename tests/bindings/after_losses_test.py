"""Calls in a job that has lost ranks give what they give in a whole one, bit for bit:
after_losses_test.py [JOBS [FIRST SEED]]
"""
import os
import random
import sys
import unittest
from unittest import mock

import numpy as np

from like_numpy_test import CALLS, PRODUCTS, STORES, some_case
from puppets import Job

JOBS, FIRST_SEED = 1, 0
MORE_CALLS = [(call, PRODUCTS) for call in (
    "v @ (v * 2)", "np.vdot(a, b)", "np.vdot(b, a)", "a.copy(tile=(2,) * a.ndim)", "ferry.sum_over(a, one)",
    "ferry.elementwise(lambda x, y: x * y, v, a)", "ferry.einsum('...,...->...', a, b, out=a + b, add=True)",
    "ferry.from_dataset(a, tile=a.tile)", "(v.reshape(-1, 1) * v).sum()")]
# Fractions make the bits of a sum depend on its order. A call may write to its operands, so they are filled each time.
DEFINITIONS = """
import contextlib
values_of = lambda values: (values * 1.1 if values.dtype.kind in "fc" else values).astype(values.dtype)

def made(arrays, tiles=(None,) * 3):
    return [ferry.zeros(values.shape, values.dtype, **{"tile": tile, **options})
            for (values, options), tile in zip(arrays, tiles)]

def outcome(code, arrays, old, are_new, in_blocks, variables):
    operands = [pair[is_new] for *pair, is_new in zip(old, made(arrays, [each.tile for each in old]), are_new)]
    scope = {"np": np, "ferry": ferry, **variables, **dict(zip("abv", operands))}
    with contextlib.ExitStack() as blocks:
        for array, (values, _), is_in_block in zip(operands, arrays, in_blocks):
            array.assign(np.zeros((), array.dtype) if is_in_block else values_of(values))
            for index, tile in blocks.enter_context(array.local_tiles(write=True)) if is_in_block else ():
                tile[...] = values_of(values)[index]
        try:
            exec(code, scope)
        except (TypeError, ValueError, IndexError, OverflowError) as error:
            return type(error).__name__
        except ferry.Error as error:  # Only some ranks' tiles may have an integer's negative power.
            if type(error) is not ferry.Error or "**" not in code or all(x.dtype.kind in "fc" for x in operands):
                raise
            return "ValueError"
    result = np.array(scope["r"])
    return result.dtype.str, result.shape, getattr(scope["r"], "tile", None), repr(result.tolist())

def enter():
    with contextlib.suppress(ferry.RanksFailed):
        ferry.admit(**state)

if (state := ferry.catch_up()) is not None:
    enter()
"""

PRODUCTS_IN_A_BLOCK = """
with x.local_tiles(write=True) as tiles:
    for _, tile in tiles:
        tile[...] = 5
    answer = y @ x, np.vdot(y, x), x @ y, 2 * x.sum(), (x * y).sum(), (y * x).sum()
x.fill(1)
"""
BROADCASTS = """
answer = []
for d in np.add.outer(u, v), u.reshape(-1, 1) * v, u + np.ones((3, 1)), np.full_like(u, v, shape=(7, 120)):
    answer += [d.tile, d.sum(), d.sum(axis=0).get().tobytes(), (d @ v).get().tobytes()]
"""


class AfterLosses(unittest.TestCase):
    def setUp(self):
        self.job = Job(4, 1)
        self.addCleanup(self.job.end)

    def lose(self, rank):
        self.job.run("import os; os.kill(os.getpid(), 9)", [rank])
        self.assertEqual({type(each).__name__ for each in self.job.run("ferry.barrier()").values()}, {"RanksFailed"})

    def test_products_in_a_block_see_its_stores(self):
        self.job.run("x = ferry.array(np.ones(12))")
        for rank in 1, 3:
            self.lose(rank)
            self.job.run("y = 2 * x")
            self.assertEqual(set(self.job.run(PRODUCTS_IN_A_BLOCK).values()), {(120,) * 6})

    def test_the_bits_of_a_broadcast_do_not_follow_the_survivors(self):
        self.job.run("u, v = (ferry.array(each, tile=(30,)) for each in x)",
                     x=np.random.default_rng(1).normal(size=(2, 120)))
        whole = self.job.run(BROADCASTS)[0]
        self.assertIsInstance(whole, list)
        self.lose(1)
        self.assertEqual(list(self.job.run(BROADCASTS).values()), [whole] * 3)


class EveryCall(unittest.TestCase):
    """like_numpy_test.py holds these calls against NumPy. Here each operand is from before the losses or after them,
    and has its values in its memory or in an open block."""

    def run_well(self, job, code, **variables):
        first, *others = job.run(code, **variables).values()
        self.assertNotIsInstance(first, Exception, code)
        self.assertEqual(others, [first] * len(others))
        return first

    def play(self, job, chance):
        cases = []
        for call, table in CALLS + MORE_CALLS:
            code = (f"{call}; r = a" if table is STORES else f"r = {call}").replace("P[", ".part[")
            cases.append((code, *some_case(chance, call, table)))
        self.run_well(job, "state = {'old': list(map(made, arrays))}; enter()", arrays=[case[1] for case in cases])
        whole = [self.outcome(job, number, case) for number, case in enumerate(cases)]

        def compare(when):
            for number, case in enumerate(cases):
                are_new, in_blocks = ([chance.random() < 0.5 for _ in "abv"] for _ in range(2))
                with self.subTest(when, case=case, are_new=are_new, in_blocks=in_blocks):
                    self.assertEqual(self.outcome(job, number, case, are_new, in_blocks), whole[number])

        for rank in (lost := chance.sample(range(4), chance.choice([1, 2]))):
            job.run("import os; os.kill(os.getpid(), 9)", [rank])
        self.run_well(job, "ferry.agree(True)")
        compare(f"without {lost}")

        # The newcomers get arrays from both times, and must pass with them.
        self.run_well(job, "state['old'][::2] = [made(each, [array.tile for array in old]) "
                           "for each, old in zip(arrays, state['old'][::2])]", arrays=[case[1] for case in cases[::2]])
        while len(job.ranks) < 4:
            absent = self.run_well(job, "enter(); answer = ferry.failed_ranks()")
            job.await_processes(4 - len(absent) - len(job.ranks))
        compare(f"with newcomers for {lost}")

    def outcome(self, job, number, case, are_new=(False,) * 3, in_blocks=(False,) * 3):
        code, arrays, variables = case
        return self.run_well(job, "answer = outcome(*first, state['old'][number], *rest)", first=(code, arrays),
                             number=number, rest=(are_new, in_blocks, variables))

    def test_gives_the_same_bits_after_losses_in_blocks_and_with_newcomers(self):
        for seed in range(FIRST_SEED, FIRST_SEED + JOBS):
            with mock.patch.dict(os.environ, FERRY_INPUTS="none"):
                job = Job(4, 1, on_arrival=DEFINITIONS)
            self.addCleanup(job.end)
            with self.subTest(seed=seed):
                self.play(job, random.Random(seed))
            self.doCleanups()


if __name__ == "__main__":
    JOBS, FIRST_SEED = (*map(int, sys.argv[1:3]), *(JOBS, FIRST_SEED)[len(sys.argv) - 1:])
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
