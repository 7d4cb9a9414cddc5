# Open: a stranger can spoil the log in etcd

**How it showed.** What stays of [stranger_forges_log_in_etcd](stranger_forges_log_in_etcd.md). Somebody who could write to the etcd of
`--etcd` deleted the job's keys, and the job ended with status 1. So it did if its lease was revoked, or any key at all was put beside its batches
and deleted again. A reviewer also made a rejoining machine wait, by putting back the keys of an earlier job with the same secret.

**Cause.** Any deletion passed for the end of the job, which is a deletion too.

**Fix, in part.** The end of a job is now a signed batch without events. If the keys go without that, the launchers put them back, as they do for an
empty etcd. But one that was paused must not bring back a job that has gone on without it. So each first writes a probe, and waits until its watch
has shown everything up to that. It puts the head back only while the probe is there. Keys that are no batches may come and go.

**What remains.** The job still ends if single batches are deleted or overwritten, or if etcd has compacted away what a machine has not yet seen.
The launchers could answer the first by deleting the rest too. But the stranger could then put the batches back before them in another order, which
looks like a fork, and must end the job. Whoever can write to that etcd can also fill it, or go on deleting. Give it passwords or certificates, or
leave out `--etcd`, so that the job runs its own.

**Test.** `EtcdLog.IsPutBackIfAStrangerDeletesIt` and `TakesNoEventFromAStranger` for the fix.
[`open.stranger_deletes_log_in_etcd`](../../tests/open/stranger_deletes_log_in_etcd.sh), which is expected to fail, for what remains.

**Cost.** One more write at the end of a job. Deleting its keys is no longer a way to end one. After a deletion, failovers wait for 3 s.

**Attack.** A reviewer who did not write it deleted the keys or revoked the lease under jobs of three machines: hundreds of times in a row, during a failover, as the job ended, and while an
expelled machine slept, with and without a compaction. All eight jobs ended well and left no key, and no sleeper went on. Deleting only the head
[stopped all confirmations](spoilt_head_stops_confirmations.md), which is now fixed. By reading, a stranger who puts back an earlier copy of the keys after the end
can still show a sleeper the log as it was, like [an etcd that comes back old](etcd_comes_back_old_to_nobody.md).
