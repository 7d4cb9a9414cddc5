# The end of an access to unmirrored memory passed an earlier put

**How it showed.** A tester of the core found it, with no fault. A rank put a word of its mirrored part, set a word of its unmirrored part through an
access, ended that, and raised a flag. Another rank then read the second word new and the first old, in most rounds.

**Cause.** An access in place to unmirrored memory ends without a put. So it skipped the wait that keeps one rank's writes to one target in order.

**Fix.** The end waits as a put would. If that takes too long it gives `FERRY_ERR_UNREACHABLE`, and the access stays open, as one in a copy does.

**Test.** `UnderAnAccess.OneToUnmirroredMemoryEndsOnlyAfterEarlierWritesToTheSameTarget`.

**Cost.** Such an end waits for the mirror, if the rank has unconfirmed writes to the same target's mirrored memory. Not measured.

**Attack.** A tester who did not write it put up to 4.6 MiB before each such end, and had ranks of the same and of another node check the order. In three jobs
with 51,000 rounds and 64 pauses and drains, nothing was out of order. The test fails without the fix, and holds on two cores.
