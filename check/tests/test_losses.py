"""What excuses FERRY_ERR_LOST, and what must follow it. A repair may take 8 s."""

from ..checker.history import SECOND
from .story import Story


class Losses(Story):
    def lose(self, time):
        self.read(1, time, 0, status="LOST")

    def test_one_crash_never_does_even_after_a_warning(self):
        self.faults[0]["little_memory"] = True
        self.fault("hamper", 1, 4, nodes=[2])
        self.call(0, "fence", 3, 3.5, "UNPROTECTED")
        self.crash(3, 5)
        self.lose(6)
        self.breaks("needless-loss", "unprotected")

    def test_nor_two_crashes_of_the_same_node(self):
        self.crash(3, 1)
        self.fault("restart", 2, 3, nodes=[3])
        self.crash(3, 4)
        self.lose(6)
        self.breaks("needless-loss")

    def test_nor_a_long_silence_even_if_it_expelled_the_node(self):
        self.fault("hamper", 1, 27, nodes=[2])
        self.crash(3, 28)
        self.lose(29)
        self.breaks("needless-loss")
        self.dead.add(2)
        self.breaks("needless-loss")

    def test_however_long_it_was(self):
        self.fault("hamper", 1, 301, nodes=[2])
        self.dead.add(2)
        self.crash(3, 2)
        self.lose(302)
        self.breaks("needless-loss")

    def test_nor_if_the_job_runs_out_of_room_much_later(self):
        self.faults[0]["little_memory"] = True
        self.fault("hamper", 1, 41, nodes=[2])
        self.dead.add(2)
        self.crash(3, 2)
        self.lose(42)
        self.call(0, "fence", 200, 201, "UNPROTECTED")
        self.breaks("needless-loss")

    def test_a_write_that_was_confirmed_after_two_crashes_outlives_a_third(self):
        self.crash(3, 1)
        self.crash(2, 2)
        self.crash(1, 30)
        self.read(0, 31, 0, status="LOST")
        self.breaks()
        self.write(0, 20, version=1)
        self.call(0, "flush", 21, 22, target=3)
        self.breaks("confirmed")

    def test_a_flush_may_overlook_only_a_recent_crash(self):
        self.write(0, 0, version=1)
        self.crash(3, 1)
        self.crash(2, 8)
        self.read(0, 9, 0, status="LOST")
        self.call(0, "flush", 0.5, 2, target=3)
        self.breaks()
        self.records[0][-1]["t"] = 7 * SECOND
        self.breaks("confirmed")

    def test_a_collective_hides_no_later_flush(self):
        self.collective(0.2)
        self.test_a_flush_may_overlook_only_a_recent_crash()

    def test_the_call_of_a_group_confirms_a_write(self):
        self.crash(3, 1)
        self.crash(2, 2)
        self.crash(1, 30)
        self.read(0, 31, 0, status="LOST")
        self.write(0, 20, version=1)
        self.breaks()
        self.call(0, "group", 21, 22, name="barrier", members=[0], index=0, failed=[])
        self.breaks("confirmed")

    def test_a_crash_after_the_repair_was_due_is_a_single_one(self):
        self.crash(3, 1)
        self.crash(2, 10)
        self.lose(11)
        self.breaks("needless-loss")

    def test_a_stopped_rank_gives_the_repair_no_more_time(self):
        self.fault("stop_ranks", 0.5, 20, ranks=[2])
        self.test_a_crash_after_the_repair_was_due_is_a_single_one()

    def test_unless_there_was_no_room_and_the_job_had_warned(self):
        self.faults[0]["little_memory"] = True
        self.test_a_crash_after_the_repair_was_due_is_a_single_one()
        self.call(0, "fence", 5, 6, "UNPROTECTED")
        self.breaks()

    def test_two_crashes_do_not_touch_memory_that_is_at_home_on_a_third_node(self):
        self.crash(0, 2)
        self.crash(2, 3)
        self.lose(4)
        self.breaks()
        self.status_shows(1)
        self.breaks("needless-loss")

    def test_a_rank_that_knows_of_the_crash_and_finds_no_shard_at_risk_proves_the_repair(self):
        self.crash(3, 1)
        self.crash(2, 3)
        self.lose(4)
        self.rank_notes(0, "safe", 1.5, failed=[])
        self.breaks()
        self.rank_notes(0, "safe", 2, failed=[3])
        self.breaks("needless-loss")

    def test_the_second_crash_must_be_that_of_the_whole_copy(self):
        self.crash(3, 1)
        self.crash(2, 3)
        self.lose(4)
        self.status_shows(2, (3, "repairing", 2, 1))
        self.breaks()
        self.status_shows(2.5, (3, "repairing", 1, 2))
        self.breaks("needless-loss")

    def test_a_pause_and_then_a_crash_in_mid_repair_lose_nothing(self):
        self.fault("hamper", 1, 6, nodes=[3])
        self.status_shows(3.5, (3, "repairing", 2, 1))
        self.crash(2, 4)
        self.lose(7)
        self.breaks("needless-loss")

    def test_a_write_to_lost_memory_is_reported(self):
        self.crash(3, 1)
        self.write(0, 2, version=1, segment="unmirrored")
        self.call(0, "flush", 4, 5, target=3)
        self.breaks("silent-loss")
        self.call(0, "fence", 3, 4.5, "LOST")
        self.breaks()

    def test_what_a_phase_has_lost_is_lost_for_everyone(self):
        self.crash(1, 1)
        self.crash(2, 1.5)
        self.call(0, "phase_probe", 3, 3.1, "LOST", segment="phased", phase=1, target=3)
        self.call(0, "phase_probe", 4, 4.1, segment="phased", phase=1, target=0)
        self.read(0, 5, 0)
        self.breaks()
        self.call(3, "phase_probe", 2, 2.1, segment="phased", phase=1, target=3)
        self.breaks("lost-is-final")

    def test_a_cache_outlives_a_loss_only_until_the_unsealing(self):
        self.faults = None
        self.read(1, 1, 0, status="LOST")
        self.read(1, 2, 0, segment="sealed")
        self.breaks()
        self.collective(3, name="unseal")
        self.read(1, 4, 0, segment="sealed")
        self.breaks("lost-is-final")

    def test_an_expelled_node_s_own_memory_still_does_not_go_back(self):
        self.fault("hamper", 1, 41, nodes=[3])
        self.dead.add(3)
        self.collective(35, failed=[3], status="RANKS_FAILED")
        self.write(0, 0.1, version=1, segment="unmirrored")
        self.read(3, 36, 0, segment="unmirrored")
        self.breaks()
        self.read(3, 30, 1, segment="unmirrored")
        self.breaks("taken-back")
