# Two calls on a half-failed node outlasted their timeout

**How it showed.** Once, in `scripts/check long --seed 253 --faults 12`, as part of a longer run. A node lost its large packets for 10 s. A flush
and a get of its ranks, both to one rank's memory on that node, took all of that time, with a timeout of 6 s. They then succeeded, and the values
were right. Its calls to other memory timed out as they should.

**Cause.** After 4.3 s the node's memory moved and was repaired, within half a second, and the node then received nothing more. Word of
a repair's progress is small enough to pass such a link, and began the timeout again. That fits the record.

**Fix.** A repair that advances is progress only while it lasts. Once it is over, the silence before it counts again, up to seven eighths of the
timeout (`Silence::extend`).

**Test.** `OneClock.ForTheSilenceBeforeARepairAndAfterIt`, which forges the word of a repair's step. A seed of the check does not fix the timing,
so that this was the cause in that run is still an inference.

**Cost.** A call that has waited long for a failover has less time left after the repair. Speed was not measured.

**Attack.** A reviewer who did not write it ran the check's seed 253 again, on a crowded machine. Its faults have changed since. No call was late
while large packets were lost. But on a node with a stuck lane, one accumulate waited for 9.3 s with a timeout of 6 s, until the node was
expelled. A second reviewer found [its cause](waiter_watches_wrong_shard.md) in the record, and mended it.

In another run, `scripts/check known --only 5`, three gets of one rank took 12 s on a machine that lost its large packets. Their clocks all began
again at one moment. The node received data in that half second, and older requests of the rank were waiting at the same shard. An answer to the
oldest is progress, which the check cannot see. An answer to a younger one [counted too at that time](neighbours_gets_stop_the_clock.md), and no
longer does. The record does not tell which it was, or rule out a third cause. With both fixes, one more run of each seed broke no promise.
