# Ranks that waited for a mutex kept the agents busy

**How it showed.** One rank held a mutex for 5 s, asleep, while seven waited in `ferry_lock`. Each node's agent used a whole core.

**Cause.** A waiter never napped for more than 2 ms. So each sent about 1,000 failing swaps a second, and the lanes never stopped polling.

**Fix.** The longest nap grows to a quarter of the longest hold that the call has seen, up to 250 ms or a sixteenth of `FERRY_TIMEOUT`.
It does not grow with the wait as such, which would favour newcomers.

**Test.** `faults.Mutexes.AWaiterAsksRarelyForOneThatIsKept`.

**Cost.** A mutex that was held for more than 8 ms may stay free for up to a quarter of that time. Speed was not measured.

**Attack.** A reviewer who did not write it read the change, ran its test under both sanitizers, and found no fault. Another ran a holder that locks
again after a short gap, [which starved the waiter](relocking_rank_starves_waiter.md).
