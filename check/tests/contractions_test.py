"""Named apart from the other stories, since it needs a Python with NumPy."""

from unittest.mock import patch

from ..checker.history import History, Settings
from ..contractions import rules
from ..contractions.rounds import Rounds, digest
from .story import RANKS, Story

SEED = 1


class Contractions(Story):
    def setUp(self):
        super().setUp()
        self.enterContext(patch.multiple(Rounds.__module__, SHORTEST=2, LONGEST=6))
        self.job = Rounds(SEED, rules.on_numpy)
        self.round(1)

    def round(self, number, ranks=RANKS):
        exact = self.job.advance()
        for rank in ranks:
            gram = self.job.gram
            self.rank_notes(rank, "round", number, round=number, exact=exact, bits=digest(gram), total=gram.sum())

    def breaks(self, *expected):
        for rank in set(RANKS) - self.dead:
            self.rank_notes(rank, "end", 99, how="finished")
        violations = rules.judge(History(self.records, self.faults, Settings()), SEED)
        self.assertEqual({violation.rule for violation in violations}, set(expected))

    def test_survivors_go_on(self):
        self.crash(3, 1.5)
        self.collective(1.6, failed=[3], name="einsum")
        self.round(2, range(3))
        self.breaks()

    def test_one_wrong_element_shows_a_round_later(self):
        self.job.s[0, 0] += 1
        self.round(2)
        self.breaks("contraction")

    def test_a_sum_that_rounds_otherwise(self):
        self.job.reals = self.job.reals[:, ::-1].copy()
        self.round(2)
        self.breaks("same-bits")

    def test_a_death_is_no_reason_to_raise(self):
        self.crash(3, 1.5)
        self.call(0, "collective", 1.6, 1.7, "RANKSFAILED", name="einsum", index=0)
        self.breaks("status")
