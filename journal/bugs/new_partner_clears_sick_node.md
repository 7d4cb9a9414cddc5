# A new partner made a sick node trust itself

**How it showed.** One of three machines of three nodes lost large packets. One of its nodes gave its shard a new mirror, just before the old one
would have taken over. That repair could not move, and the shard served again only after 21 s, with a lease of 1 s.

**Cause.** A node suspects itself while its paths to most other machines stall. The first shard that left it brought it a new partner, whose path had
not been tried yet. That counted as a good one, so for half a lease or more the node took the silence of others at face value.

**Fix.** A node that has been suspect lately, and is examining itself, counts a path as good only once it has passed a trial (`Hearing::poll`).

**Test.** The simulator's `WholeMachines.AndTakesNoNewPartnerForASignOfHealth`.

**Cost.** On a full link, a node that has suspected itself starts no failover until enough of its probes have passed. Not measured.

**Attack.** A reviewer who did not write it ran the first case twice more, with an MTU of 1200 at the bridge. The longest round of writes, with the
failover and the repair, took 12.5 to 14.1 s. By reading, the doubt cannot feed itself for ever: it needs an examination, which ends two leases after the last stall.
