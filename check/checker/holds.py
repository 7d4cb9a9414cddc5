"""When a live rank may have held a mutex too long. Only that lets a lock give up unhindered."""

from .history import DONE, NEVER, SLACK, Call, History, group


class KeptMutexes:
    def __init__(self, history: History):
        self.history = history
        self.sections = group((s for s in history.of("section") if s.keep), lambda section: section.mutex)
        self.all_sections = group(history.of("section"), lambda section: section.mutex)
        self.locks = group(history.of("lock"), lambda lock: (lock.target, lock.rank))
        self.holds = {mutex: list(self._recorded_holds(sections)) for mutex, sections in self.sections.items()}

    def explain(self, lock: Call) -> bool:
        """Whether one live rank may have held the mutex for a whole timeout of this lock."""
        holds = list(self._slow_holds(lock))
        if lock.target in self.holds:
            holds += [*self.holds[lock.target], *self._unrecorded_holds(lock)]
        return any(min(end, lock.end) - max(start, lock.start) >= self.history.settings.timeout for start, end in holds)

    def _slow_holds(self, lock):
        """Any section can last, since unlocking begins with a fence. But its hold is over once the next has begun.
        A lock that outlasts it has at most one more timeout, for a holder that locks again."""
        settings, sections = self.history.settings, self.all_sections[lock.target]
        for section, taken in zip(sections, [*(after.start for after in sections[1:]), NEVER]):
            end = min(section.end, taken + settings.skew)
            if not section.keep and section.status in DONE and lock.end <= end + settings.timeout + SLACK:
                yield section.start, end

    def _recorded_holds(self, sections):
        """A hold begins within the holder's lock, once the holder before it has begun to unlock or has died."""
        skew = self.history.settings.skew
        before = None
        for section in sections:
            released = before is not None and before.status in DONE
            # If a rank takes the mutex straight back, every attempt may still find that same rank.
            if not (released and before.rank == section.rank):
                start = self._asked_at(section.rank, section.mutex, section.start)
                if before is not None:
                    start = max(start, min(before.left if released else self._let_go_at(before), section.start))
            end = section.end if section.end < NEVER else section.start + section.keep + SLACK
            yield max(start - skew, section.start - SLACK), min(end, self._known_dead_at(section.rank)) + skew
            before = section

    def _unrecorded_holds(self, lock):
        """A rank whose record was cut short may have held it from then until it died, while nobody else did."""
        history, skew = self.history, self.history.settings.skew
        sections = [section for section in self.sections[lock.target] if section.status in DONE]
        for rank in set(history.ranks) - history.whole:
            start = history.last_heard.get(rank, 0)
            if start >= lock.end:
                continue
            asked = self._asked_at(rank, lock.target, NEVER)
            if not any(section.rank == rank and section.start >= asked for section in sections):
                start = min(start, asked)
            start, end = start - skew, self._known_dead_at(rank) + skew
            for section in sections:
                if section.rank != rank:
                    yield start, min(end, section.start + skew)
                    start = max(start, section.left - skew)
            yield start, end

    def _asked_at(self, rank, mutex, by) -> float:
        """When the rank began the last lock that may have taken the mutex."""
        *_, last = [lock for lock in self.locks[mutex, rank] if lock.start <= by] or [None]
        return by if last is None or last.status == "UNREACHABLE" else last.start

    def _let_go_at(self, section) -> float:
        """The earliest end of a hold that has none in the record."""
        history = self.history
        times = (section.start, *(fault.start for fault in history.faults))
        return min([section.start + section.keep, *(time for time in times if history.doomed(section.rank, time))])

    def _known_dead_at(self, rank) -> float:
        """News of a death may take a lease, once the view store is up. A crash itself explains timeouts for longer."""
        history, lease = self.history, self.history.settings.lease
        known = NEVER
        for fault in history.faults:
            killed = fault.effect == "kill_ranks" and rank in fault.ranks
            if killed or (fault.effect == "destroy" and history.node_of[rank] in fault.nodes):
                known = min(known, fault.struck + lease)
        for fault in history.faults:
            if fault.effect == "store" and fault.start < known:
                known = max(known, fault.healed + lease)
        return known
