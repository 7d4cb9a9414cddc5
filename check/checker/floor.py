"""A value that may only grow, and the evidence of how far it had grown at each time."""

from bisect import bisect_left


class Floor:
    def __init__(self):
        self._facts, self._times = [], None

    def add(self, time: float, value: int, evidence) -> None:
        assert self._times is None, "facts come before questions"
        self._facts.append((time, value, evidence))

    def at(self, time: float):
        """The highest value known before `time`, and its evidence."""
        if self._times is None:
            rising = [(-1, 0, None)]
            for fact in sorted(self._facts, key=lambda fact: fact[0]):
                if fact[1] > rising[-1][1]:
                    rising.append(fact)
            self._facts, self._times = rising, [fact[0] for fact in rising]
        return self._facts[max(0, bisect_left(self._times, time) - 1)][1:]
