# A slow machine sheds its roles

**This rule is gone.** [Eviction](eviction.md) has replaced it.

Capping one link of 16 left 26% of the rate. Tasks already go to whoever is free, but every rank soon waits for a shard that the
slow node serves or mirrors. `ferry drain` can move those. The question here is who decides, and on what evidence.

The grounds for a test, and the series of verdicts, have since [been replaced](laggards.md).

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
  others lag and lose packets. With one node to a link, a healthy one was shed once. That led to three verdicts; losses near a test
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

## Our wrong guess: a slow test means a slow link

On 16 real machines at 256 MiB per rank, [two healthy runs](full-links.md) shed a machine. It was the same one both times, and
its ceiling was 86 to 90% of the mean. One of those runs lost 15% of its rate. The records hold no verdicts, so the cause is
inferred from each phase's counters:

- **It was not loss.** That machine resent at most 0.06% of its packets, and the limit is 0.5%.
- **It was not the main phase.** One run shed it during the allocation, and the other had begun to by the end of the fill.
- **Its agent was busy.** In that fill it used 19.6 s of CPU, and the others 7 to 11, though that includes moving out. In a run that
  shed nothing it used 11.1 s against 5 to 7. Taking its 16 GiB back cost it 55 s, probably since fresh pages were slow to come.
  A machine whose link really was capped used 1.8 s in a fill of 14.

Lanes take a segment's pages from the kernel, and lanes also send the probes. So a busy lane both lags and tests badly, and three
tests in a row fell within one such spell. The lag also set off tests everywhere: in allocations, when the job itself sends next to
nothing, machines sent 0.1 to 1.1 GB each.

Since `00640f9` each lane counts the time for which it works. While a lane of a node or of a partner works over half the time, lag is
no grounds for a test, and a test during which the node's own did is no verdict. It takes four verdicts, against the median of all
that the references measured meanwhile.

| We also tried | Why not |
|---|---|
| Five verdicts | The simulator's slow node was no longer shed within six leases. |
| The best of the node's tests, against that median | One high sample and a falling median let a link at a sixth of the speed go. |
| Letting the job's own rate clear a link from a third of the usual, as before | That rate is older and burstier. It cleared a link of 5 MB/s with 9.7, which put off shedding from 3 s to 6. It now takes half. |

We kept the margin of three, since the real machines' cap of 800 Mbit/s is only 3.3 times below a usual ceiling.

In the namespaces above, one run each: a healthy job made 20,363 operations/s and began no test in 15 s, and a link at a sixth of
the speed was named after 7.6 s. In the simulator, equal links with bad spells of four leases were shed before, and are not now.
**These runs were not on real machines.**

## Limits

- The moves took a moment here. With 512 MiB a rank they take seconds, for which the slow node still mirrors.
- A link between a third and a half of the speed sets the pace, and keeps its roles.
- A lane that waits for a core in the middle of its work counts as busy. In the healthy run above, every lane did nearly all the time.
  A slow link idles them, but a partner that stays busy even so keeps that link from being tested.
- A link that really is slow for more than about five leases is shed, however well it does afterwards.
- Only losses in what a node sends are counted.
- Links that keep seconds of packets waiting defeat the lease first. With 2.4 s of queue, on overloaded cores, an earlier version
  needed 31 s to name the node, among 85 failovers.

## Later: a lossy link went unnoticed with several lanes

`faults.shedding.lossy` had always run on four cores, with one lane. On 32 cores it failed, and then in five of six runs made
to find out why. Only the first lane counts lost packets, so with three lanes its readings came a third as often. Meanwhile the
lag set off speed tests, and each of those threw away the readings so far, on every node that took part.

| Change, each on top of the last | Runs that named the link in time |
|---|--:|
| None | 1 of 6 |
| Readings outlast a speed test, and losses end the rest after one | 0 of 8 |
| A lane needs only its share of the packets | 5 of 6 |
| But a reading without losses needs 200 packets | 9 of 10 |
| No speed test for lag that losses may explain; a lossy link has room below 3/4 of its speed, not 2/3 | 10 of 10, after 3.5 to 8.8 s; but the next run of the suite failed |
| Every lane counts its own packets | 30 of 30, after 1.4 to 6.5 s |
| And a spell of losses must last for three of the conductor's readings | 24 of 24, after 1.5 to 5.8 s |

Our first guess, the second row, did nothing alone, and we went round the cause three more times before we removed it. The test is unchanged. None of this has run on real machines.
