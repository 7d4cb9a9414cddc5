"""Calls in a job that has lost ranks give what they give in a whole one."""
import unittest

import numpy as np

from puppets import Job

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


if __name__ == "__main__":
    unittest.main()
