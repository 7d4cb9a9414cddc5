# A rank died after adding what it could not read, and the pool ended well

**How it showed.** The tester who attacked [the fix for lost reads](task_adds_what_it_could_not_read.md) found it. A task passed over `FERRY_ERR_LOST`, added, and died. The next
run had kept the input from before the crash. The wrong term stayed, and the pool ended with `FERRY_ERR_RANKS_FAILED` and 0 for 5.

**Cause.** The missed input went on record only when the task was finished.

**Fix.** It is on record, and mirrored, before such a run adds anything.

**Test.** `TaskWithLostInput.FailsItsPoolThoughItsRankDiesInItAndTheNextRunHasTheInput`.

**Cost.** Each accumulate of such a run first waits for the rank's earlier writes. Its pool fails anyway.
