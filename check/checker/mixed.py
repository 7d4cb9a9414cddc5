"""Where verbs, types and shapes meet in the same words, a rank must find just what its own writes have made of them."""

from .history import DONE, History, Violation


def check(history: History):
    for call in history.of("mixed"):
        if call.status in DONE and call.wrong:
            yield Violation("mixed", "a get gave bytes that its rank's writes do not come to", (call,))
        if call.status in DONE and call.should_be != call.old:
            yield Violation("mixed", "an atomic found a value that its rank's writes do not come to", (call,))
