"""Rank 3 has a task, and another of its threads makes a get that never returns. It then says that it ends unheard."""

from .story import Story

NEEDLESS = ("needless-failure", "progress", "exit-code")


class Unheard(Story):
    def ends(self, watched=True, task=0, call_ends=None, says_so=True):
        self.collective(1, name="tasks_begin", pool=1, count=1, watched=watched)
        self.call(3, "tasks_next", 2, 2.1, pool=1, thread=0, task=task)
        self.call(3, "flush", 3, call_ends, target=0)
        self.collective(9, index=1, failed=[3], status="RANKS_FAILED")
        self.dead.add(3)
        self.note("exit", 999, code=1, ranks=[2, 3])
        if says_so:
            self.note("unheard", 999, rank=3)

    def test_it_may_while_its_node_is_silent(self):
        self.fault("silence", 2.5, 7, nodes=[3])
        self.ends()
        self.breaks()

    def test_or_cut_off_from_the_store_too(self):
        self.fault("hamper", 2.5, 7, nodes=[3], links=[[3, 0], [3, "store"]])
        self.ends()
        self.breaks()

    def test_not_while_it_reaches_the_store(self):
        self.fault("hamper", 2.5, 7, nodes=[3], links=[[3, 0]])
        self.ends()
        self.breaks(*NEEDLESS)

    def test_not_for_the_silence_of_another_node(self):
        self.fault("silence", 2.5, 7, nodes=[0])
        self.ends()
        self.breaks(*NEEDLESS)

    def test_not_in_a_blackout(self):
        self.fault("blackout", 2.5, 7, nodes=[0, 1, 2, 3])
        self.ends()
        self.breaks(*NEEDLESS)

    def test_not_before_it_has_tried_for_two_seconds(self):
        self.fault("silence", 2.5, 4.9, nodes=[3])
        self.ends()
        self.breaks(*NEEDLESS)

    def test_not_if_it_was_paused_itself(self):
        self.fault("silence", 2.5, 7, nodes=[3])
        self.rank_notes(3, "stall", 7, **{"from": 3e9})
        self.ends()
        self.breaks(*NEEDLESS)

    def test_not_once_unwatched_or_dismissed_nor_without_a_call_or_a_word(self):
        for change in {"watched": False}, {"task": -1}, {"call_ends": 3.1}, {"says_so": False}:
            with self.subTest(change):
                self.setUp()
                self.fault("silence", 2.5, 7, nodes=[3])
                self.ends(**change)
                self.breaks(*NEEDLESS)
