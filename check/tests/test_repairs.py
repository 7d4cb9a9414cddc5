"""Memory without a mirror, and jobs with little memory. A repair may take 8 s."""

from .story import Story


class Repairs(Story):
    def at_risk(self, since, time):
        self.records[0].append({"note": "at_risk", "from": since * 1e9, "t": time * 1e9})

    def use_little_memory(self):
        self.faults[0]["little_memory"] = True

    def test_everything_has_a_mirror_soon_after_a_pause(self):
        self.use_little_memory()
        self.fault("hamper", 1, 5, nodes=[2])
        self.at_risk(3, 12)
        self.breaks()
        self.at_risk(3, 14)
        self.breaks("repair")

    def test_and_after_a_crash_if_there_is_room(self):
        self.crash(3, 1)
        self.at_risk(1, 20)
        self.breaks("repair")
        self.use_little_memory()
        self.breaks()
        self.fault("restart", 2, 3, nodes=[3])
        self.breaks("repair")

    def test_little_memory_excuses_a_warning_only_after_a_crash(self):
        self.use_little_memory()
        self.fault("hamper", 1, 5, nodes=[2])
        self.call(0, "fence", 4, 5, "UNPROTECTED")
        self.breaks("unprotected")
        self.crash(3, 2)
        self.breaks()

    def test_and_a_refused_allocation_only_once_shards_may_have_moved(self):
        self.use_little_memory()
        self.collective(5, name="alloc", status="NO_MEMORY")
        self.breaks("status")
        self.fault("hamper", 1, 4, nodes=[2])
        self.breaks()

    def test_a_write_to_an_unprotected_shard_draws_a_warning(self):
        self.write(0, 2, version=1)
        self.call(0, "flush", 3, 4, target=3)
        self.status_shows(1, (3, "unprotected", 3, None))
        self.breaks()
        self.status_shows(5, (3, "unprotected", 3, None))
        self.breaks("unprotected")

    def test_without_room_barriers_warn_too(self):
        self.use_little_memory()
        self.crash(3, 1)
        self.collective(2, failed=[3], status="RANKS_FAILED")
        self.note("no_room", 3)
        self.collective(4, index=1, failed=[3], status="UNPROTECTED")
        self.breaks()
        self.collective(5, index=2, failed=[3])
        self.breaks("unprotected")

    def test_and_so_do_unlocks(self):
        self.note("no_room", 3)
        self.call(0, "unlock", 4, 5)
        self.breaks("unprotected")
