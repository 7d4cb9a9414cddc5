# A passing strain kept a half-failed node in the job for good

**Found by** `SIM_SLOW_LINKS=1 SIM_LARGE_SHARDS=1 ferry-sim --seed 410535415`, and `SIM_SLOW_LINKS=1` with 410912398, at `a403c81a`.

**How it showed.** Two nodes of different machines share no shard, and lose large packets between them for good. The link between their machines is slow for a few leases,
just after the two have begun to count each other as silent. Neither is ever expelled, so a get and the next collective wait without end. Nothing is lost.

**Cause.** `Expulsions::must_give_way` spares a node if its machine has vouched for it at any time since its silence was two leases old, because a connection can stay stuck after a strain.
That window grows with the silence, so one sign of life counts for ever. Both nodes keep answering `miss` with `present` in the log, so neither runs out of time.
It needs several nodes a machine: a blocked path's own pings do not vouch. It may also be why [a half-failed machine keeps a node](half_failed_machine_keeps_a_node.md).

**Fix.** The window is at most 56 leases. That was first tried and left out, since TCP can back off for longer after an overload, and a healthy node would then be expelled.
But a dead connection is now [replaced within 16 leases](bbr_keeps_connection_crawling.md). The bound has not been tried on the links of real machines. The other excuses for silence still have no common bound.

**Test.** `Half.OneOfTwoStrangersGoesThoughTheirMachinesWereStrainedForAWhile` in the simulator.
