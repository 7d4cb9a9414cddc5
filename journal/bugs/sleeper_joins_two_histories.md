# A launcher that woke after a stranger had spoilt the log joined two histories

**How it showed.** By reading, and then with two clients of a real etcd. One reads a batch, and is paused. A stranger deletes that batch. The other, which
was not watching, appends the next. The sleeper's watch is unbroken, so it passed that batch on behind the deleted one. No other machine had that history.

**Cause.** Only a broken connection or a long absence raised a doubt. The seal is no help, since batches that are written side by side look the same.

**Fix.** News that comes with a deletion, or after a batch was spoilt, raises a doubt too. The agents get it only once the other launchers have been asked,
and histories that differ end the job.

**What stays.** Whoever deletes the newest batches has restored the store to an older state. If all who know better are silent meanwhile,
[the same bound](../../docs/not-promised.md#old-values) holds as for any restore. Reading etcd's own history would not help, since the stranger can compact it.

**Test.** `AnEtcdWithAStranger.GivesNobodyNewsAfterASpoiltBatchWithoutADoubt`.
