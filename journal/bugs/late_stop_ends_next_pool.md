# A late stop of one pool ended the next

**Found by** an independent test of b208ffd2.

**How it showed.** A second thread called `ferry_tasks_stop` while the first ended that pool and began another. In a job of one rank the new pool gave `FERRY_OK` without most of its tasks.

**Cause.** The call compared its handle, and then used the pool without a lock. The next pool is built at the same address.

**Fix.** Every call on a pool, except its end, shares a lock that the end takes before it destroys the pool. The handle is compared with an atomic id before and under that lock, so a thread that keeps calling cannot starve the end.

**Test.** `stories.late_stop_ends_next_pool`.

**Cost.** A shared lock in each `ferry_tasks_next`, beside its round trip.
