from .story import Story

A, B, C = (identity << 32 | 1 for identity in (11, 200, 3000))


class Counters(Story):
    def add(self, rank, start, add, old=None, **fields):
        end = None if old is None else start + 1
        self.call(rank, "count", start, end, segment="mirrored", target=0, add=add, old=old, **fields)

    def test_a_ticket_is_handed_out_once(self):
        self.add(0, 1, A, old=0)
        self.add(1, 1, B, old=0)
        self.breaks("ticket")

    def test_an_update_applies_once(self):
        self.add(0, 1, A, old=0)
        self.add(1, 3, B, old=2 * A)
        self.breaks("ticket")

    def test_a_dead_rank_explains_its_own_update_and_no_other(self):
        self.add(0, 1, A)
        self.crash(0, 2)
        self.add(1, 3, B, old=A)
        self.breaks()
        self.add(1, 5, C, old=2 * A + B)
        self.breaks("ticket")

    def test_a_comparison_that_fails_changes_nothing_and_is_not_stale(self):
        self.add(0, 1, A, old=0)
        self.add(1, 3, B, old=A, expected=0)
        self.add(1, 5, C, old=A, expected=A)
        self.breaks()
        self.add(2, 7, B, old=A, expected=0)
        self.breaks("ticket")

    def test_a_swap_applies_once(self):
        self.call(0, "swap", 1, 2, target=0, value=5, old=0)
        self.call(1, "swap", 3, 4, target=0, value=6, old=5)
        self.breaks()
        self.call(2, "swap", 5, 6, target=0, value=7, old=7)
        self.breaks("swap")


class Mutexes(Story):
    def hold(self, rank, start, left, found, locked="free"):
        self.call(rank, "lock", start - 0.1, start, target=0)
        self.call(
            rank, "section", start, left, mutex=0, found=found, left=left and left * 1e9, locked=locked, steps=True
        )

    def test_holders_do_not_overlap(self):
        self.hold(0, 1, 3, found=0)
        self.hold(1, 2, 4, found=1)
        self.breaks("mutex")

    def test_skew_may_swap_two_holders_but_hides_no_longer_overlap(self):
        self.hold(0, 1, 3, found=1)
        self.hold(1, 1.1, 1.2, found=0)
        self.breaks("mutex")
        self.skew = 0.5
        self.breaks()
        self.hold(2, 2, 4, found=2)
        self.breaks("mutex")

    def test_unlocking_fences(self):
        self.hold(0, 1, 2, found=0)
        self.hold(1, 3, 4, found=1)
        self.breaks()
        self.hold(2, 5, 6, found=1)
        self.breaks("mutex")

    def test_a_takeover_comes_with_a_warning(self):
        self.hold(0, 1, None, found=None)
        self.crash(0, 2)
        self.hold(1, 3, 4, found=0)
        self.breaks("mutex")

    def test_a_takeover_needs_a_failure(self):
        self.hold(0, 1, None, found=None)
        self.hold(1, 3, 4, found=0, locked="taken over")
        self.breaks("mutex")
        self.crash(0, 2)
        self.breaks()

    def test_a_rank_that_died_asking_explains_only_a_takeover_of_its_time(self):
        self.hold(0, 1, None, found=None)
        self.crash(0, 2)
        self.hold(1, 3, 4, found=0)
        self.call(2, "lock", 20, None, target=0)
        self.crash(2, 21)
        self.breaks("mutex")
        self.call(2, "lock", 2, None, target=0)
        self.breaks()


class LoneMutexes(Story):
    def test_a_try_takes_it_or_gives_an_error(self):
        self.call(0, "try_lock", 1, 2, target=2, lone=True, taken=True)
        self.crash(0, 3)
        self.call(0, "try_lock", 3, 4, "EXPELLED", target=2, lone=True, taken=False)
        self.breaks()

    def test_a_try_that_takes_nothing(self):
        self.call(0, "try_lock", 1, 2, target=2, lone=True, taken=False)
        self.breaks("mutex")
