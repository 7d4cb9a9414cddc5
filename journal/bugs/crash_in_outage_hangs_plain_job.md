# A crash during an outage of etcd left a job without `--survive` waiting for ever

**Found by** an independent test of [the answers that a launcher needs after an absence](restored_etcd_revives_expelled_machine.md), which had brought it.

**How it showed.** etcd was down for more than half of `FERRY_EXPEL`, and one of two machines was killed meanwhile. The other asked for `ferry drain --gone`, where it used to exit.

**Cause.** After so long a launcher needed more than half of the machines, in case they had expelled it and gone on. But without `--survive` an expulsion ends the job.

**Fix.** Such a job needs only the half that any absence of a lease does.

| Not done | Why |
|---|---|
| Need no answers | Shards are taken over in such a job too, so a restored store could mislead a minority |
| Exit after a time | The others may only be suspended |

**What remains.** It still waits if more than half of its machines die during an outage.

**Test.** `stories.crash_in_outage_hangs_plain_job`.

**Cost.** A restored store can mislead half of the machines of such a job after a long absence, as it can after a short one.
