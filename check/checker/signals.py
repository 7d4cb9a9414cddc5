"""Whoever sees a signal sees its data, and a wait for one ends for a true reason. client/signals.h has the load."""

from collections.abc import Iterator

from .cells import flushes
from .floor import Floor
from .history import DONE, NEVER, REFUSED, Call, History, Violation, group

LOOKED = {"OK", "TIMEOUT", "DEAD_RANK"}


def check(history: History) -> Iterator[Violation]:
    sent = (put for put in history.of("put_signal") if put.status not in REFUSED)
    puts = group(sent, lambda put: (put.sender, put.box))
    for note in history.notes["letter"]:
        if note["oldest"] < note["number"]:
            yield Violation("signal", "the signal was seen, and then data from before it", (note,))
        letters = puts[note["sender"], note["box"]]
        if note["sender"] in history.whole and not _was_sent(history, letters, note["newest"], note["t"]):
            yield Violation("signal", "it found a letter that had been refused, or not been sent", (note,))
    for note in history.notes["request_given_twice"]:
        yield Violation("signal-wait", "a wait for any gave a request after it had given all", (note,))
    looks = (wait for wait in history.of("wait_until") if wait.status in LOOKED)
    for (sender, box), waits in group(looks, lambda wait: (wait.sender, wait.box)).items():
        yield from _check_never_taken_back(history, waits)
        for of_one_rank in group(waits, lambda wait: wait.rank).values():
            yield from _check_endings(history, of_one_rank)
        if sender in history.whole:
            yield from _check_numbers(history, waits, puts[sender, box])


def _was_sent(history: History, puts: list[Call], number: int, by: float) -> bool:
    """The n-th of `puts` has the number n."""
    return number == 0 or (0 < number <= len(puts) and not history.before(by, puts[number - 1]))


def _check_never_taken_back(history: History, waits: list[Call]) -> Iterator[Violation]:
    floor = Floor()
    for wait in waits:
        floor.add(wait.end + history.settings.skew, wait.number, wait)
    for wait in waits:
        least, earlier = floor.at(wait.start)
        if wait.number < max(least, wait.above):
            yield Violation("signal", "a signal that had been seen was taken back", (earlier, wait))


def _check_endings(history: History, waits: list[Call]) -> Iterator[Violation]:
    """Those of one thread, on one box."""
    rank, sender = waits[0].rank, waits[0].sender
    reports = (call for call in history.of("collective") if call.rank == rank and sender in (call.failed or ()))
    reported = min((call.end for call in reports), default=NEVER)
    verdict = None
    for wait in waits:
        if (wait.status == "OK") != (wait.number > wait.above):
            yield Violation("signal-wait", "its status does not fit the value that it saw", (wait,))
        if verdict and wait.number != verdict.number:
            yield Violation("signal-wait", "a signal came from a rank that had been called dead", (verdict, wait))
        if wait.status == "TIMEOUT" and reported < wait.start:
            yield Violation("signal-wait", "it waited for a rank that was known to be dead", (wait,))
        if wait.status == "DEAD_RANK" or reported < wait.start:
            verdict = wait
        if wait.status == "DEAD_RANK" and not history.doomed(sender, wait.end):
            yield Violation("signal-wait", "no fault had killed its sender", (wait,))


def _check_numbers(history: History, waits: list[Call], puts: list[Call]) -> Iterator[Violation]:
    target = vars(waits[0])["target"]
    proofs = flushes(history, [target])[waits[0].sender, target]
    for wait in waits:
        if not _was_sent(history, puts, wait.number, wait.end):
            yield Violation("signal", "it saw a signal that had not been sent, or one that counted twice", (wait,))
        elif wait.number < len(puts) and (missed := puts[wait.number]).status in DONE:
            if (flush := proofs.first_for(missed)) and history.before(flush.end, wait):
                yield Violation("signal", "it missed a signal that had been flushed", (missed, flush, wait))
