# A pause made the README's loop fail

**How it showed.** In a review of [waiting_for_repair_ends_pool](waiting_for_repair_ends_pool.md). One of two nodes was paused for longer than
`FERRY_TIMEOUT`. A task's get stood behind its held accumulate and gave `FERRY_ERR_UNREACHABLE`, so a loop without recovery code would
have added a wrong term. If the view store was paused with the node, `ferry_tasks_next` timed out and ended the loop. With default settings
that takes a pause of 10 to 30 s. The guide's programs did not show it, since they set a long timeout.

**Cause.** Only `ferry_tasks_next` and collectives had patience, and only with memory that the view said awaited a holder. A silent store
says nothing.

**Fix.** A thread has the same patience while it has a task, [but for the calls that can do no harm](task_waits_without_timeout.md).
While the store is silent, for up to `FERRY_EXPEL`, patience covers all
mirrored memory.

**Test.** `Pause.OfOneOfTwoNodesFailsNoCallOfATask` and `Pause.OfANodeAndTheStoreOnlyDelaysAPool`.

**Cost.** [A task's get can be late](task_get_waits_without_timeout.md). `ferry_tasks_next` and collectives wait longer for a silent store. Other threads
that work for a task must look at their statuses. Speed was not measured.

**Attack.** A reviewer who did not write it ran a loop without recovery code 24 times, on two and three nodes, with transfers smaller and
larger than the staging memory. A node or its agent was paused for twice the timeout, with and without the store. No call of a task
failed, and every sum was right.
