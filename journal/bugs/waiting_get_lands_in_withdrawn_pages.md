# A get that had waited for an op landed in pages that were withdrawn

**How it showed.** One thread's get into a registered buffer waits for an op. Meanwhile another thread gets into the same buffer from a paused
node, and abandons that. The first get gave `FERRY_OK`, and the buffer held none of its data. It is the rest of
[abandoned_get_wipes_buffer](abandoned_get_wipes_buffer.md).

**Cause.** The get chose to land in place before it waited, and the wait drops the lock. By its end the rank had other pages at that address.

**Fix.** The get checks its choice again once it has its op. If the pages are taken or withdrawn, it takes an op with a bounce buffer instead.

**Test.** `StoppedAgent.AnAbandonedGetLeavesTheDataOfOneThatWaitedForAnOp`.

**Cost.** A get that lands in place looks through the rank's operations in flight twice. Speed was not measured.

**Attack.** A reviewer who did not write it ran 16 variants, each with three waiting threads: with requests or blocking, with direct gets or without,
with the same pages or only some, and with the other get given up before or after theirs. All gave the right data. By reading, the first op is
given back when the second is taken, and both waits go by the clock of the whole call.
