# Open: mutex waiters burn cores

**How it showed.** With no fault, one rank holds a mutex for 5 s, asleep, and seven ranks on two nodes wait in ferry_lock. Nothing happens
in the job, yet each node's agent uses a whole core throughout. Three waiters are enough. The same wait in a barrier costs the agents under
1% of a core.

**Cause.** Mutexes::lock (src/lib/rma/mutexes.cpp) never naps for more than 2 ms, however long the same rank has held the mutex. So each
waiter sends about 1,000 failing swaps a second, each of them mirrored, and at that rate the lanes of its node, the primary and the mirror
never leave Spinner::wait's polling.

**Fix.** None yet. The script says what is known.

**Test.** [`open.mutex_waiters_burn_cores`](../../tests/open/mutex_waiters_burn_cores.sh), which is expected to fail.
