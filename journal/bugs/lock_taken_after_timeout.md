# A lock that timed out took the mutex later

**How it showed.** K29. Rank 0's `ferry_lock` gave `FERRY_ERR_TIMEOUT` during a pause, and the rank gave up. The attempt took the mutex
later, and every other rank's lock then failed for as long as rank 0 lived.

**Cause.** `Mutexes::lock` returned with its compare-and-swap under way, and only another call by the same thread found out.

**Fix.** At the timeout a second swap follows the first down the same stream, and puts back what was there. Both apply exactly once and in
order, through any failover, and need nothing more from the rank. The call gives `FERRY_ERR_UNREACHABLE`. Each thread has a word of its
own, so the undoing cannot free a mutex that another thread holds. It needs no heap, and may exceed its target's share of the ops.

**Test.** `faults.Mutexes.ALockThatTimesOut*`.

**Cost.** The word has a new format, and at most 4,096 threads of a rank can use one mutex at once. Speed was not measured.

**Attack.** A reviewer who did not write it let 20 threads lock with a timeout of 40 ms, while agents were paused, ranks were killed and a
node crashed. In six jobs, with about 2,000 refused locks and five takeovers, no two threads held the mutex at once, and no takeover went
unreported. `Mutexes.ATakeoverThatTimesOutIsLeftToTheNextRank` is new. It fails if the undoing frees the mutex instead of giving it back to
the failed holder.
