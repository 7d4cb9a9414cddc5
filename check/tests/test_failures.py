from .story import Story


class Failures(Story):
    def test_a_pause_shorter_than_expel_fails_no_rank(self):
        self.fault("hamper", 1, 11, nodes=[0])
        self.dead.add(0)
        self.collective(12, failed=[0], status="RANKS_FAILED")
        self.breaks("needless-failure", "progress")

    def test_a_reported_rank_does_not_finish(self):
        self.fault("hamper", 1, 41, nodes=[0])
        self.collective(35, failed=[0], status="RANKS_FAILED")
        self.breaks("expelled")

    def test_one_crash_loses_only_its_unmirrored_memory(self):
        self.crash(3, 1)
        self.read(1, 2, 0, segment="unmirrored", status="LOST")
        self.breaks()
        self.read(1, 3, 0, status="LOST")
        self.breaks("needless-loss")

    def test_a_second_crash_may_lose_only_what_was_not_mirrored_again(self):
        self.crash(3, 1)
        self.crash(2, 5)
        self.read(1, 6, 0, status="LOST")
        self.breaks()
        self.write(0, 2, version=1)
        self.call(0, "flush", 3, 4, target=3)
        self.breaks("needless-loss", "confirmed")

    def test_a_second_crash_after_the_repair_loses_nothing(self):
        self.crash(3, 1)
        self.faults.append({"note": "repaired", "t": 3e9})
        self.crash(2, 5)
        self.read(1, 6, 0, status="LOST")
        self.breaks("needless-loss")

    def test_lost_memory_stays_lost(self):
        self.crash(3, 1)
        self.read(1, 2, 0, segment="unmirrored", status="LOST")
        self.read(1, 3, 0, segment="unmirrored")
        self.breaks("lost-is-final")

    def test_unprotected_means_that_no_second_node_is_left(self):
        self.call(0, "fence", 5, 6, "UNPROTECTED")
        self.breaks("unprotected")
        for node in (1, 2, 3):
            self.crash(node, 1)
        self.breaks()

    def test_the_warning_lasts_while_there_is_no_mirror(self):
        self.faults[0]["little_memory"] = True  # A silence alone excuses no warning.
        self.crash(2, 1)
        self.crash(3, 1)
        self.faults.append({"note": "last_two", "t": 2e9})
        self.fault("silence", 3, 7.5, nodes=[1])
        self.call(0, "flush", 5, 6, "UNPROTECTED", target=1)
        self.call(0, "flush", 7, 8, target=1)
        self.breaks()
        self.call(0, "fence", 6.5, 7)
        self.breaks("unprotected")

    def test_a_node_whose_datagrams_pass_is_not_taken_over_before_expel(self):
        self.fault("hamper", 1, 41, nodes=[1], datagrams_pass=True)
        self.records[0].append({"note": "failovers", "count": 2, "t": 32e9})
        self.breaks()
        self.records[2].append({"note": "failovers", "count": 1, "t": 4e9})
        self.breaks("needless-failover")

    def test_a_job_runs_without_datagrams(self):
        self.fault("no_datagrams", 1, 3.5, nodes=[1])
        self.call(0, "fence", 1, 11, "TIMEOUT")
        self.records[0].append({"note": "failovers", "count": 1, "t": 3e9})
        self.breaks("needless-timeout", "needless-failover")

    def test_a_sealed_segment_refuses_writes(self):
        self.call(0, "put", 1, 2, expect="STATE")
        self.breaks("status")


