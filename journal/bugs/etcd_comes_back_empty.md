# A job hung when its etcd came back empty

**How it showed.** The etcd of `--etcd` was restarted with an empty disk. The ranks finished, but the launchers and agents stayed for ever.

**Cause.** A launcher took a missing head for a removal that the watch was about to report, and dropped its appends.

**Fix.** As for [an old disk](etcd_comes_back_old.md), the launchers put the log back, with its lease and the keys that `--rejoin` and
`ferry status` need. They tell this from a job that has ended by asking for the head as of the revision that they had reached. If that
has been compacted, the job counts as ended.

**Test.** `store.EtcdLog.IsPutBackIntoAnEmptyEtcdWithItsMeeting`.

**Cost.** The log stands still for 3 s after it has been put back.

**Attack.** A reviewer who did not write it read the change and its test, and found nothing. No variant was run.
