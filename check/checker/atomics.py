"""Counters (fetch-add and compare-swap), swaps and mutexes."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations, islice

from .floor import Floor
from .history import DONE, NEVER, REFUSED, History, Violation, group

WORD = 1 << 64
MOST_COMBINATIONS = 100_000


def _position(value: int) -> int:
    """A counter's low half counts its updates, and its high half sums their identities."""
    return value & 0xFFFFFFFF


def check_counters(history: History):
    for calls in group(history.of("count"), lambda call: (call.segment, call.target)).values():
        done = [call for call in calls if call.status in DONE]
        values = {0: (0, None)}  # The counter's value at each position, and who says so.
        tickets, floor = {}, Floor()
        for call in done:
            states = [call.old % WORD]
            if call.add is not None and call.expected in (None, call.old):
                states.append((call.old + call.add) % WORD)
                if (first := tickets.setdefault(_position(call.old), call)) is not call:
                    yield Violation("ticket", "two updates got the same ticket", (first, call))
                    continue
            for value in states:
                known, witness = values.setdefault(_position(value), (value, call))
                if known != value:
                    yield Violation("ticket", "the counter has two different pasts", (witness, call))
            floor.add(call.end + history.settings.skew, _position(states[-1]), call)

        for call in done:
            position, earlier = floor.at(call.start)
            if _position(call.old) < position:
                yield Violation("ticket", "the counter went back", (earlier, call))
        if history.all_whole:
            unsure = [call for call in calls if call.add is not None and call.status not in DONE | REFUSED]
            yield from _check_gaps(history, values, tickets, unsure)


def _check_gaps(history, values, tickets, unsure):
    """A ticket that nobody got must be the work of a call that never learnt its outcome, and of each only once."""
    positions = sorted(values)
    for low, high in zip(positions, positions[1:]):
        if low in tickets:
            continue
        (before, earlier), (after, later) = values[low], values[high]
        candidates = [call for call in unsure if not history.before(later.end, call)]
        choices = islice(combinations(candidates, min(high - low, len(candidates) + 1)), MOST_COMBINATIONS)
        match = next((calls for calls in choices if (before + sum(c.add for c in calls)) % WORD == after), None)
        if match is None:
            message = f"the counter moved from {low} to {high} by no call that could have done it"
            yield Violation("ticket", message, (earlier, later))
        else:
            unsure = [call for call in unsure if call not in match]


def check_swaps(history: History):
    for calls in group(history.of("swap"), lambda call: call.target).values():
        stored = {call.value: call for call in calls if call.status not in REFUSED}
        taken = {}
        for call in calls:
            if call.status not in DONE:
                continue
            if (first := taken.setdefault(call.old, call)) is not call:
                yield Violation("swap", "two swaps took the same value out", (first, call))
            source = stored.get(call.old)
            if source is call or (source and history.before(call.end, source)):
                yield Violation("swap", "a swap took out a value that had not been put in yet", (source, call))
            elif not source and call.old != 0 and history.all_whole:
                yield Violation("swap", "a swap took out a value that nobody put in", (call,))


def check_tries(history: History) -> Iterator[Violation]:
    """Only one thread uses a lone mutex, and unlocks it before it tries again."""
    for call in history.of("try_lock"):
        if call.lone and call.status in DONE and (not call.taken or call.status == "RANKS_FAILED"):
            yield Violation("mutex", "a try found a holder of a mutex that was free", (call,))


def check_mutexes(history: History):
    locks = group(history.of("lock"), lambda call: call.target)
    shared = (call for call in history.of("unlock") if not call.lone)
    unlocks = defaultdict(float, {call.rank: call.start for call in shared})  # Each rank's last.
    for mutex, sections in group(history.of("section"), lambda call: call.mutex).items():
        floor, holder = Floor(), None
        for section in sections:
            if section.status in DONE and section.found is not None:
                floor.add(section.left + history.settings.skew, section.found + 1, section)

        for count, section in enumerate(sections):
            # A rank that never unlocked may have been expelled long before it noticed.
            if section.status in DONE:
                # With skewed clocks, the one that seems to have begun later may have been the earlier holder.
                if holder and history.settings.skew < min(holder.left - section.start, section.left - holder.start):
                    yield Violation("mutex", "two ranks held it at once", (holder, section))
                if not holder or holder.left < section.left:
                    holder = section
                yield from _check_guarded_word(history, section, count, floor)
            if section.locked == "taken over" and not any(history.doomed(r, section.start) for r in history.ranks):
                yield Violation("mutex", "it was taken over although no rank had failed", (section,))
            if section.status is None and history.all_whole and unlocks[section.rank] < section.start:
                yield from _check_abandoned(history, section, sections[count + 1 :], sections, locks[mutex])

        finished = [section for section in sections if section.status in DONE and section.found is not None]
        for same in group(finished, lambda section: section.found).values():
            if len(same) > 1:
                yield Violation("mutex", "an increment made under it was lost", tuple(same))


def _check_guarded_word(history, section, sections_before, floor):
    if section.found is None:
        return
    least, earlier = floor.at(section.start)
    if section.found < least:
        yield Violation("mutex", "a holder did not see what an earlier one wrote", (earlier, section))
    if section.found > sections_before and history.all_whole and history.settings.skew == 0:
        yield Violation("mutex", "its word was incremented more often than it was held", (section,))


def _check_abandoned(history, section, later, sections, locks):
    """The holder never began to unlock, so whoever came next took the mutex over, and was told so."""
    if not later:
        return
    if not history.doomed(section.rank, later[0].start):
        yield Violation("mutex", "it was taken from a live holder", (section, later[0]))
    asked = max((lock.start for lock in locks if lock.rank == section.rank), default=section.start)
    told = any(other.locked == "taken over" and other.start > asked for other in sections if other is not section)
    between = (lock for lock in locks if lock.start < later[0].start + history.settings.skew and lock.end > asked)
    died_asking = any(lock.end == NEVER or lock.status == "EXPELLED" for lock in between)
    told_and_died = any(
        lock.status == "RANKS_FAILED" and lock.end > asked for lock in locks if lock.rank != section.rank
    )
    if not (told or died_asking or told_and_died):
        yield Violation("mutex", "it was taken over without a warning", (section, later[0]))
