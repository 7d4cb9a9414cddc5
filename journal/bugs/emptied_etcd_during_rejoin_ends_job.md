# An etcd that came back empty during a rejoin ended the job

**Found by** an independent test that checked a record of requests under faults, in 2 runs of 31.

**How it showed.** A replacement had just found the job when etcd lost its disk. The launchers began to put the log back, and one then found a fork and ended the job.

**Cause.** The replacement had read nothing yet, so it knew nobody to ask. After a lease it took the others for silent. Just then they, who had waited the same lease for the dead machine, put back the log's head.
To the replacement that was a whole log, and it appended. The others wrote the lost batches behind its batch, where they counted as another history.

**Wrong guess.** That a launcher with a shorter log had put it back and gone on. It cannot, since it hears of the longer one.

**Fix.** A rejoiner's lease of asking begins only once it has read something. And each batch is put back only while the head names the one before it.
So a write that still gets in between stays the last, and [can be taken out](restored_store_forks_log.md).

**Tests.** `stories.emptied_etcd_during_rejoin_ends_job`, and `TwoHistories.DoNotForkAtAHarmlessWriteBetweenAComparisonAndThePuttingBack` in the tests of the stores.

**Cost.** If all launchers of a job die between their meeting and their first event, a rejoiner waits and says for whom.
