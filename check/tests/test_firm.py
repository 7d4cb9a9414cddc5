from .story import RANKS, Story


class FirmSeals(Story):
    def change(self, name, index, number=1, **results):
        self.collective(2 * index, index=index, name=name, firm=7, round=number, **results)

    def put(self, start, number, status="OK"):
        self.call(0, "firm_write", start, start + 0.1, status, firm=7, round=number, writer=0, side=0, target=0)

    def get(self, rank, start, version, invalid=0):
        seen = {"oldest": version, "newest": version, "total": version, "words": 1, "invalid": invalid}
        self.call(rank, "firm_read", start, start + 0.1, firm=7, round=1, writer=0, side=0, target=0, **seen)

    def setUp(self):
        super().setUp()
        self.put(1, 1)
        self.change("firm_seal", 1)

    def test_it_ends_if_nobody_has_failed(self):
        self.change("firm_unseal", 2)
        self.breaks()

    def test_a_refusal_needs_a_failure(self):
        self.change("firm_unseal", 2, status="STATE")
        self.collective(6, index=3)
        self.breaks("status")

    def test_an_earlier_failure_is_no_reason(self):
        self.crash(3, 3)
        self.change("firm_unseal", 2, status="STATE", ranks=range(3))
        self.collective(6, index=3, failed=[3], status="RANKS_FAILED")
        self.breaks()
        self.change("firm_seal", 4, number=2, failed=[3])
        self.change("firm_unseal", 5, number=2, failed=[3], status="STATE")
        self.collective(12, index=6, failed=[3])
        self.breaks("status")

    def test_it_does_not_end_without_a_rank(self):
        self.crash(3, 3)
        self.change("firm_unseal", 2, failed=[3], status="RANKS_FAILED")
        self.breaks("firm-end")

    def test_unless_that_has_entered_the_call(self):
        self.call(3, "collective", 3, None, name="firm_unseal", index=2)
        self.crash(3, 3.5)
        self.change("firm_unseal", 2, failed=[3], status="RANKS_FAILED")
        self.breaks()

    def test_survivors_agree(self):
        self.call(3, "collective", 3, None, name="firm_unseal", index=2)
        self.crash(3, 3.5)
        self.change("firm_unseal", 2, failed=[3], status="RANKS_FAILED", ranks=[0, 1])
        self.change("firm_unseal", 2, failed=[3], status="STATE", ranks=[2])
        self.collective(6, index=3, failed=[3], ranks=[0, 1])
        self.collective(6, index=3, failed=[3], status="RANKS_FAILED", ranks=[2])
        self.breaks("agreement")

    def test_gets_give_the_sealed_version(self):
        for rank in RANKS:
            self.get(rank, 3, 1)
        self.breaks()
        self.get(1, 3.5, 0)
        self.breaks("sealed")

    def test_and_no_later_one(self):
        self.get(1, 3, 2)
        self.breaks("sealed")

    def test_nor_bytes_of_another_segment(self):
        self.get(1, 3, 1, invalid=1)
        self.breaks("sealed")

    def test_nor_what_has_been_replaced(self):
        self.change("firm_unseal", 2)
        self.put(5, 2)
        self.change("firm_seal", 3, number=2)
        self.breaks()
        self.get(1, 7, 1)
        self.breaks("sealed")
