# A node that lags far behind stops serving

**This rule is gone.** [Eviction](eviction.md) has replaced it.

**The problem.** At [the full size](full-size.md), machine 77 lost half its cores and set everybody's pace. [Deals](dealing.md) move only mirrors, and [shedding](slow-machines.md) spares a node whose lane is busy.

And speed tests did harm by themselves: they fired in allocations and fills, fed each other, and shed healthy nodes.

The rig's host had a load of 100 to 470 for the first rule, and of 50 to 75 for the second, so times are hints. Each figure is one run, and every run was verified.
The first rule also ran on [32 real machines](full-size.md), where it gave 1.7 times the rate beside a starved one.

## What the records say

- While the job worked, machine 77 *received* 63 to 90 MB/s, as much as others, and *sent* 7 to 23. We take the difference for writes that it refused and got again. So the busier way, by which deals judge, hides such a node.
- It did shed in the end, at 234 s, after the work was over.
- **Speed tests shed nodes during the allocation:** four, one and seven in the three runs. A machine then sent 1.2 to 1.9 GB on average, when the job sends next to nothing.
  So of the 7.1 GB that we had put down to the first fill, only 5.6 were its own.

## The rule: do others wait for it?

To stop serving helps only if other nodes wait for what a node serves. So each stream times one write in a round at its *origin*, and partners tell each other the results in their pongs.
That wait includes the sender's socket, refusals and a lane without a core, none of which a log sees. A write that is stuck counts before it ends.

| Step | When |
|---|---|
| It holds others up | For four leases, two or more partners wait three times as long for it as for others. Or its logs lag that much, while others write to it or read from it |
| It sheds at once | Its traffic proves it slow, by the first rule's table below |
| One test of four links decides | Otherwise, unless its lanes are busy, or it carries a third of a speed that the job has measured already |

In an allocation, a fill or a reduction nobody asks another node for anything, so nothing is tested or shed. And a test lasts for less than a lease, so it is never the grounds for another.
Shedding lost its own measure of lag, its series of four verdicts, and the rule that a reference which did badly tests itself. We take that rule for how tests spread.

| On the rig | Wait for it, and for others, ms | What happened |
|---|---|---|
| Stopped 95% of the time, with 0.4 of the link | 350 to 600; 8 to 34 | Shed after 6 s, without a test. 4,830 operations/s in the whole run |
| Stopped 97%, where the first rule never fired | | Shed after 6 s, without a test or a failover |
| A sixth of the link | 150 to 290; mostly 4 to 37 | Shed after 7 leases and one test |
| The same from the very start | | Nothing shed in the fill; shed after 5.6 s of work and one test |
| Half of the link | 20 to 86; 12 to 30 | No test |
| Eight uneven links, full precision, 30 s | | One test, where there had been [17 to 20](dealing.md). Nothing shed |
| `--zipf 3` | | No test |

These ran while the thresholds were still being chosen, and before the logs came back into the rule.

- **Why the test at work stays.** We wanted it gone. But a node that is slow from the start keeps the others from ever showing their speed: their best was 8 to 12 MB/s on links of 30, while it sent 3 to 6 on one of 5.
  And a hot shard's healthy primary looks like a slow one's. Only a test tells these apart.
- **Why a geometric mean.** A write waits for the mirror too, so the longest wait blames every node with a mirror on the slow one. The shortest would miss a node that runs in bursts. We reasoned this, and ran neither.
- **The origins' waits alone were not enough.** The history check capped one link of four, and it was never shed. Every node had a mirror there, and all ranks were stuck on just those shards:
  writes to it took 600 ms, and to the others 400. A job that only reads from other nodes did not shed either. Both are why the logs count while the node is in demand.
- **Losses need a weaker sign.** With a tenth of its packets lost, a node was waited for twice as long in only a third of the readings. So one reading of one and a half times is enough there.
  That alone shed a healthy node on uneven links, whose own queue overflowed at 0.74 of its speed. So no partner may be waited for longer. Two more such runs had one test each, and shed nothing.
- **A node whose only mirror is slow** is waited for as long as that, and carries as little. The simulator shed it in place of the mirror. So traffic proves nothing while over an eighth of its mirrors are slow too. It may still run one needless test.
- **The first rule could have shed a healthy node at the end of a fill,** when it only mirrored for two slow ones and its idle partners had no lag. That was found by reading.

