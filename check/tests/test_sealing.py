from .story import Story


class Sealing(Story):
    def late_get(self, version, **results):
        seen = [[0, version, version, 0, version]]
        self.call(1, "read", 3, 7, segment="sealed", block="small", target=3, seen=seen, steps=True, **results)

    def setUp(self):
        super().setUp()
        self.write(0, 1, version=1, segment="sealed")
        self.collective(2, index=0, name="seal")
        self.collective(4, index=1, name="unseal")
        self.write(0, 5, version=2, segment="sealed")
        self.collective(6, index=2, name="seal")

    def test_a_late_get_gives_the_bytes_of_its_own_sealing(self):
        self.late_get(1)
        self.read(2, 6.5, 2, segment="sealed")
        self.breaks()
        self.late_get(2)
        self.breaks("sealed")

    def test_unsealing_waits_for_gets(self):
        self.late_get(1, outlived_unseal=True)
        self.breaks("sealed")


class Bursts(Story):
    def burst(self, **results):
        self.call(0, "write", 1, 2, segment="mirrored", block="small", target=3, first=1, version=9, **results)

    def test_a_burst_stands_for_its_versions_and_no_more(self):
        self.burst(wrong=0)
        self.read(1, 1.5, 4)
        self.breaks()
        self.read(1, 3, 10)
        self.breaks("refused")

    def test_a_flush_covers_the_whole_burst(self):
        self.burst(wrong=0)
        self.call(0, "flush", 3, 4, target=3)
        self.read(1, 5, 8)
        self.breaks("flushed")

    def test_its_gets_show_its_accumulates(self):
        self.burst(wrong=1)
        self.breaks("own-writes")


class EitherCopy(Story):
    def setUp(self):
        super().setUp()
        self.collective(1, name="seal")
        self.note("repaired", 2)
        self.fault("silence", 3, 7, nodes=[3])

    def get(self, rank, end):
        self.call(rank, "read", 3.1, end, segment="sealed", block="tile-1", target=3)

    def test_a_sealed_get_waits_for_no_lease(self):
        self.get(0, 3.3)
        self.get(3, 7)
        self.breaks()
        self.get(1, 5)
        self.breaks("sealed-prompt")

    def test_unless_the_other_holder_may_not_have_run(self):
        self.get(1, 5)
        self.rank_notes(3, "stall", 7, **{"from": 3e9})
        self.breaks("sealed-prompt")
        self.rank_notes(2, "stall", 5, **{"from": 3.2e9})
        self.breaks()

    def test_an_outage_of_etcd_that_is_over_is_no_excuse(self):
        self.fault("store", 0.5, 1.9, kind="lose_etcd")
        self.get(0, 4.4)
        self.breaks("sealed-prompt")

    def test_or_was_slow_before(self):
        self.get(1, 4.7)
        self.call(2, "read", 2.5, 2.9, segment="sealed", block="tile-1", target=0)
        self.breaks()
        self.get(0, 5)
        self.breaks("sealed-prompt")
