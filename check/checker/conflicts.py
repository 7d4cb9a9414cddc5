"""A block has a conflict if another rank has changed its bytes, and only then. The rules of cells.py judge its sums."""

from collections import defaultdict
from collections.abc import Iterator

from .floor import Floor
from .history import DONE, REFUSED, Call, History, Violation, group


def check(history: History) -> Iterator[Violation]:
    ends = (end for end in history.of("block_end") if end.status in DONE)
    for (block, target), found in group(ends, lambda end: (end.block, end.target)).items():
        gets, writes = (
            [call for call in history.at(target, op) if str(call.segment) == "owned" and call.block == block]
            for op in ("read", "write")
        )
        yield from _check_reasons(history, [end for end in found if end.conflict], writes)
        yield from _check_noticed(history, [end for end in found if not end.conflict], gets)
        yield from _check_visible(history, [end for end in found if end.version and not end.conflict], gets)


def _check_reasons(history: History, ends: list[Call], writes: list[Call]) -> Iterator[Violation]:
    """Some other rank must have issued a version that the block had not seen whole."""
    issued: dict[int, Floor] = defaultdict(Floor)
    for write in writes:
        if write.status not in REFUSED:
            issued[write.rank].add(write.start - history.settings.skew, write.version, write)
    for end in ends if history.all_whole else ():
        if not any(writer != end.rank and oldest < issued[writer].at(end.end)[0] for writer, oldest, *_ in end.found):
            yield Violation("conflict", "no other rank had written to the block's bytes", (end,))


def _check_noticed(history: History, ends: list[Call], gets: list[Call]) -> Iterator[Violation]:
    seen: dict[int, Floor] = defaultdict(Floor)
    for get in gets:
        for writer, *_, total in get.seen or ():
            seen[writer].add(get.end + history.settings.skew, total, get)
    for end in ends:
        for writer, *_, total in end.found:
            known, get = seen[writer].at(end.start)
            if writer != end.rank and total < known:
                yield Violation("conflict", f"it passed over a write of rank {writer} that had been seen", (get, end))


def _check_visible(history: History, ends: list[Call], gets: list[Call]) -> Iterator[Violation]:
    """A block's end waits until its stores are mirrored, so they need no flush."""
    put: dict[int, Floor] = defaultdict(Floor)
    for end in ends:
        put[end.rank].add(end.end + history.settings.skew, end.version, end)
    for get in gets:
        for writer, oldest, _, invalid, _ in get.seen or ():
            version, end = put[writer].at(get.start)
            if oldest < version and not invalid:
                yield Violation("flushed", "a block had ended, and a later get lacks its stores", (end, get))
