from .story import RANKS, Story


class Phases(Story):
    def add(self, start, number, status="OK"):
        self.call(0, "phase_add", start, start + 0.1, status, phase=1, block="hot", target=3, number=number)

    def end_and_find(self, everywhere, anywhere, invalid=0, **outcome):
        self.collective(10, name="accumulate_end", phase=1, **outcome)
        self.call(1, "phase_read", 11, 12, phase=1, block="hot", target=3, gained=[[everywhere, anywhere, invalid]])

    def test_a_survivor_loses_nothing(self):
        self.add(1, 0)
        self.add(2, 1)
        self.end_and_find(0b01, 0b11)
        self.breaks("phase")

    def test_nothing_counts_twice(self):
        self.add(1, 0)
        self.end_and_find(1, 1, invalid=1)
        self.breaks("phase")

    def test_nothing_counts_that_was_not_issued(self):
        self.end_and_find(0, 1)
        self.breaks("phase")

    def test_a_failed_rank_is_owed_what_it_flushed(self):
        self.add(1, 0)
        self.crash(0, 5)
        self.end_and_find(0, 1, failed=[0], status="RANKS_FAILED")
        self.breaks()
        self.call(0, "flush", 2, 3, target=3)
        self.breaks("phase")

    def test_all_find_the_same(self):
        self.end_and_find(0, 0)
        self.call(2, "phase_read", 11, 12, phase=1, block="hot", target=3, gained=[[1, 1, 0]])
        self.breaks("phase")


class Groups(Story):
    def allocate(self, members, id, sizes):
        for rank in members:
            self.call(rank, "group", 1, 2, index=0, name="alloc", members=members, id=id, asked=8, sizes=sizes)

    def test_groups_get_different_ids(self):
        self.allocate([0, 1], 5, [8, 8, 0, 0])
        self.collective(3)
        self.breaks()
        self.allocate([2, 3], 5, [0, 0, 8, 8])
        self.breaks("group")

    def test_outsiders_have_no_part(self):
        self.allocate([0, 1], 5, [8] * len(RANKS))
        self.collective(3)
        self.breaks("group")


class Others(Story):
    def keep_mutex(self):
        self.call(0, "section", 1, 20, mutex=1, left=20e9, locked="free", keep=19e9, steps=True)

    def test_a_lock_gives_up_on_a_mutex_that_is_kept(self):
        self.keep_mutex()
        self.call(1, "lock", 2, 12, "UNREACHABLE", target=1)
        self.breaks()
        self.call(2, "lock", 2, 18, "UNREACHABLE", target=1)
        self.breaks("lock-timeout")

    def test_a_lock_does_not_give_up_early(self):
        self.keep_mutex()
        self.call(1, "lock", 2, 5, "UNREACHABLE", target=1)
        self.breaks("needless-timeout")

    def test_order_holds_across_mirrored_and_unmirrored_memory(self):
        self.write(0, 1, version=1, segment="unmirrored")
        self.write(0, 2, version=1)
        self.read(1, 3, 1)
        self.read(1, 4, 0, segment="unmirrored")
        self.breaks("order")

    def test_the_last_node_warns(self):
        self.faults.append({"note": "alone", "t": 1e9})
        self.call(0, "fence", 2, 3)
        self.breaks("unprotected")
