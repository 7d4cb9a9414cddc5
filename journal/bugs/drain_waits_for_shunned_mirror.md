# A drain never ended beside a slow node

**How it showed.** In [the review of eviction](../eviction-review.md), by reading and then in the simulator. A large shard shunned its slow mirror, but the hosts had reached their bound.
Its primary was drained, and still had it 120 leases later.

**Cause.** `View::fitness_to_lead` gave a drained node and a shunned one the same figure, so the two never changed places. Only a mirror can be replaced. The slow node stayed late, since it kept the shard, so it stayed shunned.

**Fix.** A shunned node is a better primary than a drained one. The drained node becomes the mirror, and is replaced without regard to the hosts' bound. Its successor then takes the lead.

**What lost.** To change places only if no host is left. The view does not know which nodes are willing.

**Test.** `Shedding.ADrainEndsThoughAShardShunsItsOtherHolder`.

**Cost.** That one copy crosses the slow link, even if a host could have taken the slow node's place first. The shard serves meanwhile.
