# An atomic that was done timed out, with nothing to resume

**How it showed.** Threads make blocking atomics on their node's unmirrored memory, under a read access. Another thread's put gets stuck
behind a stopped rank and a paused agent. An atomic gave `FERRY_ERR_TIMEOUT`, and `ferry_resume` then `FERRY_ERR_STATE`.

**Cause.** A write under a read access in place waits until it has landed there, by waiting for all relayed writes to the shard.
So did an atomic that the rank had made itself, and which therefore had no request.

**Fix.** Such an atomic waits for nothing.

**Test.** `StoppedHolder.AnAtomicUnderAReadAccessThatTimesOutCanBeResumed`. It is a race, and failed in 7 runs of 12 without the fix.

**Cost.** None.

**Attack.** A reviewer who did not write it read it for an atomic that has no request though it has not been applied, and found none. Only the existing tests were run.
Another mixed atomics and sums under read accesses with large puts, on two ranks of a node whose agent was paused for a while. Each old value was right,
each atomic that gave `FERRY_OK` showed in the access at once, and the totals were exact.
