"""What the lives of one rank wrote to its cell on one target, and what everybody read there."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import accumulate

from ..checker.history import DONE, NEVER, Call, History, Violation, group
from .lives import STRIDE, number_of, rank_of
from .roster import reports


class Highest:
    """Of values that each hold from some time on."""

    def __init__(self, values: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(values)
        self._times = [time for time, _ in ordered]
        self._highest = [*accumulate((value for _, value in ordered), max, initial=0)]

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]


def _stamp(call: Call) -> int:
    return int((number_of(call.rank) << 32) + call.version)


def _count(read: Call, life: int) -> int:
    return int(read.counts[number_of(life)]) if number_of(life) < len(read.counts) else 0


def _check_stamps(reads: list[Call], writes: list[Call], flushes: list[Call]) -> Iterator[Violation]:
    issued = {0: 0.0} | {_stamp(write): write.start for write in writes}
    safe = Highest([*((f.end, _stamp(f)) for f in flushes), *((read.end, read.oldest) for read in reads)])
    for read in reads:
        if max(issued.get(read.oldest, NEVER), issued.get(read.newest, NEVER)) > read.end:
            yield Violation("invented", "a get gave what nobody had put", (read,))
        elif read.oldest < (stamp := safe.before(read.start)):
            rule = "late-write" if 0 < read.oldest and read.oldest >> 32 < stamp >> 32 else "flushed"
            yield Violation(rule, f"the put {divmod(stamp, 1 << 32)} had been flushed or seen", (read,))


def _check_counts(life: int, reads: list[Call], writes: list[Call], flushes: list[Call]) -> Iterator[Violation]:
    issued = Highest((write.start, write.version) for write in writes if write.rank == life)
    flushed = ((flush.end, flush.version) for flush in flushes if flush.rank == life)
    safe = Highest([*flushed, *((read.end, _count(read, life)) for read in reads)])
    for read in reads:
        if _count(read, life) > issued.before(read.end):
            yield Violation("exactly-once", f"life {life} had added only {issued.before(read.end)}", (read,))
        if _count(read, life) < safe.before(read.start):
            yield Violation("flushed", f"{safe.before(read.start)} of life {life} had been flushed or seen", (read,))


def _check_silence(life: int, reads: list[Call]) -> Iterator[Violation]:
    """These reads began once nothing more of the life could appear."""
    first = min(reads, key=lambda read: read.end, default=None)
    for read in reads:
        assert first
        has_put = first.end < read.start and read.newest >> 32 == number_of(life) and read.newest > first.newest
        if has_put or _count(read, life) != _count(first, life):
            yield Violation("late-write", f"life {life} wrote after it was reported or replaced", (first, read))


def check(history: History) -> Iterator[Violation]:
    reported = reports(history)
    writes = group(history.of("write"), lambda call: (call.target, rank_of(call.rank)))
    answered = [call for call in history.of("read", "flush") if call.status in DONE]
    served = group(answered, lambda call: (call.target, rank_of(call.rank)))
    for cell, reads in group((c for c in answered if c.op == "read"), lambda call: (call.target, call.writer)).items():
        flushes = [call for call in served[cell] if call.op == "flush"]
        yield from _check_stamps(reads, writes[cell], flushes)
        seen = range(cell[1], STRIDE * max(len(read.counts) for read in reads), STRIDE)
        for life in {*seen, *(write.rank for write in writes[cell])}:
            yield from _check_counts(life, reads, writes[cell], flushes)
            replaced = min((call.end for call in served[cell] if call.rank > life), default=NEVER)
            silent = min(replaced, reported[life].end if life in reported else NEVER)
            yield from _check_silence(life, [read for read in reads if read.start > silent])
