from .story import Story


class Outages(Story):
    def setUp(self):
        super().setUp()
        self.fault("drain", 0, 12, nodes=[3])
        self.fault("store", 1, 11)
        self.keep_reading(1, 11)

    def test_others_are_served(self):
        self.call(1, "flush", 2, 3, target=3)
        self.breaks()

    def test_no_flush_waits_for_the_store(self):
        self.call(1, "flush", 2, 11.1, target=3)
        self.breaks("outage")

    def test_nor_does_one_rank_time_out_again_and_again(self):
        for time in (2, 4):
            self.call(1, "read", time, time + 1.6, "UNREACHABLE", segment="mirrored", target=3)
        self.breaks("outage", "needless-timeout")

    def test_unless_a_failover_waits_for_it(self):
        self.call(1, "flush", 2, 11.1, target=3)
        self.fault("hamper", 2, 5, nodes=[3])
        self.breaks()

    def test_the_drain_still_keeps_two_copies(self):
        self.rank_notes(1, "at_risk", 4, count=1, **{"from": 3e9})
        self.breaks("drain")
