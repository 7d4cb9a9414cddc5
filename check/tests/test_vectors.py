from .story import Story


class Vectors(Story):
    def after_a_crash(self, **call):
        self.setUp()
        self.crash(0, 0)
        self.collective(1, failed=[0], absent=[0], **call)

    def test_a_failed_root_is_an_error_that_changes_nothing(self):
        self.after_a_crash(name="broadcast", root=0, status="LOST", values="kept")
        self.breaks()
        self.after_a_crash(name="broadcast", root=0, status="RANKS_FAILED", values="kept")
        self.breaks("vector")
        self.after_a_crash(name="broadcast", root=0, status="LOST", values="wrong")
        self.breaks("vector")

    def test_the_block_of_a_failed_rank_is_zeros(self):
        self.after_a_crash(name="allgather", status="RANKS_FAILED", values=["zeros"] + 3 * ["whole"])
        self.breaks()
        self.after_a_crash(name="allgather", status="RANKS_FAILED", values=4 * ["whole"])
        self.breaks("vector")

    def test_a_group_leaves_out_no_living_member(self):
        for rank in 0, 1:
            self.call(rank, "group", 1, 2, name="long_sum", index=0, members=[0, 1], absent=[1], values="whole")
        self.breaks("vector")