## A node that keeps falling silent

Its shards went home half a lease after each return, and each new silence cost a lease and a repair. It could have shed, but the tests for a return say nothing about silence, and nodes that share a machine have none.
So each partner counts the silences that it has seen, and from the third sends nothing back for 8, 16 and then 32 leases. That needs no event. In the simulator, ten further pauses then cause no failover.

At first this made an allocation fail that fitted only once the copies were home, since the wait outlasted `FERRY_TIMEOUT`. So such an allocation ends the wait, as it ends deals.

## The first rule

That was `ddc3cc44`. It went by the logs' lag, beside the speed tests. A node vacated after four leases in which all this held, and all rows but the first are still the proof by traffic:

| It | Which spares |
|---|---|
| Lags four times as much as its partners, and for 1/64 of a lease | A job in which all lag |
| Sends under a third of the most that they have lately carried | A link of half the speed |
| Sends no more than they carry, and receives no more than two thirds of their best | A hot shard's primary, and its mirror |
| Carries a twentieth of their best | A distant node in a light phase |
| Takes no more memory from the kernel than it receives | An allocation |

No new move was needed. A vacating node already swaps with its mirrors first, is then replaced from the healthy copy, keeps two copies meanwhile, and gets no shard home.
It comes back by shedding's speed tests, and each relapse doubles its least time away.

```sh
scripts/rig --machines 10 --ranks-per-node 4 --mbit 200 --at 3:starve=95:5 --at 3:link=80:5 -- halcyon --mib-per-rank 8 --seconds 25 --prefetch 15
```

| One machine | Operations/s from then on, at `cc54a5dc` | With the rule | It fired after |
|---|---|---|---|
| Stopped 95% of the time, with 0.4 of the link | 2,350, 2,790; it never shed | 5,100, 4,000, 4,190 | 6, 8 and 13 s |
| Stopped 90%, with a quarter of the link | 2,550; it shed after 11 s | 3,110 | 13 s |
| Stopped 97 or 98% | It is taken for silent, and fails over | The same | Never |

The first of the three runs and those of the last row had earlier forms of the rule, and the third had no run beside it. Stopping a machine for 90% alone cost the job only a tenth, since its kernel goes on with the sockets.
In a longer run the machine mended, came back 8 s later, and stayed. The rule fired on no healthy node in any run, nor with `--zipf 3` (two runs), nor on a link of half the speed.
Only the simulator shows that an allocation is spared: the rig's took 2 s, which is too short to tell.

### What failed with it

- **Any memory taken as an excuse.** A working node takes a megabyte a second, so the rule never fired.
- **A least lag of 1/16 of a lease.** A stopped node's lag swung between 11 and 290 ms.
- **No least traffic.** `ATestCountsForNothingIfTheNodeWasBusy` then shed a node that was only distant.
- **This rule in place of the speed tests.** Without them a link of a sixth of the speed was never shed, and the job made 1,320 operations/s against 3,700. Once that node had dealt its mirrors, its logs lagged only 10 to 100 ms.
  We suppose that the queue stood in the senders' sockets, which no log sees. So the tests stayed.
- **Timing writes at their origins too,** in a trial from which the present rule came. That link then lagged 700 to 1,500 ms against 25 to 110, so this is the better sign. But it was shed only after 23 s,
  since it had held its partners back from the start: their best was half of their links, and it sent a third of that.

## The last shard

**The last shard to leave is probably one whose *primary* is the slowest machine.** Only a primary sends a third copy, and in a fill that copy shares the link with its 16 logs. It then ends when the fill does.

- On `cc54a5dc`, we drained a healthy node of eight during a fill in which another's link had a third of the speed. It went from 32 shards to 8 in 20 s. Seven more took 34 s, and one was left 4 s before the fill ended.
- In two fills with deals, the slowest machine's three copies took 18 to 31 s, and the last ended 0.3 s before the fill. None was given up or tried again.

So node 140's last shard would be a sign of the slow fill, and not its cause. The records do not name that shard, so this is not proved, and they do not say why that fill was so slow.
We found no hang in reading the move's steps, and all fills on the rig ended.

## Deals during a fill

```sh
scripts/rig --machines 8 --ranks-per-node 16 --mbit 60,100,120,130,135,140,150,155 -- halcyon --mib-per-rank 16 --tasks 128
```

