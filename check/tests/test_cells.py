from .story import Story


class Cells(Story):
    def test_a_flushed_write_must_be_seen_whole(self):
        self.write(0, 1, version=1)
        self.read(1, 2, 0)
        self.call(0, "flush", 3, 4, target=3)
        self.read(1, 3.5, 0, 1)
        self.breaks()
        self.read(1, 5, 0, 1)
        self.breaks("flushed")

    def test_a_flush_covers_only_its_target_and_earlier_writes(self):
        self.call(0, "flush", 1.05, 2, target=3)
        self.write(0, 1, version=1)
        self.call(0, "flush", 3, 4, target=2)
        self.read(1, 5, 0)
        self.breaks()

    def test_a_write_that_timed_out_is_owed_by_the_next_collective(self):
        self.fault("silence", 0, 4, nodes=[3])
        self.write(0, 1, version=1, status="TIMEOUT")
        self.collective(5)
        self.read(1, 6, 0)
        self.breaks("flushed")

    def test_a_refused_write_must_never_appear(self):
        self.fault("silence", 0, 4, nodes=[3])
        self.write(0, 1, version=1, status="UNREACHABLE")
        self.read(1, 6, 1)
        self.breaks("refused")

    def test_a_doubled_accumulate_leaves_invalid_words(self):
        self.read(1, 1, 0, invalid=2)
        self.breaks("exactly-once")

    def test_a_rank_sees_its_own_writes(self):
        self.write(0, 1, version=1)
        self.read(0, 2, 0)
        self.breaks("own-writes")

    def test_what_the_writer_saw_stays(self):
        self.write(0, 1, version=1)
        self.read(0, 2, 1)
        self.breaks()
        self.read(2, 3, 0)
        self.breaks("taken-back")

    def test_what_another_rank_saw_stays(self):
        self.write(0, 1, version=1)
        self.read(2, 3, 0)
        self.breaks()
        self.read(1, 4, 0, 1)
        self.read(2, 5, 0)
        self.breaks("taken-back")

    def test_writes_to_one_target_apply_in_order(self):
        self.write(0, 1, version=1, block="data")
        self.write(0, 2, version=1, block="flag")
        self.read(1, 3, 1, block="flag")
        self.read(1, 4, 0, block="data")
        self.breaks("order")

    def test_nothing_appears_after_the_report(self):
        self.write(0, 1, version=1)
        self.crash(0, 2)
        self.collective(3, failed=[0], status="RANKS_FAILED")
        self.read(1, 4, 0, 1)
        self.read(2, 5, 0, 1)
        self.breaks()
        self.read(2, 6, 1)
        self.breaks("after-report")

    def test_skewed_clocks_excuse_only_what_they_can(self):
        self.skew = 0.05
        self.write(0, 1, version=1)
        self.call(0, "fence", 2, 3)
        self.read(1, 3.04, 0)
        self.breaks()
        self.read(1, 3.06, 0)
        self.breaks("flushed")

    def test_a_writer_whose_record_is_missing_is_still_checked(self):
        self.faults = None
        del self.records[0]
        self.read(1, 1, 7)
        self.collective(2, failed=[0], status="RANKS_FAILED")
        self.breaks()
        self.read(2, 3, 6)
        self.breaks("taken-back")

    def test_both_paths_give_the_same_bits(self):
        self.call(0, "arithmetic", 1, 2, same_bits=False)
        self.breaks("same-bits")

    def test_a_buffer_that_was_given_up_is_left_alone(self):
        self.records[0].append({"note": "late_reply", "t": 1})
        self.breaks("late-reply")
