# Mirrors are dealt by the links' speeds

**Deals are gone.** [Eviction](eviction.md) has replaced them. The rule for repairs stays.

**The problem.** On [real machines](sixteen-machines.md) the slowest link has 0.55 to 0.6 of the average, and Halcyon used 77% of the links, or 55% with full precision. Among 64 there are one or two
whose host takes their cores, and the share was 59%. [Shedding](slow-machines.md) acts only below a third, and never while a node's lanes are busy, so it did nothing there.

On [the rig](rig.md), with links of 280 to 620 Mbit/s, the slowest was 97% full *inward* and 69% outward. Its replies had gone to other holders, and its ranks did half as many tasks. What it could not be rid of was the logs of its mirrors.

## What there is to gain

Before any protocol we placed the mirrors from a fixed list, at the start. These ran side by side on a busy host, once each. Operations/s, and the share of the links:

| Mirrors on each machine, from the slowest | Zipf | Full precision | Uniform |
|---|--:|--:|--:|
| 8 each | 11,960 (64%) | 4,880 (58%) | 7,010 (69%) |
| 2, 6, 8, 9, 9, 9, 10, 11 | 16,330 (82%) | 5,910 (71%) | 6,810 (66%) |
| 0, 4, 8, 9, 10, 10, 11, 12 | 16,720 (84%) | 5,880 (73%) | 7,740 (75%) |
| 8 each, on even links of the same sum | 18,430 (89%) | 6,550 (75%) | 8,560 (81%) |

So mirrors alone give most of it, and primaries can stay at home, where their ranks reach them through shared memory. To deal too many does no harm, since the slow machine's ranks use what is freed.
And **even links do not reach 92% either.** With full precision, the links that hold the hottest blocks are full while others are at 70%.

## How a speed is known

| Option | Why not |
|---|---|
| Shedding's tests, on every link | They stop the job, and once cost it a third of its rate. Speeds drift within a minute, so they would never end. |
| Relieve whichever link lags most | On even links one always does, and the mirror of a hot shard would go round for ever. |
| Deal in proportion to traffic | A node with little to do would pass for slow. |
| **Lag and traffic together** | It finds only the links that hold the job up just now, one after the other. |

We had once dismissed each of lag and traffic by itself. But a link that lags is full, so its traffic is its speed, and another's traffic is the least that its speed can be. A full link that
carries less than the others is slower. That needs no message, only 24 bytes in a pong's padding. It holds as well for a machine that lacks cores, and for nodes that share a link.

A node hands over three times the part that it lacks, since mirrors are about a third of what it takes in. It says so in one event, and the view chooses the hosts, so that no two primaries pick the same.

- **Twice the partners' lag was too much to ask.** The slow link had 1.8 to 3 times theirs, and the first deal took 6 s. One and a half times was met once in 500 readings on even links.
- **Unsealed gets and puts make all links carry nearly the same,** so the first rule never acted there: a link of 0.55 carried 0.89 of the others' traffic. Links with a third of the lag are therefore taken to have a seventh to spare.
  After that first step the difference shows.
