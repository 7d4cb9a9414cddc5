from .story import Story


class Accesses(Story):
    CELL = {"segment": "mirrored", "block": "direct", "target": 3}

    def setUp(self):
        super().setUp()
        self.write(0, 1, 1, block="direct")
        self.note("repaired", 1.5)
        self.call(0, "write", 2, None, version=2, steps=True, **self.CELL)

    def kill(self):
        self.fault("kill_ranks", 3, 3, ranks=[0])
        self.dead.add(0)
        self.collective(4, failed=[0], status="RANKS_FAILED")

    def test_the_stores_are_undone(self):
        self.kill()
        self.read(1, 5, 1, block="direct")
        self.breaks()

    def test_not_one_word_stays(self):
        self.kill()
        self.read(1, 5, 1, 2, block="direct")
        self.breaks("open-access")

    def test_unless_it_had_begun_to_end(self):
        self.call(0, "access_end", 2.5, None, version=2, **self.CELL)
        self.kill()
        self.read(1, 5, 1, 2, block="direct")
        self.breaks()

    def test_a_silent_node_is_no_excuse(self):
        self.fault("silence", 2.5, 3.5, nodes=[2])
        self.kill()
        self.read(1, 5, 2, block="direct")
        self.breaks("open-access")

    def test_a_reset_or_a_drain_is_no_excuse(self):
        self.fault("reset", 2.5, 3.5, nodes=[2])
        self.fault("drain", 2.5, 3.5, nodes=[1])
        self.kill()
        self.read(1, 5, 2, block="direct")
        self.breaks("open-access")
