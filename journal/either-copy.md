# Sealed gets from either copy

A sealed segment has two equal copies, and only one was ever read. So a get waited out a lease when its primary fell silent,
queued at a slow primary, and crossed the network for bytes that its own node mirrored.

## Proving that a copy is current

A lease proves that a primary has not been replaced. A sealed get needs less: any copy that had all writes when the segment
was sealed will do, whatever has become of it since.

| Option | |
|---|---|
| Seal each shard by a write in its log | A second round for every seal, more state for repairs to carry, and somebody must seal the shards of failed ranks. Not built. |
| A lease from the primary to its mirror | It runs out just when the mirror is needed. Not built. |
| **The seal's collective finds the newest view** | Eight bytes in the collective and in each get, and no new round. |

Every fenced write was confirmed in a view that its origin had seen. So a copy that is whole in the newest view of any sealing
node has them all. Two things remain, and each has a planted bug that a scenario catches:

- **A failed node's unfenced writes** may still be in the log, so the copies could differ. The primary logs a mark once it has
  cut that node off, and a copy answers only if the mark has reached the mirror.
- **An expelled reader** may have missed an unsealing. It trusts an answer only if its node is still a member once it has the
  bytes, as with the cache. The price is that only primaries answer while the view store is down.

A third plant ignores the view. The 5,000 random seeds caught neither it nor the missing mark, so `scripts/sim-plants` now runs
the scenarios too. Our first scenario for it passed with the bug in place: a node whose lane is behind cannot finish a collective.

A rank reads a mirror on its own node through shared memory. It cannot see [shadows](stalled-ranks.md), so that path is closed
while the copy has one.

## Choosing, and asking twice

A lane expects of each peer the larger of its recent response time and the age of its oldest unanswered request. It asks the
holder for which that, times the requests outstanding, is less. Response times fade, so a slow node is tried again.

A fixed delay before asking the other holder would double the traffic on links that are full. So a get is late only after 50 ms
*and* three times what is expected of the other, which is as long as the first's when both are full. A rank's own sockets choose
in the same way, but leave the second request to the agent, after their usual 100 ms of silence.

## What it did

Halcyon for 1.5 s on four cores of a machine that was busy with other work, before (`a57adca`) and after (`0c84ca8`), alternately,
three times each. The rates are noisy, and the bytes are not.

| Nodes × ranks | KiB on the wire per operation | Thousand operations/s |
|---|---|---|
| 2 × 2, before | 17.0 to 17.7 | 25, 30, 37 |
| after | 11.4 to 11.6 | 53, 58, 65 |
| 4 × 1, before | 25.4 to 26.1 | 25, 28, 35 |
| after | 20.2 to 21.6 | 24, 45, 45 |

With either holder stopped and a lease of ten minutes, no get of 1 MiB takes 0.5 s (`tests/faults/sealed_gets.cpp`). That job is
otherwise idle. Under load the wait is three response times, which we did not measure.
