from .story import Story


class Saves(Story):
    def look(self, op, time, save, *versions, invalid=0, part_of=None):
        for target, version in enumerate(versions):
            holds = [10, version, version, invalid, 10 * version]
            self.call(1, op, time, time + 0.1, segment="saved", save=save, target=target, holds=holds, part_of=part_of)

    def save(self, number, status="OK"):
        self.collective(2 * number, index=number, name="save", save=number, status=status)
        self.look("saved_part", 2 * number + 1, number, number, number)

    def setUp(self):
        super().setUp()
        self.faults = None
        self.save(1)

    def test_a_confirmed_save_replaces_the_earlier_one(self):
        self.save(2)
        self.look("restored_part", 9, 2, 1, 1)
        self.breaks("save")

    def test_one_that_gave_an_error_need_not(self):
        self.save(2, "LOST")
        self.look("restored_part", 9, 2, 1, 1)
        self.breaks()

    def save_without_rank_0(self, status, restored):
        self.faults = [{"note": "settings", "records_kept": True}]
        self.crash(0, 3.5)
        self.collective(4, index=2, failed=[0], name="save", save=2, status=status)
        self.look("saved_part", 5, 2, 2, 2)
        self.look("restored_part", 9, 2, restored, restored)

    def test_one_that_finds_failed_ranks_is_refused(self):
        self.save_without_rank_0("NOT_SAVED", restored=1)
        self.breaks()

    def test_it_is_not_confirmed(self):
        self.save_without_rank_0("RANKS_FAILED", restored=2)
        self.breaks("save")

    def test_it_replaces_nothing(self):
        self.save_without_rank_0("NOT_SAVED", restored=2)
        self.breaks("save")

    def test_no_other_is_refused(self):
        self.save(2, "NOT_SAVED")
        self.breaks("failed-set")

    def test_unless_a_rank_has_asked_for_that(self):
        self.call(2, "refuse_save", 3.5, 3.6, save=2)
        self.save(2, "NOT_SAVED")
        self.breaks()
        self.save(3, "NOT_SAVED")
        self.breaks("failed-set")

    def test_and_then_it_must_be(self):
        self.call(2, "refuse_save", 3.5, 3.6, save=2)
        self.save(2)
        self.breaks("save")

    def test_but_for_one_after_a_loss_has_hidden_failed_ranks(self):
        self.faults = []
        self.crash(0, 3.5)
        self.faults = None  # So the loss needs no reason.
        self.collective(4, index=2, failed=[0], status="LOST")
        self.collective(6, index=3, failed=[0], name="save", save=2, status="NOT_SAVED")
        self.breaks()
        self.collective(8, index=4, failed=[0], name="save", save=3, status="NOT_SAVED")
        self.breaks("failed-set")

    def test_and_that_one_must_be(self):
        self.dead.add(0)
        self.collective(4, index=2, failed=[0], status="LOST")
        self.collective(6, index=3, failed=[0], name="save", save=2)
        self.breaks("save")

    def test_even_if_a_group_has_heard_of_them(self):
        self.faults = None
        self.dead.add(0)
        self.collective(4, index=2, failed=[0], status="LOST")
        self.call(1, "group", 5, 5.1, "RANKS_FAILED", name="alloc", index=3, members=[0, 1])
        self.collective(6, index=3, failed=[0], name="save", save=2)
        self.breaks("save")

    def test_but_the_two_are_never_mixed(self):
        self.save(2, "LOST")
        self.look("restored_part", 9, 2, 1, 2)
        self.breaks("save")

    def test_nor_are_the_segments_of_two(self):
        self.look("saved_part", 3, 1, 1, part_of=1)
        self.save(2, "LOST")
        self.look("saved_part", 5, 2, 2, part_of=1)
        self.look("restored_part", 9, 2, 2)
        self.look("read_part", 9, 2, 1, part_of=1)
        self.breaks("save")

    def test_the_state_is_that_of_the_same_save(self):
        self.save(2, "LOST")
        self.collective(8, index=3, name="saved_open", save=2, values=[1, 2])
        self.look("restored_part", 9, 2, 2, 2)
        self.breaks("save")

    def test_every_word_is_right(self):
        self.look("saved_part", 4, 1, 1, invalid=1)
        self.breaks("save")

    def test_a_save_completes_earlier_writes(self):
        self.call(0, "save_put", 3.5, 3.6, segment="saved", save=2, target=0)
        self.collective(4, index=2, name="save", save=2)
        self.look("saved_part", 5, 2, 1)
        self.breaks("save")

    def test_so_does_one_that_is_refused(self):
        self.call(1, "save_put", 3.5, 3.6, segment="saved", save=2, target=0)
        self.save_without_rank_0("NOT_SAVED", restored=1)
        self.breaks()
        self.call(1, "save_put", 3.6, 3.7, segment="saved", save=2, target=2)
        self.look("saved_part", 6, 2, 2, 2, 1)
        self.breaks("save")

    def test_no_fault_excuses_a_bad_file(self):
        self.collective(4, index=2, name="restore", status="DISK")
        self.breaks("status")

    def test_a_reader_loses_its_save_only_to_a_later_one_that_went_on_without_it(self):
        self.call(1, "read_part", 5, 9, "DISK", segment="saved", save=1, target=0)
        self.faults = [{"note": "settings"}]
        self.crash(1, 4)
        self.breaks("status")
        self.collective(6, index=2, name="save", save=2, failed=[1], status="RANKS_FAILED")
        self.breaks()

    def test_not_to_one_that_was_refused(self):
        self.call(1, "read_part", 5, 9, "DISK", segment="saved", save=1, target=0)
        self.faults = [{"note": "settings"}]
        self.crash(1, 4)
        self.collective(6, index=2, name="save", save=2, failed=[1], status="NOT_SAVED")
        self.breaks("status")