| | The fill, s |
|---|---|
| `FERRY_SHED=off` | 39.3, 40.4 |
| Deals, with the speed tests taken out | 48.7, 49.6 |
| The same, but no mirror is dealt whose primary has a slow link | 39.2, 39.4 |
| `cc54a5dc` as it is, with deals and tests | **73.7, 75.3** |
| The present defaults, on another day | 40.2, 42.8 |
| `FERRY_SHED=off`, by turns with those | 42.5, 39.9 |

Deals gained nothing, since the slowest machine must still send its own input. They did harm when the second slowest dealt, which made the slowest send three more copies. `Dealer::can_send` prevents that,
if the slowest has dealt first. What it costs a long job to leave those mirrors was not measured. We first put this into `Moves`, where the simulator found shards that never reached their buddies.

**Speed tests do more harm than deals.** The rule for lost packets also shed a healthy node in three runs, once the fastest. `cc54a5dc` shed one in three runs too, for a reason that was not recorded.

**Deals also wait longer.** On [32 real machines](full-size.md) they cost 12 to 16% of a run of 12 s, since the slowest machine keeps changing. A verdict had to last until a usual link had carried two copies,
whereas a deal moves up to 16. It must now last for twice the bytes of all the node's mirrors, which is twice a fill. At the full size that is over a minute.

That is a trade, since links that *stay* uneven gain later. These are operations/s in 30 s on eight machines. We chose by the real machines.

| Links, Mbit/s | No deals | After two copies | After twice the mirrors |
|---|--:|--:|--:|
| 140 to 310, full precision | 1,850 | 3,070, having dealt in the fill | 2,340, 2,220 |
| 280 to 620; the first two are medians [of another day](dealing.md) | 12,070 | 14,900 | 13,600 |

Without the tests' traffic, a simulated link that had mended got only some of its mirrors back. It was compared with its partners' best, as if it were at its own. That holds only for a full link.

## What a review found

The load was a small program on the rig: six machines at 200 Mbit/s, whose ranks repeat a few gets and puts and a fence. The host was busy, and each rate is one run.

| Load | What happened | Why, and what was done |
|---|---|---|
| Even links. One node's ranks get 128 to 512 KiB at a time, and all put 8 bytes anywhere | **That healthy node shed in 8 of 9 runs** | Gets on a rank's own socket were in no count, so its full link seemed idle, to the proof and to the test. With `ranks_received`, 0 of 9. `12cdf7df` had the same gap, but did not shed in two runs. |
| A link of an eighth. Ranks read unmirrored memory and write their own | It shed, and the job fell from 70 steps/s to 47 | That memory never moves, so its gets are no demand. |
| Two of five nodes propose to shed at once, in the simulator | Both did | Each counted the third before it proposed. The view counts it. |
| Two slow links of five | 3 to 7 steps/s after one had shed, against 35 with `FERRY_SHED=off` and 1 at `12cdf7df` | Not mended. We suppose that the other is a reference in the tests for a return. |

No other healthy node shed: not a rank's that all write to, its mirror on a link of 55%, a counter's while all links slowed, nor the primary of a slow mirror.

**Nine of ten guards could be deleted with every story of shedding still passing,** since most stories of healthy nodes no longer came as far as a test of the link.
A node that all write to does, so new stories use one. Four of the nine still have none: the wait of a write that has not ended, the single writer, and `may_shed`'s checks of an ailing agent and of the third.

**A wrong guess.** Jobs stood for over 30 s after a shed, at `12cdf7df` too, and we took that for the last shard's hang. The link's queue held 62,500 bytes, which is less than one of TCP's
large packets, and the sockets sat in their persist timers. With 300,000 bytes every job ended.

## What is left

1. A node that passes its tests and lags only while it serves still comes back, after 8, 16, 32 leases and so on. That is damped, and not at rest.
2. A shed node's tests for its return fill three other links too, three times after each rest.
3. Nodes that share a machine never shed, since they could not test their way back.
4. A shed node's own ranks stay slow, and the fold took 7 to 8 s with or without the first rule.
5. Let the mirror send a third copy if the primary is the slower.
6. A node with busy lanes is never tested. So if it was slow before the job carried anything, and no fill showed the others' speed, it only deals.
7. A link of 55% that its own ranks filled with gets was shed in two of three runs, before those were counted. The job then ran four times as fast. The rule still allows it.
8. No random campaign of the simulator aims at the rule.
