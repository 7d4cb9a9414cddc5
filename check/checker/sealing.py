"""A get that is issued while its segment is sealed gives the sealed bytes, however late it is collected."""

from bisect import bisect_left

from .cells import by_version
from .history import NEVER, TIMED_OUT, History, Violation, group


def check(history: History):
    """Each rank's calls are placed among its own collectives, so clocks do not matter."""
    changes = [c for c in history.of("collective") if c.name in ("seal", "unseal") and c.status not in TIMED_OUT]
    changes = group((change for change in changes if change.end < NEVER), lambda change: change.rank)

    def latest_change(call):
        i = bisect_left(changes[call.rank], call.start, key=lambda change: change.end)
        return changes[call.rank][i - 1] if i else None

    writes = (write for write in history.of("write") if write.segment == "sealed")
    issued = {cell: by_version(ws) for cell, ws in group(writes, lambda w: (w.block, w.target, w.rank)).items()}
    for get in history.of("read"):
        if get.segment != "sealed" or not (seal := latest_change(get)) or seal.name != "seal":
            continue
        if get.outlived_unseal:
            yield Violation("sealed", "unsealing did not wait for this get", (get,))
        for writer, _, newest, *_ in get.seen or ():
            write = issued.get((get.block, get.target, writer), {}).get(newest)
            if write and (unseal := latest_change(write)) and unseal.index > seal.index:
                yield Violation("sealed", "a get shows what was written after its sealing had ended", (get, write))
