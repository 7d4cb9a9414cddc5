# Holders that had been given up still confirmed writes, in a larger job or after a pause

**Found by** an independent test of [the right to confirm](given_up_holders_confirm_lost_writes.md).

**How it showed.** The machine with the log was cut off from eleven others, and gave two of them up. A fence there then gave `FERRY_OK` for a word that was lost. So it did in a job of eight, if the seven had been paused meanwhile.

**Cause.** A node without the store kept its right while all nodes that it *watched* answered. Those were its partners and seven more, and the order can come from any node. We had thought that this takes giving up seven eighths of the job, but two holders are enough.
And a node that was newly watched counted as if it had just answered. After a pause that renewed the right for nine tenths of `FERRY_EXPEL`.

**Fix.** The right counts from the oldest real answer of *any* live node. A node that has lacked the store for half of `FERRY_EXPEL` asks those that it has not heard for as long, eight at a time.

| Not done | Why |
|---|---|
| Watch all nodes during an outage | Each would ping every other four times in a lease |
| Let nodes vouch for those that they hear | Two that are cut off together would keep renewing each other's word |

**Tests.** `stories.given_up_holders_in_large_job_confirm` and `stories.given_up_holders_wake_and_confirm`.

**Cost.** In a long outage each node calls every other, twice in `FERRY_EXPEL`. The first way of asking [brought two bugs](outage_makes_harmless_cut_end_job.md). One silent node now stops the fences of all nodes that have long lacked the store, and not only of those that watch it.
