# A long repair ended every rank's loop over a pool

**How it showed.** K28. A repair outlasted `FERRY_TIMEOUT`, `ferry_tasks_next` timed out everywhere, and the sums came out short.

**Cause.** Only finished operations counted as progress.

**Fix.** A stream that waits for a repair asks the primary how far it has come, and news restarts its ranks' timeouts for that shard.
Collectives and `ferry_tasks_next` wait without limit for mirrored memory that awaits a holder, since that ends with an expulsion at
the latest. Transfers and fences that wait for a silent node time out as before.

**Test.** `Background.ARepairThatAdvancesIsNewsForThoseWhoWait` and `Pause.OfOneOfTwoNodesOnlyDelaysAPoolAndItsEnd`.
`Repair.OneThatAdvancesOutlastsTheTimeoutOfAFenceAndAGet` failed if the library ignored the news. It [now demands the timeouts](../one-deadline.md).

**Cost.** Two new messages, 32 times in a lease for each stream that waits. Speed was not measured.

**Attack.** A reviewer who did not write it tried gets inside a task, and a pause of the view store together with a node. Both broke
the loop: see [pause_fails_call_of_task](pause_fails_call_of_task.md). A repair that was slowed to outlast the timeout gave no error.
