"""Accumulate-only phases: once one has ended, each of its accumulates is there exactly once."""

from collections import defaultdict

from .cells import accepted, flushes
from .collectives import carried_out
from .history import DONE, REFUSED, History, Violation, group


def check(history: History):
    ends = {call.phase: call for call in history.of("collective") if call.phase and carried_out(call)}
    proofs = flushes(history, {add.target for add in history.of("phase_add")})
    issued, owed = defaultdict(int), defaultdict(int)  # A bit for each accumulate, by phase, block and writer.
    for add in history.of("phase_add"):
        key, end = (add.phase, add.block, add.rank), ends.get(add.phase)
        if add.status not in REFUSED:
            issued[key] |= 1 << add.number
        if end and accepted(add) and (add.rank not in end.failed or proofs[add.rank, add.target].first_for(add)):
            owed[key] |= 1 << add.number

    reads = (read for read in history.of("phase_read") if read.status in DONE)
    for (phase, block), (first, *others) in group(reads, lambda read: (read.phase, read.block)).items():
        for read in others:
            if read.gained != first.gained:
                yield Violation("phase", "two ranks found different sums after the end", (first, read))
        for writer, (everywhere, anywhere, invalid) in enumerate(first.gained):
            key, evidence = (phase, block, writer), (ends.get(phase), first)
            if invalid:
                yield Violation("phase", f"{invalid} of rank {writer}'s words were doubled or damaged", evidence)
            elif missing := owed[key] & ~everywhere:
                yield Violation("phase", f"rank {writer}'s accumulates {missing:#b} are missing", evidence)
            elif writer in history.whole and (extra := anywhere & ~issued[key]):
                yield Violation("phase", f"rank {writer}'s accumulates {extra:#b} were refused or not issued", evidence)
