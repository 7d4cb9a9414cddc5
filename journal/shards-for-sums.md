# What is written moves apart from what is only read

**The problem.** A rank had one mirrored shard, and a shard serves nothing while it is repaired. So after a loss, sums into a few
MiB of output waited for the copy of all the sealed input beside them: 3.5 s on [the rig](rig.md) with 512 MiB on a machine, and 11 s on real
machines. Leaving a slow machine cost as much. A pool's counter lay in the same shard, and so in the same stream and log, as its host's sums.
On real machines a claim took 24 ms where a round trip takes 1.5, and claims were 27% of the ranks' time.

## The design

A rank has up to three mirrored shards: general, for sums, and for a ledger. Each has its own log, filter and placement, so failovers,
repairs and moves have no new case. We changed the shape first, with no change of behaviour: the view, events and conductor count by
`ShardId`, and `SegmentKind::shard` alone says where a part lies.

**Shards are opened when they are first wanted.**

| Option | Verdict |
|---|---|
| Every rank has all three from the start | Three times the events, views and repairs for every job, though most shards would stay empty. A job needs one ledger, not 4,096 |
| An empty shard follows its general one without events | A write can reach it between the proposal of a takeover and its landing. So its new mirror needs a repair all the same, and an event to say that it is whole |
| Merge the events of one rank's shards | Epochs differ, and the repair of sums must end first. Three events where there were two, and a new format |
| An event opens them, and the allocation waits for it | An outage of the event log would stop allocations and pools, which it does not today |
| **An event opens them, and the allocation does without if that is late** | Chosen. Where a segment lies is only a matter of speed |

A job with neither sums nor pools pays nothing, and one with pools has one more shard in all. New shards begin on the holders of the general
one, and share its buddy and its plan for repairs. So they add no pings, and no pair of nodes whose loss loses data. The event is void unless
those general shards have two copies, which spares us placing a shard in the middle of a failover.

The price is one more round for each allocation with such sums, and two for each pool. A rank cannot skip the vote by remembering it, since a
newcomer would then run another number of rounds. Shards are never closed, so one whose segments are freed still costs two events in a loss.

**Order.** Writes to one target apply in order, across segments. A write therefore waits for the rank's earlier ones to that target's other
shards, as it did between mirrored and unmirrored memory. A task's sums and the ledger are exempt, since nobody can read them. A put into
relaxed or exact memory that is followed by a flag in default memory now takes a round trip more.

**Pools.** The hidden segment lies in the shards for sums if any output does. With outputs of both kinds it has a second part in each general
shard, for the tallies there, and a repeated task asks both. The ledger is a third part of the same segment. Three segments would have cost
more rounds and more records for newcomers.

**Groups' segments stay in the general shards.** They cannot be a pool's outputs, and a newcomer may inherit them with no round to vote in.

## Default sums

A segment with serial sums stays beside the inputs. Such a program gains the ledger's shard, and parking, but its writes wait for the
whole repair. We found no rule that is free:

| Rule | Why not |
|---|---|
| Every large segment gets a shard of its own, or they take turns | Data and flag then lie apart in most programs, and each flag waits a round trip |
| What is sealed, or an output, goes apart | Neither is known when the segment is made |
| A pool's beginning moves its outputs, by pointer on both holders | The two shards may have other holders by then, and a failover in the middle leaves the segment in both copies of neither. It is a new case of recovery |
| A pool's beginning copies its outputs, through ordinary puts | Sound, and the one to build. It needs room for the output twice, a copy over the links for each part that is not zero, the parts of failed ranks, new records for newcomers, and the end of pointers and accesses into the old pages. We ran out of time |

## The order of repairs

Right of way held up bulk requests until *all* repairs had ended. With the input in a shard of its own, that would have brought the whole stall
back. It is gone. A general shard for which nothing waits now rests while sums or a ledger are repaired on its machines. Then it keeps on its way
only what it has delivered in the last eighth of a second, so that sums do not queue behind 4 MiB on a slow connection.

The model gave such a repair a tenth of the link. That cannot restore two copies within twice the old time, so we bound its queue and not its rate.

**A wrong guess.** At first every stream that waited told the primary at once, and repeated that until it was answered. A paused primary was then
asked 46 times where `Background.ThoseWhoWaitAskOnlyAsOftenAsTheirTimeoutNeeds` allows 12. No message is needed: both holders know whether the
shard was in use just before. A rank that waits for a shard which was not is heard after a quarter of its timeout, as before.

## Measured

`bench/slow-links --seconds 10` on four cores of a busy host, one verified run each. The new build also has parking, which hides the lease, and a
quicker change of etcd's member. So the gain is that of all three. The old build is `fb17c317`.

| | Longest wait, s: old; new | Two copies again after, s | Median claim, ms |
|---|--:|--:|--:|
| `cut-small`, 32 MiB a machine | 1.82; 0.17 | 1.16; 1.25 | 3.8; 4.5 |
| `cut-large`, 512 MiB | 2.86; 0.53 | 2.90; 2.65 | 3.9; 5.0 |

On even links (`even-8`, two runs each) the rate was 6,446 and is 6,380, or 0.99. **The median claim hardly changed,** from 44.6 to 42.5 ms. So on the rig
its stream and its log were not the queues that matter. We have not measured which of those below is.

## What is left

- **A claim still shares its connections.** It has its own stream and log, waits for no sum, and passes flow control. But on each of its four legs it
  stands behind what that lane has given TCP for the same node, and in the queue before the link. A connection of its own would cure only the first.
- The bounds on logs are for each shard. A node whose general shards and shards for sums all lag may hold twice as much in them as before.
