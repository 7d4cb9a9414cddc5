"""Half-failed nodes, stopped ranks and full links. A lease is 2 s, the timeout 10 s, and FERRY_EXPEL 30 s."""

from .story import Story


class Takeover(Story):
    def test_a_half_failed_node_loses_its_shards(self):
        self.fault("half", 1, 35, nodes=[3])
        self.keep_reading(1, 35, targets=(0, 1, 2))
        self.breaks("carry-on")
        self.keep_reading(28, 35, targets=[3])
        self.breaks()

    def test_and_is_expelled_in_the_end(self):
        self.fault("half", 1, 70, nodes=[3])
        self.dead.add(3)
        self.keep_reading(28, 70)
        self.breaks("carry-on")
        self.collective(58, failed=[3], status="RANKS_FAILED")
        self.breaks()

    def test_the_bytes_that_a_stopped_rank_holds_become_available(self):
        self.fault("stop_ranks", 1, 11, ranks=[3], in_write=True)
        self.keep_reading(1, 11)
        self.breaks("carry-on")
        for block in ("held", "held-int64"):
            self.keep_reading(2, 11, targets=[3], block=block)
        self.breaks()

    def test_writes_carry_on_too(self):
        self.fault("silence", 1, 9, nodes=[3])
        self.keep_reading(3, 9)
        self.write(1, 2, version=1)
        self.breaks("carry-on")
        self.call(1, "flush", 3, 4, target=3)
        self.breaks()

    def test_the_last_node_but_one_is_taken_over_too(self):
        self.crash(1, 1)
        self.crash(2, 20)
        self.fault("silence", 40, 50, nodes=[3])
        self.breaks("carry-on")

    def test_its_gets_pass_the_held_writes_of_other_ranks(self):
        self.faults[0]["little_memory"] = True
        self.fault("silence", 10, 22, nodes=[3])
        self.write(1, 15, version=1)
        self.keep_reading(10, 15)
        self.breaks("carry-on")
        self.keep_reading(15, 22)
        self.breaks()

    def test_gets_behind_a_write_that_was_under_way_have_a_name_of_their_own(self):
        self.faults[0]["little_memory"] = True
        self.fault("silence", 10, 22, nodes=[3])
        self.write(1, 10, version=1)
        self.breaks("held-gets")

    def test_a_lock_never_stays_under_way(self):
        self.fault("hamper", 1, 12, nodes=[3])
        self.call(0, "lock", 1, 11, "TIMEOUT", target=3)
        self.breaks("status")

    def test_a_get_of_mirrored_memory_does_not_time_out_on_one_crash(self):
        self.crash(3, 1)
        self.call(0, "fence", 1, 11, "TIMEOUT")
        self.breaks()
        self.call(0, "read", 1, 11, "UNREACHABLE", segment="mirrored", target=3)
        self.breaks("needless-timeout")

    def test_only_a_cut_is_felt_after_it_has_healed(self):
        self.fault("hamper", 1, 11, nodes=[3])
        self.call(0, "fence", 25, 35, "TIMEOUT")
        self.breaks("needless-timeout")
        self.fault("hamper", 1, 11, nodes=[3], links=[[3, 0]])
        self.breaks()

    def test_damaged_bytes_cost_only_a_delay(self):
        self.fault("damage", 1, 5)
        self.call(0, "fence", 1, 11, "TIMEOUT")
        self.breaks("needless-timeout")

    def test_and_are_counted(self):
        self.note("damaged", 1, packets=50, counted=20)
        self.breaks()
        self.note("damaged", 2, packets=50, counted=0)
        self.breaks("damage-shown")

    def test_a_full_link_stretches_a_call_and_fails_no_rank(self):
        self.fault("slow", 1, 41, nodes=[3])
        self.call(0, "fence", 1, 45)
        self.breaks()
        self.dead.add(3)
        self.breaks("progress")

    def test_a_call_that_never_returned_had_a_deadline_too(self):
        self.call(3, "fence", 1, None)
        self.crash(3, 30)
        self.breaks()
        self.keep_reading(20, 30, rank=3)
        self.breaks("deadline")

    def test_a_node_with_the_only_copy_is_given_twice_as_long(self):
        self.fault("hamper", 1, 41, nodes=[3], only_copy=True)
        self.dead.add(3)
        self.collective(35, failed=[3], status="RANKS_FAILED")
        self.breaks("needless-failure", "progress")

    def test_a_group_reports_its_failed_members_and_no_others(self):
        self.crash(3, 1)
        self.call(0, "group", 2, 3, "RANKS_FAILED", name="alloc", index=0, members=[0, 3])
        self.call(0, "group", 4, 5, name="free", index=0, members=[0, 3])
        self.breaks()
        self.call(1, "group", 2, 3, name="alloc", index=0, members=[1, 3])
        self.breaks("group")
        self.records[1][-1]["status"] = "RANKS_FAILED"
        self.call(2, "group", 2, 3, "RANKS_FAILED", name="alloc", index=0, members=[2])
        self.breaks("group")

    def test_a_node_that_lost_only_the_view_store_is_not_expelled_early(self):
        self.fault("hamper", 1, 110, nodes=[3], links=[[3, "store"], ["store", 3]])
        self.dead.add(3)
        self.collective(40, failed=[3], status="RANKS_FAILED")
        self.breaks("needless-failure")

    def test_but_in_the_end(self):
        self.fault("hamper", 1, 110, nodes=[3], links=[[3, "store"], ["store", 3]])
        self.dead.add(3)
        self.collective(105, failed=[3], status="RANKS_FAILED")
        self.breaks()
