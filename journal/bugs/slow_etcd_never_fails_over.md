# With a slow etcd, a crash was never failed over

**How it showed.** etcd answered every request, but each took a lease. A crashed machine was never taken over and never expelled, and the
next collective hung for ever.

**Cause.** The store counted as up only if it had answered a question that was asked within the last lease. Nothing was proposed otherwise.

**Fix.** The store is up as long as it keeps its own pace: the limit grows with the shorter of its last two answer times
(`Conductor::store_is_up`). One late answer, as after a pause, changes nothing. Gets that rely on the store still count from the question.

**Test.** `Service.ASlowStoreOnlyDelaysAFailoverAndAnExpulsion`.

**Cost.** The outage of a slow store is noticed later, so more proposals may land late. Moves still wait for a store that answers
within a lease. Speed not measured.

**Attack.** A reviewer who did not write it ran thousands of the simulator's seeds with a store that answers up to three leases late.
No stale read or loss showed, but [a blackout could expel a healthy node](slow_store_hides_blackout.md).
