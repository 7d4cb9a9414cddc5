"""The stores of a rank that is killed in a direct access are undone, unless it had begun to end it."""

from .collectives import first_reports
from .history import DONE, NEVER, History, Violation


def check(history: History):
    reports = first_reports(history)
    ended = {(end.rank, end.segment, end.block, end.target, end.version) for end in history.of("access_end")}
    for store in history.of("write") if history.knows_faults else ():
        if not (store.steps and store.end == NEVER and store.segment == "mirrored" and store.rank in reports):
            continue
        if (store.rank, store.segment, store.block, store.target, store.version) in ended:
            continue
        gets = (get for get in history.at(store.target, "read") if get.status in DONE and get.rank != store.rank)
        gets = (get for get in gets if (get.segment, get.block) == (store.segment, store.block))
        gets = (get for get in gets if history.before(reports[store.rank].end, get) and get.seen[0][0] == store.rank)
        get = next(gets, None)  # The rule `after-report` compares the later ones with it.
        if get and get.seen[0][2] >= store.version:
            yield Violation("open-access", "the stores of an access that was never ended stayed", (store, get))
