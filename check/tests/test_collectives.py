from .story import Story


class Collectives(Story):
    def test_survivors_agree(self):
        self.crash(0, 1.05)
        self.call(0, "collective", 1, None, index=0)
        self.collective(1, ranks=[1, 2])
        self.collective(1, ranks=[3], failed=[0], status="RANKS_FAILED")
        self.breaks("agreement")

    def test_so_does_a_rank_that_then_fails_unless_two_nodes_do(self):
        self.crash(0, 1.05)
        self.call(0, "collective", 1, 1.01, index=0, name="barrier", failed=[])
        self.collective(1, failed=[0], status="RANKS_FAILED")
        self.breaks("agreement")
        self.setUp()
        self.crash(0, 1.05)
        self.crash(1, 1.05)
        self.call(0, "collective", 1, 1.01, index=0, name="barrier", failed=[])
        self.call(1, "collective", 1, None, index=0)
        self.collective(1, ranks=[2, 3], failed=[0, 1], status="RANKS_FAILED")
        self.breaks()

    def test_nobody_leaves_before_all_have_entered(self):
        self.collective(1, ranks=[0, 1, 2])
        self.collective(2, ranks=[3])
        self.breaks("barrier")

    def test_a_long_silence_does_not_excuse_an_early_report(self):
        self.fault("hamper", 1, 41, nodes=[3])
        self.dead.add(3)
        self.collective(20, failed=[3], status="RANKS_FAILED")
        self.breaks("needless-failure")

    def test_new_failures_are_announced_once(self):
        self.crash(0, 0)
        self.collective(1, failed=[0], status="RANKS_FAILED")
        self.collective(2, index=1, failed=[0])
        self.breaks()
        self.collective(3, index=2, failed=[0], status="RANKS_FAILED")
        self.breaks("failed-set")

    def test_a_reported_rank_contributes_nothing(self):
        self.crash(0, 0)
        self.collective(1, failed=[0], status="RANKS_FAILED", name="allreduce", values=[1, 1, 1, 1, 0])
        self.breaks("allreduce")

    def test_ids_are_not_reused(self):
        self.collective(1, name="alloc", id=5, asked=8, sizes=[8] * 4)
        self.breaks()
        self.collective(2, index=1, name="alloc", id=5, asked=8, sizes=[8] * 4)
        self.breaks("allocation")

    def test_parts_have_the_size_asked_for(self):
        self.collective(1, name="alloc", id=5, asked=8, sizes=[8, 8, 0, 8])
        self.breaks("allocation")
