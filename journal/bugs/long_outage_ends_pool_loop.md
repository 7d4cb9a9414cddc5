# A long outage ended the README's loop

**How it showed.** The faults of [network_outage_ends_the_job](network_outage_ends_the_job.md) and
[survivor_gives_up_without_store](survivor_gives_up_without_store.md) were made while a pool ran. The job outlived them with all its data. But
`ferry_tasks_next` gave `FERRY_ERR_TIMEOUT`, which ends a loop without recovery code. With default settings that takes an outage of 40 to 70 s.

**Cause.** A pool's calls waited [only `FERRY_EXPEL` longer](bad_links_end_pool_loop.md), as if a longer outage had to end in an expulsion.
It does not if the store is away, or if no node hears any other.

**Fix.** They wait `FERRY_GIVE_UP` beyond their timeout, which is 5 minutes unless it is set, and at least `FERRY_EXPEL`. To wait without
limit was tried too, but then `FERRY_GIVE_UP` would never end a Python or Fortran pool in a job that can expel nobody.

**Test.** `faults.Pause.OfTheStoreForLongOnlyDelaysAPool`. Real machines were also run through outages of five times `FERRY_EXPEL`: of
all links, of all but those to etcd, of large packets, and of etcd with a crash.

**Cost.** A rank that is cut off for good gets its error that much later. Speed was not measured.

**Attack.** A reviewer who did not write it stopped all agents, with a timeout of 1 s, `FERRY_EXPEL=3s` and `FERRY_GIVE_UP=8s`. `ferry_tasks_next`
gave its error after 11.7 s, since the wait for a silent store comes first. Meanwhile another thread's get, atomic, lock, access, flush and fence
each gave theirs after 1.1 s, as did fences before and after. Two bugs were found and fixed: [in the bindings](bound_pool_gives_up_late.md),
and [with a short timeout](short_timeout_ends_pool_loop.md).
