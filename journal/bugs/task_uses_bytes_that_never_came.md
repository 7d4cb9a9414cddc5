# A pool ended well, with sums made of bytes that never came

**How it showed.** In the review of [task_waits_without_timeout](task_waits_without_timeout.md). The README's loop looked at no status while one of
two nodes was paused for four timeouts. Six of eight kinds of task ended with `FERRY_OK` and wrong sums. They made the same get twice,
waited again later, abandoned the request, read through an access of either kind, or kept the block for later runs.

**Cause.** That fix let a task's reads time out, and began the run again unless the program seemed to have made up for it. But a task's
next step can look like a second try, accesses were not watched, and no second run mends a block that the program has kept.

**Fix.** That part is undone: a task waits for mirrored memory again. Only its flushes, its fences and its accumulates into the outputs keep their
timeout, since no sum can suffer from those. A read can still time out, as on unmirrored memory. It now spoils the run whatever follows,
and so does a refused accumulate into an output. A pool without outputs has no sum to protect, and repeats nothing for a timeout.

A task that ignores a failed read of unmirrored memory, and keeps that buffer for later runs, still adds wrong terms, as it always did.
So does one whose reads are made by other threads, if they ignore their statuses.

**Test.** `Pause.OfOneOfTwoNodesFailsNoCallOfATask`, which is back as it was. `TaskInAPause.IsRunAgainWhateverFollowsAReadThatFailed`,
`TaskBehindAStoppedRank.*`, `ATaskWithoutMemory.*` and `TaskWithoutOutputs.*`.

**Cost.** [A task's get can be late](task_get_waits_without_timeout.md) again. A task that tries a failed read again is now run once more too. Speed was not measured.

**Attack.** A reviewer who did not write it paused a node for five timeouts under five kinds of the README's loop, the guide's `survive.c` with and
without its checks of the accumulates, and `power.py`. All results were right. So was that of `gram.py` on three nodes; on two it raised
`Timeout`, as its counter is no pool. `hartree_fock.py` was not run. The restored test is the old one word for word. The check's
`task-get-deadline` had no test, and now has two.
