# A mild spell cost a shard, and a link of half the speed was slow by chance

**How it showed.** Two tests had been dropped or widened for [eviction](../eviction-review.md). In the simulator, each link in turn waits six times the usual for four leases, and shards left.
On the rig, a link of half the speed was called slow by chance: in one run of four, even with the first half of the fix.

**Cause.** A node's debt grew in proportion to its waits, so those of a tenth of a lease were due after two leases. And a link of half the speed is full, so its waits stand right at four times the usual.

**Fix.** The debt grows by a seventh up to waits of a tenth of a lease, and from there to its full rate at a quarter. The waits of a node that still carries half of what others do at their best count half.

**How we chose.** We recorded each node's waits sixteen times in a lease, and replayed the records under each rule. A verdict comes at a debt of 0.75.

| Rule | The mild spells | The most debt at half the speed | Four verdicts beside the wandering link, in one run |
|---|---|--:|---|
| As it was | Shards leave | | After 0.75 to 1.06 s |
| Only what exceeds four times the usual wait counts | Nothing moves | | 0.2 to 0.4 s later |
| A ramp from a sixth | One seed of three fails, since a spell is reported for half a lease longer | | At most 0.06 s later |
| A ramp from a seventh | Nothing moves | 1.09 in 13 runs | The same |
| And the least rate for a node that carries half | | 0.50 | At most 0.2 s later |
| **Or its waits count half** | Nothing moves | **0.18** in 14 runs | At most 0.2 s later |

To spare such a node altogether would be simpler. But a link that is slow from the start holds the others to its pace, so it always carries half of their best. It shows by leaving them without any waits.

**Cost.** The shortest waits take five to nine leases to count, where they took four to eight. In one run each, a link of a sixth of the speed was named 0.5 s later, and one of a quarter 0.7 s, both with a lease of 0.5 s and four machines.
A link of half the speed now keeps its mirrors, though [deals](../dealing.md) gained 1.2 to 1.3 times there.

**Tests.** `Shedding.NothingMovesWhenAllAreEquallyNoisy`, `ButSuchASpellCountsIfItLasts`, `OneThatCarriesHalfAsMuchAsOthersMayWaitTwiceAsLong`, and `faults.shedding.half_as_fast`.
