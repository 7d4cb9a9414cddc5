"""Whoever sees a signal sees its data, and a wait for one ends for a true reason. client/signals.h has the load."""

from collections.abc import Iterator

from .cells import flushes
from .history import DONE, NEVER, REFUSED, Call, History, Violation, group

LOOKED = {"OK", "TIMEOUT", "DEAD_RANK"}


def check(history: History) -> Iterator[Violation]:
    for note in history.notes["letter"]:
        if note["oldest"] < note["number"]:
            yield Violation("signal", "the signal was seen, and then data from before it", (note,))
    puts = group(history.of("put_signal"), lambda put: (put.sender, put.box))
    looks = (wait for wait in history.of("wait_until") if wait.status in LOOKED)
    for (_, sender, box), waits in group(looks, lambda wait: (wait.rank, wait.sender, wait.box)).items():
        yield from _check_endings(history, waits)
        if sender in history.whole:
            yield from _check_numbers(history, waits, [put for put in puts[sender, box] if put.status not in REFUSED])


def _check_endings(history: History, waits: list[Call]) -> Iterator[Violation]:
    """Those of one thread, on one box."""
    rank, sender = waits[0].rank, waits[0].sender
    reports = (call for call in history.of("collective") if call.rank == rank and sender in (call.failed or ()))
    reported = min((call.end for call in reports), default=NEVER)
    verdict = None
    for wait in waits:
        if wait.number < wait.above:
            yield Violation("signal", "a signal that had been seen was taken back", (wait,))
        elif (wait.status == "OK") != (wait.number > wait.above):
            yield Violation("signal-wait", "its status does not fit the value that it saw", (wait,))
        if verdict and wait.number != verdict.number:
            yield Violation("signal-wait", "a signal came from a rank that had been called dead", (verdict, wait))
        if wait.status == "TIMEOUT" and reported < wait.start:
            yield Violation("signal-wait", "it waited for a rank that was known to be dead", (wait,))
        if wait.status == "DEAD_RANK":
            verdict = wait
            if not history.doomed(sender, wait.end):
                yield Violation("signal-wait", "no fault had killed its sender", (wait,))


def _check_numbers(history: History, waits: list[Call], puts: list[Call]) -> Iterator[Violation]:
    """The n-th of `puts` has the number n."""
    target = vars(waits[0])["target"]
    proofs = flushes(history, [target])[waits[0].sender, target]
    for wait in waits:
        if not 0 <= wait.number <= len(puts) or (wait.number and history.before(wait.end, puts[wait.number - 1])):
            yield Violation("signal", "it saw a signal that had not been sent, or one that counted twice", (wait,))
        elif wait.number < len(puts) and (missed := puts[wait.number]).status in DONE:
            if (flush := proofs.first_for(missed)) and history.before(flush.end, wait):
                yield Violation("signal", "it missed a signal that had been flushed", (missed, flush, wait))