- **No swinging.** A light phase makes all links look alike, so mirrors come back only when the link has carried a quarter more than it could, in bytes. A verdict must last for three leases, and until a usual link has
  carried two copies, which is 4 s on the real machines. Each return doubles both. That proved [too short](laggards.md#deals-during-a-fill).
- **Memory.** Nothing is dealt unless all partners have room for that and for a lost machine's repairs, and a host takes at most a quarter more mirrors. A later allocation could still fail where an even job has room.
  So one that lacks room ends all deals for good, waits for the mirrors to go back, and is tried again. That took 1.5 to 1.7 s on the rig.

**Shedding stays.** We wanted one rule. But it also judges lost packets and moves primaries, and a node that has shed carries nothing by which it could be seen to have mended.

## What it gains

```sh
scripts/rig --ranks-per-node 8 --mbit 280,400,480,520,540,560,600,620 -- halcyon --mib-per-rank 16 --seconds 30 --prefetch 15
```

`9243b656` ran beside this, three times, on a host with a load of 140 to 480. All were verified. Operations/s, and the share of the links:

| Links | | Before | With deals | Of the medians |
|---|---|---|---|--:|
| Uneven | The whole run | 11,640, 12,220, 12,070 (58 to 63%) | 12,920, 15,220, 14,900 (64 to 75%) | 1.23 |
| | From its 16th second | 13,310, 13,960, 14,080 | 16,730, 18,070, 17,970 | 1.29 |
| Uneven, full precision | The whole run | 4,670, 4,350, 3,070 (58 to 62%) | 5,720, 5,800, 5,780 (66 to 67%) | 1.33 |
| | From its 16th second | 4,710, 5,330, 3,770 | 6,450, 6,440, 6,400 | 1.37 |
| Even | The whole run | 17,400, 19,600, 16,290 | 17,850, 19,720, 16,180 | 1.03 |
| Even, full precision | Once | 6,400 | 6,350 | 0.99 |

On uneven links the slowest dealt all its mirrors at once, within 5 s, and nothing else moved. On even ones nothing did. Some of the gain at full precision is that shedding tested less.
With an earlier rule, a machine that was stopped for 70% of the time left the job 7,930 operations/s in place of 6,470, and four nodes a machine made 4,010 against 3,750; one run each.

**Links of half those speeds showed three faults** of that earlier rule, at full precision. It made 2,010, 1,690 and 1,240 operations/s against 1,450, 1,550 and 1,750, and its longest stalls were 9 to 14 s against 3 to 8.
These runs were not repeated after the first two were mended.

- **It swung.** While the job stalled, the others carried as little as the slow link, which took its mirrors back. So none return to a link that still lags.
- **A slow link with a hot shard carries more than the others,** and dealt only once a speed test had filled theirs. So links are also compared by the most that they have received in the last minute.
- **Shedding's tests feed each other there,** with or without deals. Healthy nodes lose packets toward full links and suspect their own, 17 to 20 times in a run. An operation took 90 to 105 KiB, and 57 without tests. That is open.

## Repairs

A machine that has dealt most of its mirrors gets no repair, if another protects as well. That would have spared the real machine of the [26 s stall](sixteen-machines.md) its new copies, since it was sick before the loss.

For one that falls sick later, a repair goes to another node (`core/conductor/stragglers.h`). We cut one machine of eight, and slowed another's link from 200 to 8 Mbit/s for 27 s. All had two copies after 4.8 s,
against 28.3 s; one run each, side by side, with `FERRY_MIRROR_WIDTH=2` so that the slow one had nothing to send. A sick machine that has the only copy of something is still waited for.

To go by the others' times alone was not enough: one shard may be far larger than the rest. So the sender must also have been eight times as fast at some time. Two real machines send each other only a sixth of what their links carry.

## What remains

None of this ran on real machines. A hot shard's primary on a slow link is not relieved. A node of one rank deals its one mirror only below two thirds of the usual rate.

## An allocation that a deal made fail

Four machines had links of 200 Mbit/s and one of 80, with four ranks of 48 MiB each. After 35 s of puts, the slow one had dealt all its mirrors.
An allocation that filled the nodes to 96% then ended the deals, waited for 15 s, and gave `FERRY_ERR_NO_MEMORY`. Without deals it took 1.6 s.

It gave up when no copy had arrived for `FERRY_TIMEOUT`. But dealt mirrors all go back at once, over the job's slowest link, and so arrive late and together.
A rank therefore also counts the bytes that its own node has copied. The other ranks wait for it in the next round, so this needs no message.
The same job then got its memory after 12.9 s, though it had dealt only 43% that time. `faults.allocation_waits_for_slow_moves` fails without the change.

What is left: a group none of whose ranks is on a sending node still gives up after the timeout.

## Uneven links with full precision, once more

Eight machines at 140 to 310 Mbit/s, on a host with a load of 100 to 470. These are the longest stalls in seconds.

| | `9243b656` | With deals |
|---|---|---|
| No fault | 3.4, 3.8, 2.7, 2.4 | 4.1, 3.3, 2.1, 1.6 |
| A machine is cut | 5.6, 4.5, 3.8, 5.5 | 3.7, 3.9, **12.7**, 3.4 |

The 12.7 s began after the repair. A rank of the slowest machine, which had dealt 68%, waited until the others' work ended, and that link was full
both ways throughout. The cause was not found.