class Waiting(Story):
    def test_a_wait_ends_in_time_unless_the_caller_was_stopped(self):
        self.call(0, "fence", 1, 20)
        self.breaks("deadline")
        self.records[0].append({"note": "stall", "from": 5e9, "t": 15e9})
        self.breaks()

    def test_a_try_waits_for_no_holder_and_leaves_nothing_under_way(self):
        self.call(0, "lock", 1, 20, target=1)
        self.breaks()
        self.call(1, "lock", 1, 20, target=2, only_tries=True)
        self.breaks("deadline")
        self.fault("hamper", 30, 41, nodes=[1])
        self.call(2, "try_lock", 30, 40, "TIMEOUT", target=1, only_tries=True)
        self.breaks("deadline", "status")

    def test_the_last_holders_are_waited_for_until_they_are_said_to_be_gone(self):
        self.crash(1, 1)
        self.crash(2, 1)
        self.call(0, "fence", 60, 70, "TIMEOUT")
        self.note("said_gone", 71, node=1, code=1)
        self.breaks("needless-timeout")
        self.note("said_gone", 72, node=1, code=0)
        self.breaks()
        self.call(0, "fence", 86, 96, "TIMEOUT")
        self.breaks("needless-timeout")

    def test_an_order_excuses_nothing_before_the_last_crash_of_its_node(self):
        self.crash(1, 1)
        self.fault("restart", 2, 3, nodes=[1])
        self.call(0, "fence", 60, 70, "TIMEOUT")
        self.crash(1, 80)
        self.note("said_gone", 90, node=1, code=0)
        self.breaks("needless-timeout")

    def test_a_reset_is_only_a_delay(self):
        self.fault("reset", 1, 2, nodes=[1])
        self.call(0, "fence", 1, 11, "TIMEOUT")
        self.breaks("needless-timeout")

    def test_mirrors_take_over_from_a_silent_node(self):
        self.fault("silence", 1, 11, nodes=[3])
        self.keep_reading(3, 11, targets=(0, 1, 2))
        self.breaks("carry-on")
        self.read(0, 10, 0)
        self.breaks("carry-on")  # That is too late.
        self.read(0, 4, 0)
        self.breaks()

    def silence_after_a_crash(self, start=5, unread=3, breaks=()):
        """Node 2 may hold the only copy of rank 3's memory, or of its own."""
        self.crash(3, 1)
        self.fault("silence", start, 15, nodes=[2])
        self.keep_reading(start, 15, targets={0, 1, 2, 3} - {unread})
        self.breaks(*breaks)

    def test_they_may_not_if_the_crashed_node_was_the_mirror(self):
        self.silence_after_a_crash(unread=2)

    def test_they_do_after_a_crash_if_the_memory_is_at_home_on_a_third_node(self):
        self.silence_after_a_crash(unread=1, breaks=["carry-on"])

    def test_they_do_long_after_a_crash(self):
        self.silence_after_a_crash(start=7, breaks=["carry-on"])

    def test_they_do_after_a_crash_once_the_memory_was_served_without_its_leases(self):
        self.silence_after_a_crash()
        self.read(0, 2, 0)
        self.breaks()
        self.read(0, 8, 0)
        self.breaks("carry-on")

    def test_they_do_after_a_crash_once_the_repairs_have_ended(self):
        self.silence_after_a_crash()
        self.faults.append({"note": "repaired", "t": 3e9})
        self.breaks("carry-on")

    def test_they_do_after_a_crash_once_a_write_was_mirrored_again(self):
        self.silence_after_a_crash()
        self.write(0, 2, version=1)
        self.call(0, "flush", 3, 4, target=3)
        self.breaks("carry-on")

    def test_a_get_before_the_silence_proves_a_repair(self):
        self.silence_after_a_crash()
        self.read(0, 4, 0)
        self.breaks("carry-on")

    def test_a_reset_does_not_renew_the_time_for_an_old_repair(self):
        self.fault("reset", 7, 8, nodes=[1])
        self.silence_after_a_crash(start=9, breaks=["carry-on"])

    def test_a_fault_during_the_repair_does(self):
        self.fault("hamper", 2, 6, nodes=[1])
        self.silence_after_a_crash(start=9)

    def test_the_silent_node_must_be_the_one_with_the_only_copy(self):
        self.silence_after_a_crash()
        self.status_shows(13, (3, "orphaned", 3, 2))
        self.breaks()
        self.status_shows(14, (3, "repairing", 1, 2))
        self.breaks("carry-on")

    def test_survivors_finish(self):
        self.call(0, "fence", 1, None)
        self.dead.add(0)
        self.breaks("progress")

    def test_a_launcher_whose_survivors_finished_exits_with_zero(self):
        self.faults.append({"note": "exit", "code": 1, "ranks": [0]})
        self.breaks("exit-code")
