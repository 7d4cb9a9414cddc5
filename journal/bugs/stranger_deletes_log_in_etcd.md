# Open: a stranger can spoil the log in etcd

**How it showed.** What stays of [stranger_forges_log_in_etcd](stranger_forges_log_in_etcd.md). Somebody who could write to the etcd of
`--etcd` deleted the job's keys, and the job ended with status 1. So it did if its lease was revoked, or any key at all was put beside its batches
and deleted again. A reviewer also made a rejoining machine wait, by putting back the keys of an earlier job with the same secret.

**Cause.** Any deletion passed for the end of the job, which is a deletion too.

**Fix, in part.** The end of a job is now a signed batch without events. If the keys go without that, the launchers put them back, as they do for an
empty etcd. But one that was paused must not bring back a job that has gone on without it. So each first writes a probe, and waits until its watch
has shown everything up to that. It puts the head back only while the probe is there. Keys that are no batches may come and go.

**Single batches.** The job still ended if one batch was deleted or overwritten, or if a stranger wrote a key of its own twice. etcd orders batches by the time
of their writing, so one cannot be put back in its place. A launcher whose watch shows that now deletes the whole log, in a transaction that holds only if
it has read every batch there. That leaves the case above, for which the launchers ask each other and the longest log is put back. This had been turned down
because batches that a stranger puts back in another order looked like a fork. But a fork needs a batch that this launcher has never read, in a chain of seals that is whole. Anything
else is deleted again. The first version lacked the second condition, and a reviewer ended a job with six blows, by leaving a batch that its writer had not yet read back. A reader that finds a broken chain of seals takes none of it, and waits in place of ending the job.

**What remains.** The job ends if the log is deleted and etcd is compacted while a launcher does not watch, as in a cut or while it puts the log back, since a job that has ended leaves just that.
And a stranger who hides a batch from a machine that was away, and lets it read later ones, makes two histories. The launchers find that by asking each
other, and end the job. No rule for reading a store that lies can prevent it: the launchers would have to agree among themselves, as the job's own etcd does.
So give that etcd passwords or certificates, or leave out `--etcd`.

**Test.** `EtcdLog.IsPutBackIfAStrangerDeletesIt`, `IsPutBackIfAStrangerSpoilsSingleBatchesWhileAllWrite`, `TakesNoEventFromAStranger` and
`Machines.OutliveAStrangerWhoDeletesOneBatchOfTheirLog` for the fixes.
`stories.stranger_deletes_log_in_etcd` for the compaction, which was [mended later](folder_back_empty_ends_job.md).

**Cost.** One more write at the end of a job. Deleting its keys is no longer a way to end one. After a deletion, failovers wait for 3 s.

**Attack.** A reviewer who did not write it deleted the keys or revoked the lease under jobs of three machines: hundreds of times in a row, during a failover, as the job ended, and while an
expelled machine slept, with and without a compaction. All eight jobs ended well and left no key, and no sleeper went on. Deleting only the head
[stopped all confirmations](spoilt_head_stops_confirmations.md), which is now fixed. By reading, a stranger who puts back an earlier copy of the keys after the end
can still show a sleeper the log as it was, like [an etcd that comes back old](etcd_comes_back_old_to_nobody.md).
