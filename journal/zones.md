# Zones

**The problem.** Machines go together: a rack, a power feed, a cloud's zone. A node's 16 buddies were its neighbours by number, so any such loss took both copies of some memory,
and often most members of etcd too. And a node that missed most of its partners doubted its own hearing until `FERRY_EXPEL` had passed.

**The design** has one idea, the *distance* between two nodes (`core/view/zones.h`): they differ in their node, their machine or their zone. Each rule of placement that asked whether two nodes
are on different machines compares distances instead, and each rule that took a machine for one fault takes the largest unit that lacks the hearer. A job without zones is one zone.

## Naming

The name itself is in the join, as 48 bytes. A hash would have kept events smaller, but then no launcher could name another's zone. Machines of which only some name a zone are refused, like any that
disagree. To take each nameless one for a zone of its own would have promised what nobody had said, and the likely cause is a variable that is not set.

## Where mirrors go

| Option | Why not |
|---|---|
| The old ring, skipping nodes of the own zone | The node behind a zone gets all of its mirrors |
| The ring sorted by zone, with steps of at least the largest zone | Even, but two equal zones leave each node one buddy |
| Always the node with the least | The last zone's shards find the others full |
| **The ring sorted by zone. A shard goes to the zone opposite, and there to the node with the least** | Chosen. Every node gets as many as it gives, unless one zone has more than half |

Only the last was built. If one zone has more than half, safety wins over evenness, and the job warns. The small zone's nodes then refuse an allocation that does not fit, and say how much they need.

A machine that rejoins in another zone could have all buddies chosen again, but that would copy most of the job's memory. Instead only the buddies that have become unfit change, and then the node of each zone that has
the least relieves the one with the most. At first only the nodes that had just lost shards did so. In 300 random replacements among 24 machines, a node then had up to 15 shards where 12 were due, and 19 where 16.8 were.
Now it is at most two over. The same rule gives a machine that comes late its buddies and its share, with or without zones.

New mirrors were drawn by lot, which is uneven when a third of all shards move at once. With zones, shards of the same two zones have turns in a row, and each primary takes the fit node of its turn.
After the loss of one zone of 12 machines, all eight then hold the same.

A shard goes home by way of the mirror's place, so it must meanwhile be led from another zone than its home's. The plant `way_home_ignores_zones` leaves that out, and 61 of 300 seeds of `ferry-sim --zones` show it.
`repair_ignores_zones` was expected to lose data, and does not: a failover refuses a mirror that is closer than the silent one, and holds writes instead. Only the scenarios show it.

## A silent zone

Each other zone is one witness. Two zones that lose touch are treated as two machines were: the first to expel wins, so that they do not expel each other's machines in turn.

With two zones, a primary tried the dead zone's machines one after another, a lease each, and served nothing meanwhile. To watch the whole zone at the first silence would make every crash a flood of calls.
It gives a zone up once three of its machines are silent and none answers. It still takes no mirror in its own zone before the expulsion: if it is the one that is cut off, that would put every copy behind the cut.

## The log

Members are taken from the zones in turn, three if five would give one zone a majority, and the next spare comes from the zone with the fewest. If no choice outlives every zone, the log is in the folder,
from the start or from then on. To move votes between living machines as zones change would have kept it in etcd for longer, at the price of a second protocol of membership.

With full links of 40 Mbit/s, the kill of one member of five moved the log to the folder in 3 runs of 18, since one lost packet made a second member late for a second. A call that is unanswered is now repeated,
and the member is late only if both are. Then it moved in none of 30.

## What it costs

On the rig, 9 machines in 3 zones at 500 Mbit/s ran Halcyon, and one zone with 1.5 GiB of copies lost power. Each result was verified. These are single runs, on a host with a load of 30 to 65 on 32 cores.

| The log | Longest stall |
|---|--:|
| In the job's own etcd | 5.2 s |
| In an outside etcd | 4.4 s |
| In the folder, with its keeper in the lost zone | 9.7 s |

A lease and the copying at full speed are 5.3 s, if no bytes are zeros. With two zones, 6 machines and a `FERRY_EXPEL` of 8 s, a loss and a cut each stalled writes for 8.9 s.

## Without zones: how many buddies

With *w* buddies a node shares memory with 2*w* others, and those are also the ones that send when it is lost. Closed groups of 2*w* + 1 have the same odds for two crashes and the same senders, so they
were not built, and `FERRY_MIRROR_WIDTH` stood in for them.

The times are from the cut until all has two copies, with the lease of 1 s. That is on the rig, with 17 machines of 16 ranks at 50 Mbit/s, and 64 MiB lost. The idle job ran three times, and Halcyon once on a crowded host.
The odds are from 40,000 draws of machines that go at the same moment.

| Buddies | Idle: median, worst | Under Halcyon | Data is lost: 2 of 17 | 2 of 256 | 5 of 256 | 26 of 256 |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 6.5 s, 8.3 s | 11.0 s | 12% | 1% | 8% | 94% |
| 2 | 3.7 s, 3.8 s | 12.4 s | 25% | 2% | 15% | 100% |
| 4 | 2.3 s, 2.3 s | 10.8 s | 50% | 3% | 28% | 100% |
| 16 | 2.0 s, 2.0 s | 5.8 s | 100% | 12% | 78% | 100% |

The copying halves as the buddies double, until the job has no more links: 17 machines cannot show the full gain of 16, which should be fourfold over 4 from 33 machines on. That was not measured.

**The default stays 16.** For crashes that are independent, fewer buddies gain little, since the repair in which the second must fall is longer by as much. A burst of a tenth of the machines loses data at any width, and only zones
help. Few buddies win only for small bursts that follow no zone that the user can name, and they pay with a longer stall at every single loss, which is the common fault. A user who expects such bursts can set 4.
