"""What was seen of one run. All times are those of time.monotonic()."""

from bisect import bisect_left
from dataclasses import dataclass, field

from .job import Setup
from .meter import Sample
from .schedule import Event

NEVER = float("inf")


@dataclass
class Life:
    machine: int
    booted: float
    samples: list[Sample]
    speeds: list[tuple[float, float]]  # From when its link had how many Mbit/s.
    lost: float = NEVER  # When the schedule cut, killed or warned it.
    isolated: bool = False
    ended: float = NEVER
    status: int | None = None  # Its launcher's, if that ended by itself.
    overflows: int = 0
    expelled: set[int] = field(default_factory=set)  # Its nodes that were, before it was lost.
    displaced: set[int] = field(default_factory=set)  # Its ranks whose shards others took over, before it was lost.
    footprints: list[tuple[float, float, int]] = field(default_factory=list)  # When, private MiB and descriptors.

    def between(self, first: float, last: float) -> list[Sample]:
        return self.samples[slice(self._index(first), self._index(last))]

    def _index(self, at: float) -> int:
        return bisect_left(self.samples, at, key=lambda sample: sample.at)

    def _count(self, counter: str, at: float) -> float:
        index = self._index(at)
        if index in (0, len(self.samples)):
            return float(getattr(self.samples[-1], counter)) if index else 0.0
        before, after = self.samples[index - 1], self.samples[index]
        low, high = getattr(before, counter), getattr(after, counter)
        return float(low + (high - low) * (at - before.at) / (after.at - before.at))

    def gain(self, counter: str, first: float, last: float) -> float:
        return self._count(counter, last) - self._count(counter, first)

    def seconds(self, first: float, last: float) -> float:
        return max(0.0, min(last, self.ended) - max(first, self.booted))

    def capacity(self, first: float, last: float) -> float:
        """The bytes that its link could have carried each way."""
        ends = [since for since, _ in self.speeds[1:]] + [NEVER]
        spans = zip(self.speeds, ends)
        return sum(mbit * 125e3 * self.seconds(max(first, since), min(last, end)) for (since, mbit), end in spans)


@dataclass
class Record:
    setup: Setup
    lease: float
    began: float = NEVER  # The work.
    ended: float = NEVER
    lives: list[Life] = field(default_factory=list)
    events: list[tuple[float, Event]] = field(default_factory=list)
    output: list[tuple[float, int, str]] = field(default_factory=list)  # When, by which machine, and the line.
    failures: list[str] = field(default_factory=list)
    loads: list[float] = field(default_factory=list)  # The host's load average, before and after.
