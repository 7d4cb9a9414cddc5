# With a slow store, a blackout expelled a healthy node

**How it showed.** The simulator's faults of whole machines were run with a store that answered late. The network went down, and came
back. One of two healthy nodes was then expelled, and its ranks failed.

**Cause.** Since [a slow store counts as up](slow_etcd_never_fails_over.md), its outage showed only after three of its answer times.
If that was more than `FERRY_EXPEL`, a node took the blackout for the other's death, and its proposal landed afterwards.

**Fix.** The store is also down once its answers stop arriving at their usual pace. If that pace makes an outage show later than a
lease, expulsions wait that much longer too.

**Test.** `Expelling.ABlackoutExpelsNobodyThoughTheStoreIsSlow`. No test has a store that answers only rarely and then fails.

**Cost.** With such a store, an expulsion comes later by up to twice the time between its answers.

**Attack.** A reviewer who did not write it only read it, for answers that come first, in bursts or after a pause, and found nothing.
