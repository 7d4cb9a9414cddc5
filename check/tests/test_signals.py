from .story import Story


class Signals(Story):
    def put(self, start, number, status="OK"):
        self.call(0, "put_signal", start, start + 0.1, status, target=2, sender=0, box=0, number=number)

    def wait(self, start, above, number, status="OK", seconds=0.05, rank=2):
        self.call(rank, "wait_until", start, start + 0.1, status, target=2, sender=0, box=0, above=above, number=number,
                  seconds=seconds)

    def letter(self, time, **numbers):
        self.rank_notes(2, "letter", time, sender=0, box=0, **numbers)

    def test_a_right_story_passes(self):
        self.wait(0, 0, 0, "TIMEOUT")
        self.put(1, 1)
        self.wait(2, 0, 1)
        self.letter(3, number=1, oldest=1, newest=1)
        self.crash(0, 4)
        self.wait(5, 1, 1, "DEAD_RANK")
        self.breaks()

    def wait_too_long(self, start):
        self.call(2, "wait_until", start, start + 4, "TIMEOUT", target=2, sender=0, box=0, above=0, number=0, seconds=0)

    def test_a_wait_that_outlasts_its_limit(self):
        self.fault("drain", 1, 2, nodes=[2])
        self.wait_too_long(1)
        self.breaks("deadline")

    def test_a_fault_may_hold_up_its_last_look(self):
        self.fault("reset", 1, 2, nodes=[2])
        self.wait_too_long(1)
        self.breaks()

    def test_and_so_may_a_starved_machine(self):
        self.rank_notes(1, "stall", 4, **{"from": 0})
        self.wait_too_long(1)
        self.breaks()

    def test_a_signal_before_its_data(self):
        self.put(1, 1)
        self.put(2, 2)
        self.letter(3, number=2, oldest=1, newest=2)
        self.breaks("signal")

    def test_a_signal_that_counted_twice(self):
        self.put(1, 1)
        self.wait(2, 0, 2)
        self.breaks("signal")

    def test_a_signal_that_was_taken_back(self):
        self.put(1, 1)
        self.wait(2, 1, 0, "TIMEOUT")
        self.breaks("signal")

    def test_a_signal_that_another_rank_had_seen(self):
        self.put(1, 1)
        self.wait(3, 0, 0, "TIMEOUT")
        self.breaks()
        self.wait(2, 0, 1, rank=0)
        self.breaks("signal")

    def test_the_data_of_a_refused_put(self):
        self.put(1, 1)
        self.put(2, 2, "UNREACHABLE")
        self.fault("hamper", 1, 3, nodes=[2])
        self.breaks()
        self.letter(3, number=1, oldest=1, newest=2)
        self.breaks("signal")

    def test_a_request_that_is_given_twice(self):
        self.rank_notes(2, "request_given_twice", 1)
        self.breaks("signal-wait")

    def test_a_collective_of_a_group_is_a_fence(self):
        self.put(1, 1)
        self.wait(3, 0, 0, "TIMEOUT")
        self.call(0, "group", 2, 2.1, name="free", index=0, members=[0])
        self.breaks("signal")

    def test_a_signal_that_comes_after_its_sender_was_reported(self):
        self.put(1, 1)
        self.put(1.5, 2)
        self.crash(0, 2)
        self.collective(40, failed=[0], status="RANKS_FAILED")
        self.wait(41, 0, 1)
        self.breaks()
        self.wait(42, 1, 2)
        self.breaks("signal-wait")

    def test_a_flushed_signal_that_was_missed(self):
        self.put(1, 1)
        self.wait(3, 0, 0, "TIMEOUT")
        self.breaks()
        self.call(0, "flush", 2, 2.1, target=2)
        self.breaks("signal")

    def test_a_wait_that_ends_without_its_value(self):
        self.wait(2, 0, 0)
        self.breaks("signal-wait")

    def test_a_wait_that_gives_up_early(self):
        self.wait(2, 0, 0, "TIMEOUT", seconds=1)
        self.breaks("needless-timeout")

    def test_a_live_rank_that_is_called_dead(self):
        self.wait(2, 0, 0, "DEAD_RANK")
        self.breaks("signal-wait")

    def test_a_signal_from_the_dead(self):
        self.put(1, 1)
        self.crash(0, 2)
        self.wait(3, 0, 0, "DEAD_RANK")
        self.wait(4, 0, 1)
        self.breaks("signal-wait")

    def test_a_wait_for_a_rank_that_was_reported(self):
        self.crash(0, 2)
        self.collective(40, failed=[0], status="RANKS_FAILED")
        self.wait(41, 0, 0, "TIMEOUT")
        self.breaks("signal-wait")
