# A slow machine sheds its roles

Capping one link of 16 left 26% of the rate. Tasks already go to whoever is free, but every rank soon waits for a shard that the
slow node serves or mirrors. `ferry drain` can move those. The question here is who decides, and on what evidence.

## What tells a slow link

Healthy machines differ by a factor of two, and must be left alone.

| Evidence | Why it is not enough |
|---|---|
| Delay | All queues gather at the slowest link, however little slower it is. A link of half the speed had 250 to 400 ms of lag. |
| Traffic | The slowest link sets everybody's pace, so all move about the same. |
| Either, after shedding | An idle node looks healthy, and would flap. |
| Shed, and see whether the job gains | It moves gigabytes to find out. |
| **What the link carries when it is filled** | It costs most of a lease on four links, so it needs grounds. |

So delay gives the grounds, and a test gives the verdict. Each node puts the lag of its mirrors, and whether it loses packets,
into the pongs that it sends anyway. One that stands out fills its link with probes, and asks three witnesses to do the same.
The job's own bytes count too, so the test is fair to a busy node and to an idle one. Nothing grows with the number of nodes.
[Observing](../docs/observing.md#slow-nodes) has the thresholds.

## What failed

- **Loss as a kind of lag.** At 2% loss a node lagged no more than its partners, while TCP's count of resent packets named it and
  nobody else. Loss is now grounds of its own (`cdc8c3b`). It convicts only while the link is far from full, since full links drop too.
- **Two verdicts, and nodes that share a machine** (`e0e9cce`, replaced in `78ee968`). With four nodes to a link and one link at half
  speed, five nodes of healthy machines shed their roles. A node sees only its share of the link, and the tests themselves made
  others lag and lose packets. With one node to a link, a healthy one was shed once. Now it takes three verdicts, losses near a test
  do not count, and a node that shares its machine never tests.
- **A witness does not suspect itself.** That was meant to stop tests from causing tests. But a slow node's neighbours lag too, and
  kept calling it as their witness. The simulator showed it.

## What it did

`bench/slow-links`: 12 network namespaces with 11 ranks each, links of 480 Mbit/s with 100 ms of queue, Zipf, 4 MiB of each array
per rank. That is a tenth of the real machines' speed and far less memory, on four cores of a busy machine. One run each; all verified.

| One link | Seconds | Operations/s | Of healthy | |
|---|--:|--:|--:|---|
| Like the others | 20 | 21,199 | | Nothing moved |
| A sixth of the speed, `FERRY_SHED=off` | 15 | 5,307 | 25% | Ran beside the next but one |
| A sixth of the speed | 60 | 16,729 | 79% | Named after 5.5 s |
| Half the speed | 20 | 12,666 | 60% | Nothing moved |
| Losing 2% of what it sends | 20 | 19,383 | 91% | Nothing moved |

The slow node's own ranks stay slow. The longest stall in that run was 9.5 s, and the iteration ends only when their last claims do.

## Limits

- The moves took a moment here. With 512 MiB a rank they take seconds, for which the slow node still mirrors.
- A link between a third and a half of the speed sets the pace, and keeps its roles.
- Only losses in what a node sends are counted.
- Links that keep seconds of packets waiting defeat the lease first. With 2.4 s of queue, on overloaded cores, an earlier version
  needed 31 s to name the node, among 85 failovers.
