# An atomic under an access gave its new value for the old

**How it showed.** In a review of [write_under_access_never_times_out](write_under_access_never_times_out.md), without any fault. A rank
began a `ferry_fetch_add` under its own write access in place, ended the access, and then waited. Within a few rounds it got the sum.

**Cause.** The rank had stored the outcome. The primary took the old value from the rank only while the access was open, and afterwards
from its memory.

**Fix.** A swap with `Action::stored` always gives the old value that its rank found.

**Test.** `AnAtomic.GivesItsOldValueThoughItsAccessEndsFirst`.

**Cost.** None.

**Attack.** Its author attacked this fix with 75 random runs of short accesses, writes and unfinished atomics against a
model, on one to four nodes, through pauses of either holder and a crash. Nothing differed.

A reviewer who did not write it ran 19,200 random 32-bit adds, swaps and compare-swaps of both signs against a model, on one to three nodes
and without faults. Eight were under way at a time, most under short accesses with stores before and after. Nothing differed.
