"""Machines of two nodes each, cuts that last, and blackouts. FERRY_EXPEL is 30 s."""

from .story import RANKS, Story


class Machines(Story):
    def test_the_crashes_of_one_machine_s_nodes_lose_nothing(self):
        self.crash(3, 1)
        self.crash(2, 1.5)
        self.read(1, 3, 0, status="LOST")
        self.breaks()
        self.faults[0]["nodes_per_machine"] = 2
        self.breaks("needless-loss")

    def test_an_expelled_machine_may_miss_writes_to_its_unmirrored_memory_from_outside(self):
        self.fault("hamper", 1, 41, nodes=[2, 3])
        self.dead |= {2, 3}
        self.write(0, 2, version=1, segment="unmirrored")
        self.call(0, "fence", 3, 4, "TIMEOUT")
        self.collective(35, failed=[2, 3], status="LOST")
        self.read(2, 36, 0, segment="unmirrored")
        self.breaks("flushed")
        self.faults[0]["nodes_per_machine"] = 2
        self.breaks()

    def test_a_cut_costs_the_ranks_of_one_side_at_most(self):
        self.fault("hamper", 1, 70, nodes=[2, 3], sides=[[2], [3]])
        self.dead.add(3)
        self.collective(35, failed=[3], status="RANKS_FAILED")
        self.breaks()
        self.dead.add(2)
        self.collective(68, index=1, failed=[2, 3], status="RANKS_FAILED")
        self.breaks("both-sides")

    def test_a_blackout_costs_only_time_however_long_it_is(self):
        self.fault("blackout", 1, 70, nodes=[*RANKS])
        self.call(0, "fence", 2, 12, "TIMEOUT")
        self.breaks()
        self.dead.add(3)
        self.collective(75, failed=[3], status="RANKS_FAILED")
        self.breaks("needless-failure", "progress")

    def test_a_get_has_one_timeout_like_any_call(self):
        self.fault("blackout", 1, 70, nodes=[*RANKS])
        self.call(0, "read", 2, 21, "TIMEOUT", segment="mirrored", target=3, waits=True)
        self.breaks()
        self.call(0, "read", 22, 41, "UNREACHABLE", segment="mirrored", target=3)
        self.breaks("deadline")

    def test_nor_does_a_repair_extend_the_deadline(self):
        self.crash(3, 1)
        self.call(0, "flush", 1, 16, target=3)
        self.breaks("deadline")
        self.rank_notes(0, "at_risk", 8, **{"from": 3e9})
        self.breaks("deadline")

    def test_a_write_under_an_access_has_one_timeout_too(self):
        self.fault("blackout", 1, 70, nodes=[*RANKS])
        self.call(0, "mixed", 2, 70, verb="put", under_access=True)
        self.breaks("access-deadline")

    def test_and_one_in_a_task(self):
        self.fault("blackout", 1, 70, nodes=[*RANKS])
        self.call(0, "task_add", 2, 30, target=3)
        self.breaks("task-deadline")
