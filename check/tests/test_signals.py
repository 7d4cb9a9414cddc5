from .story import Story


class Signals(Story):
    def put(self, start, number, status="OK"):
        self.call(0, "put_signal", start, start + 0.1, status, target=2, sender=0, box=0, number=number)

    def wait(self, start, above, number, status="OK", seconds=0.05):
        self.call(2, "wait_until", start, start + 0.1, status, target=2, sender=0, box=0, above=above, number=number,
                  seconds=seconds)

    def test_a_right_story_passes(self):
        self.wait(0, 0, 0, "TIMEOUT")
        self.put(1, 1)
        self.wait(2, 0, 1)
        self.rank_notes(2, "letter", 3, number=1, oldest=1)
        self.crash(0, 4)
        self.wait(5, 1, 1, "DEAD_RANK")
        self.breaks()

    def test_a_signal_before_its_data(self):
        self.rank_notes(2, "letter", 3, number=2, oldest=1)
        self.breaks("signal")

    def test_a_signal_that_counted_twice(self):
        self.put(1, 1)
        self.wait(2, 0, 2)
        self.breaks("signal")

    def test_a_signal_that_was_taken_back(self):
        self.put(1, 1)
        self.wait(2, 1, 0, "TIMEOUT")
        self.breaks("signal")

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
