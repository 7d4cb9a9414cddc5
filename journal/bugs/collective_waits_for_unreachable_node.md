# A collective waited for good for a node that could not be expelled

**How it showed.** Tests of the launcher made the log's folder read-only, took its etcd away, or cut the power of both holders. Ranks never returned.

**Cause.** A round, and the transfers between rounds, had no limit.

**Fix.** After `FERRY_GIVE_UP` the rank leaves the job, and names what it waited for. The same ends a `ferry_abandon` that cannot take its pages back.
[The design](../one-deadline.md) says why the call cannot be made again.

**Test.** `stories.collective_waits_for_unreachable_node`.

**Cost.** An outage of that length is no longer outlived by ranks that wait in a collective.
