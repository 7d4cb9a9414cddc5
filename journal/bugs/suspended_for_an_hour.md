# A job that was suspended for an hour lost its log

**How it showed.** A job was stopped as a whole for over an hour. When it was resumed, etcd deleted its keys, and it ended.

**Cause.** The keys hung on a lease of one hour, which the launchers renewed.

**Fix.** The lease lasts ten years, and nobody renews it. It remains as the way to remove all of a run's keys at once.

**Test.** `store.EtcdLog.HasALeaseThatOutlastsAnySuspension`.

**Cost.** With `--etcd`, a job whose machines are all killed leaves its keys until somebody deletes them, and `ferry status --etcd` goes
on listing its name.

**Attack.** A reviewer who did not write it read the change and ran the case again, and found nothing.
