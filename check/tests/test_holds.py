"""What lets a lock give up when no fault hinders it. The timeout is 10 s, and a lease 2 s."""

from .story import Story


class KeptMutex(Story):
    def hold(self, rank, asked, start, end):
        self.call(rank, "lock", asked, start, target=1)
        left = None if end is None else end * 1e9
        self.call(rank, "section", start, end, mutex=1, left=left, locked="free", keep=15e9, steps=True)

    def give_up(self, start):
        self.call(1, "lock", start, start + 10, "UNREACHABLE", target=1)

    def kill(self, rank, time):
        self.fault("kill_ranks", time, time, ranks=[rank])
        self.dead.add(rank)

    def cut_record_short(self, rank, time):
        self.faults[0]["records_kept"] = False
        self.call(rank, "get", time, time)
        self.dead.add(rank)

    def test_a_hold_of_a_whole_timeout_does(self):
        self.hold(0, 4, 5, 14.1)
        self.give_up(4.05)
        self.breaks()

    def test_so_does_one_that_was_meant_to_be_brief(self):
        self.call(0, "section", 5, 14.1, mutex=1, left=5.1e9, locked="free", keep=0, steps=True)
        self.call(1, "lock", 4, 16, "UNREACHABLE", target=1)
        self.breaks("needless-timeout")
        self.records[0][-1]["t"] = 15.1e9
        self.breaks()

    def test_but_not_if_the_mutex_changed_hands_while_its_unlock_was_returning(self):
        self.call(0, "section", 5, 15.1, mutex=1, left=5.1e9, locked="free", keep=0, steps=True)
        self.call(2, "section", 6, 7, mutex=1, left=6.1e9, locked="free", keep=0, steps=True)
        self.call(1, "lock", 4, 16, "UNREACHABLE", target=1)
        self.breaks("needless-timeout")

    def test_nor_if_the_lock_gave_up_long_after_that_hold(self):
        self.call(0, "section", 5, 15.1, mutex=1, left=5.1e9, locked="free", keep=0, steps=True)
        self.call(1, "lock", 4, 30, "UNREACHABLE", target=1)
        self.breaks("needless-timeout")

    def test_a_hold_does_not_begin_before_its_lock(self):
        self.hold(0, 4.9, 5, 20)
        self.give_up(4)
        self.breaks("needless-timeout")

    def test_nor_before_the_last_holder_let_go(self):
        self.hold(2, 0, 1, 5)
        self.hold(0, 2, 5.1, 20)
        self.give_up(5)
        self.breaks()
        self.give_up(4)
        self.breaks("needless-timeout")

    def test_nor_before_the_last_holder_died(self):
        self.hold(2, 0, 1, None)
        self.kill(2, 5)
        self.call(0, "lock", 2, 5.1, "RANKS_FAILED", target=1)
        self.call(0, "section", 5.1, 20, mutex=1, left=20e9, locked="taken over", keep=15e9, steps=True)
        self.give_up(5)
        self.breaks()
        self.give_up(4)
        self.breaks("needless-timeout")

    def test_a_rank_that_takes_it_straight_back_is_still_the_same_holder(self):
        self.hold(0, 0, 1, 5)
        self.hold(0, 5.001, 5.002, 20)
        self.give_up(4)
        self.breaks()

    def test_clocks_may_differ_by_the_skew_and_no_more(self):
        self.hold(0, 4.9, 5, 20)
        self.give_up(4)
        self.skew = 1
        self.breaks()
        self.skew = 0.8
        self.breaks("needless-timeout")

    def test_a_dead_holder_does_not(self):
        self.hold(0, 0, 1, None)
        self.kill(0, 2)
        self.give_up(1)
        self.breaks("needless-timeout")

    def test_unless_the_news_was_still_on_its_way(self):
        self.hold(0, 0, 1, None)
        self.kill(0, 10)
        self.give_up(1)
        self.breaks()
        self.give_up(3)
        self.breaks("needless-timeout")

    def test_or_waited_for_the_view_store(self):
        self.hold(0, 0, 1, None)
        self.fault("store", 1.5, 2.5)
        self.kill(0, 2)
        self.give_up(1)
        self.breaks("needless-timeout")
        self.fault("store", 3, 10)
        self.keep_reading(3, 10, rank=2)
        self.breaks()

    def test_a_record_that_is_cut_short_hides_a_hold_only_until_its_rank_dies(self):
        self.hold(0, 0, 1, 2)
        self.cut_record_short(2, 5)
        self.kill(2, 20)
        self.give_up(6)
        self.breaks()
        self.give_up(30)
        self.breaks("needless-timeout")

    def test_nor_before_it_ends(self):
        self.hold(0, 0, 1, 2)
        self.cut_record_short(2, 5)
        self.kill(2, 20)
        self.give_up(3)
        self.breaks("needless-timeout")
        self.call(2, "lock", 2, None, target=1)
        self.breaks()

    def test_nor_while_another_rank_held_the_mutex(self):
        self.cut_record_short(2, 5)
        self.kill(2, 40)
        self.hold(0, 9, 10, 11)
        self.give_up(11)
        self.breaks()
        self.give_up(6)
        self.breaks("needless-timeout")
