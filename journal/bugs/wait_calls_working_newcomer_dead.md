# A wait took a working newcomer for dead

**Who found it.** An independent test of arrivals.

**How it showed.** A rank came back into a pool. A wait for its signal gave `FERRY_ERR_DEAD_RANK`, which failed a pool that would have survived the death alone.

**Cause.** Dead meant that the last collective went without the rank, or that any of its processes had failed since.

**Fix.** A rank is dead if the last process to be admitted for it has ended, for `ferry_rank_dead` too. A wait is for the process that has the rank when it
begins, so a quick return hides no death from it. In a pool the waiter's node may hear of an admission after the newcomer has begun to work. So there the wait
gives its verdict only once the log has answered since it began, or after `FERRY_TIMEOUT`. [The news of failures](../news-of-failures.md) has the rule, and the
options that lost.

**Test.** `tests/stories/wait_calls_working_newcomer_dead.sh`. It does not stage a node that hears late.

**Cost.** In a pool of a job that admits newcomers, `FERRY_ERR_DEAD_RANK` for a named sender takes up to a quarter of a lease longer, whatever the wait's limit.
