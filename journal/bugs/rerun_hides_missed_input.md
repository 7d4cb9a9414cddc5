# A rank died after adding what it could not read, and the pool ended well

**How it showed.** The tester who attacked [the fix for lost reads](task_adds_what_it_could_not_read.md) found it. A task passed over `FERRY_ERR_LOST`, added, and died. The next
run had kept the input from before the crash. The wrong term stayed, and the pool ended with `FERRY_ERR_RANKS_FAILED` and 0 for 5.

**Cause.** The missed input went on record only when the task was finished.

**Fix.** It is on record, and mirrored, before such a run adds anything.

**Test.** `TaskWithLostInput.FailsItsPoolThoughItsRankDiesInItAndTheNextRunHasTheInput`.

**Cost.** Each accumulate of such a run first waits for the rank's earlier writes. Its pool fails anyway.

**Attack.** A tester who did not write it ran about 70 pools on five nodes, with up to eight threads in a rank, mirrored and unmirrored
outputs, and open accesses. In most, a rank or its node was killed just after such an accumulate. In others, the counter's or an output's node
was paused, also until it was expelled. No pool hung or vouched for a wrong sum, and ThreadSanitizer was silent in seven of them.
While a node that such a run has written to is paused, its accumulates can give `FERRY_ERR_UNREACHABLE`. The task is then repeated after each
timeout, until the pause ends. Tasks of 30,000 small accumulates took 0.75 s instead of 0.04 s. The test fails without the fix, and passed 15 times
on two cores. But it also passes if the record is only sent and not waited for.
