"""Drains, returns and slow nodes."""

from .story import Story


class Drains(Story):
    def test_a_refusal_needs_a_reason(self):
        self.note("drain_refused", 1, others=1, on_one_machine=False)
        self.note("drain_refused", 2, others=2, on_one_machine=True)
        self.breaks()
        self.note("drain_refused", 3, others=2, on_one_machine=False)
        self.breaks("drain")

    def test_the_node_holds_nothing_afterwards(self):
        self.note("drained", 1, node=3, roles=1)
        self.breaks("drain")

    def test_no_shard_is_at_risk_meanwhile(self):
        self.fault("drain", 1, 3, nodes=[3])
        self.rank_notes(0, "at_risk", 2.5, **{"from": 1.5e9})
        self.breaks("drain")

    def test_service_goes_on_and_no_timeout_is_excused(self):
        self.fault("drain", 1, 12, nodes=[3])
        self.breaks("carry-on")
        self.keep_reading(1, 12, rank=3)
        self.breaks()
        self.call(0, "fence", 1, 11, "TIMEOUT")
        self.breaks("needless-timeout")

    def test_the_crash_of_a_drained_node_does_not_count_towards_a_loss(self):
        self.crash(3, 2)
        self.crash(2, 2.1)
        self.read(1, 3, 0, status="LOST")
        self.breaks()
        self.note("drained", 1, node=3, roles=0)
        self.breaks("needless-loss")


class Leaving(Story):
    def leave(self, node, time):
        self.fault("destroy", time, time, nodes=[node], emptied=True)
        self.dead.add(node)

    def test_nobody_waits_for_its_expulsion(self):
        self.note("given_up", 9, nodes=[3], **{"from": 2e9})
        self.breaks()
        self.note("given_up", 42, nodes=[3], **{"from": 12e9})
        self.breaks("leave")

    def test_nor_does_a_collective_that_all_others_have_entered(self):
        self.leave(3, 2)
        self.note("given_up", 3, nodes=[3], **{"from": 2e9})
        for rank in range(3):
            self.call(rank, "collective", 2 + rank, 32, "RANKS_FAILED", name="barrier", index=0, failed=[3])
        self.keep_reading(1, 33)
        self.breaks("leave")
        self.fault("stop_ranks", 3, 31, ranks=[1])
        self.breaks()

    def test_but_the_program_may_be_busy_before_it(self):
        self.leave(3, 2)
        self.note("given_up", 3, nodes=[3], **{"from": 2e9})
        self.collective(32, failed=[3], status="RANKS_FAILED")
        self.breaks()

    def test_it_does_not_count_towards_a_loss(self):
        self.leave(3, 2)
        self.crash(2, 2.1)
        self.collective(4, failed=[2, 3], status="RANKS_FAILED")
        self.read(1, 3, 0, status="LOST")
        self.breaks("needless-loss")


class Returns(Story):
    def test_memory_comes_home(self):
        self.note("homecoming", 1, node=3, away=[3])
        self.breaks("return")

    def test_only_what_changed_is_fetched(self):
        self.note("quiet_return", 9, node=3, held=1000, **{"from": 2e9})
        self.rank_notes(3, "received", 1, bytes=5000)
        self.rank_notes(3, "received", 7, bytes=5100)
        self.breaks()
        self.rank_notes(3, "received", 8, bytes=5500)
        self.breaks("return")


class SlowNodes(Story):
    def test_only_a_troubled_link_is_called_slow(self):
        self.note("shards", 5, listed=[], slow=[3], **{"from": 5e9})
        self.breaks("shed")
        self.fault("slow", 1, 4, nodes=[3])
        self.breaks()

    def test_a_very_slow_one_is(self):
        self.note("should_shed", 5, did=False)
        self.breaks("shed")

    def test_a_launcher_that_has_left_says_so(self):
        self.note("departed", 1, machine=1, code=143)
        self.breaks()
        self.note("departed", 2, machine=2, code=0)
        self.breaks("exit-code")


class SilenceInLeaving(Story):
    def leave(self, pause_ends, lost_at):
        self.fault("kill_ranks", 1, 1, ranks=[3])
        self.fault("hamper", 2, pause_ends, nodes=[3])
        self.fault("destroy", 6, 6, nodes=[3], emptied=True)
        self.dead.add(3)
        self.read(1, lost_at, 0, segment="unmirrored", status="LOST")

    def test_after_a_lease_the_machine_counts_as_taken_away(self):
        self.leave(pause_ends=5, lost_at=4)
        self.breaks()

    def test_no_sooner(self):
        self.leave(pause_ends=5, lost_at=3)
        self.breaks("needless-loss")

    def test_nor_after_a_shorter_pause(self):
        self.leave(pause_ends=3, lost_at=4)
        self.breaks("needless-loss")

    def test_and_never_with_mirrored_memory(self):
        self.leave(pause_ends=5, lost_at=4)
        self.read(1, 4, 0, status="LOST")
        self.breaks("needless-loss")
