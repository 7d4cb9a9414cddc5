"""Broadcasts, allgathers and long reductions: the whole data of the ranks not reported as failed, alone."""

from typing import Iterator

from .collectives import carried_out
from .history import Call, History, Violation


def lacks_root(call: Call) -> bool:
    return call.root is not None and call.root in call.absent


def check(history: History) -> Iterator[Violation]:
    for call in filter(carried_out, history.of("collective", "group")):
        if call.absent is None:
            continue
        right: object = "kept" if lacks_root(call) else "whole"
        if call.name == "allgather":
            right = ["zeros" if rank in call.absent else "whole" for rank in call.listed or history.ranks]
        if call.values != right:
            yield Violation("vector", "the data is not that of the ranks not reported as failed", (call,))
        if lacks_root(call) and call.status != "LOST":
            yield Violation("vector", "its root had failed, and it gave no error", (call,))
        if not all(history.doomed(rank, call.end) for rank in call.absent):
            yield Violation("vector", "it went without a rank that had no reason to fail", (call,))
