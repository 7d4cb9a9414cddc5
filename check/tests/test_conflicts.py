"""Ranks 0 and 1 add to one sum on rank 3."""

from .story import Story

WHERE = {"segment": "owned", "block": "small", "target": 3}


def cells(*versions):
    return [[writer, version, version, 0, 2 * version] for writer, version in enumerate(versions)]


class Conflicts(Story):
    def get(self, rank, start, *versions):
        self.call(rank, "read", start, start + 0.1, seen=cells(*versions), **WHERE)

    def block(self, conflict, writes=True, found=(0, 0)):
        """Rank 0's, from 2 to 5."""
        self.get(0, 2, *found)
        if writes:
            self.call(0, "write", 4, 5, "CONFLICT" if conflict else "OK", version=1, steps=True, **WHERE)
        version = 1 if writes else None
        self.call(0, "block_end", 4, 5, found=cells(*found), version=version, conflict=conflict, steps=True, **WHERE)

    def add(self, start, status="OK"):
        self.call(1, "write", start, start + 0.1, status, version=1, **WHERE)

    def test_a_conflict_needs_a_write_of_another_rank(self):
        self.block(conflict=True)
        self.breaks("conflict")
        self.add(6)
        self.breaks("conflict")

    def test_one_that_is_under_way_will_do(self):
        self.add(4.5)
        self.block(conflict=True)
        self.breaks()

    def test_but_not_one_that_the_block_had_seen(self):
        self.add(1)
        self.block(conflict=True, found=(0, 1))
        self.breaks("conflict")

    def test_nor_one_that_had_a_conflict_itself(self):
        self.add(3, "CONFLICT")
        self.block(conflict=True)
        self.breaks("conflict")

    def test_even_a_block_that_only_reads_must_notice_a_write_that_was_seen(self):
        self.add(3)
        self.block(conflict=False, writes=False)
        self.breaks()
        self.get(2, 3.5, 0, 1)
        self.breaks("conflict")

    def test_a_block_with_a_conflict_puts_nothing(self):
        self.add(3)
        self.block(conflict=True)
        self.get(2, 6, 1, 1)
        self.breaks("refused")

    def test_one_without_is_visible_when_it_ends(self):
        self.block(conflict=False)
        self.get(2, 4.5, 0, 0)
        self.breaks()
        self.get(2, 6, 0, 0)
        self.breaks("flushed")

    def test_no_other_memory_has_conflicts(self):
        self.write(0, 1, 1, "CONFLICT")
        self.breaks("status")
