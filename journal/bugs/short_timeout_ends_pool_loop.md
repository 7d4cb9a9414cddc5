# A pause ended the README's loop if the timeout was short

**How it showed.** With `FERRY_TIMEOUT=500ms` and the default lease, one node was paused for 3 s. `ferry_tasks_next` gave `FERRY_ERR_TIMEOUT` on
every healthy rank, and only the paused one was left to run the tasks.

**Cause.** A pool's calls [waited longer](long_outage_ends_pool_loop.md) only if the timeout was at least a lease. Otherwise they ran out before
the view said that the memory awaited a holder.

**Fix.** They keep their timeout only if the lease is longer than `FERRY_GIVE_UP` too, so that no memory could move within the wait.

**Test.** `faults.Pause.OnlyDelaysAPoolWhoseTimeoutIsBelowALease`.

**Cost.** With such settings a pool's own calls give their error that much later. Transfers and fences are as before.

**Attack.** A reviewer who did not write it ran a loop in C with a timeout of a tenth of the lease. The counter's agent, or its whole node, was paused
for two leases before the pool, in a task, and before its end. No call of the pool gave an error, and every sum was exact.
The fix would have taken a pool's timeouts out of the simulator, so three of its ranks in four now ask for them as the bindings do. The reviewer
counted 518 such timeouts in 200 seeds with that change, and none without it.
