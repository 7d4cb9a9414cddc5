# No failure may feed on itself

**The problem.** [The rig](rig.md#the-collapse) showed two things. One slow link gets the healthy nodes of its machine expelled. And each
survivor dials a silent machine over 2,000 times a second.

**The result.** The dials fell to a tenth, and most trials cost one byte. The collapse ended with [the second attempt](#judging-by-machine), which lets a machine's
other trials excuse one that starves. The first found only a design that hid half-failures, and we do not trade that promise. This page has each design.

All figures are single runs on a shared machine of 32 cores, at loads of 50 to 170. Trust the counts more than the times.

```sh
rig() { scripts/rig --machines 4 --ranks-per-node 1 "$@"; }
rig --nodes 16 --set FERRY_EXPEL=10s --at 2:link=20:3 -- halcyon --mib-per-rank 2 --seconds 20 --prefetch 15           # large
rig --nodes 8 --mbit 200 --set FERRY_EXPEL=6s --at 1:link=10:3 -- halcyon --mib-per-rank 1 --seconds 4 --prefetch 15   # small
rig --nodes 16 --set FERRY_EXPEL=15s --at 2:cut:3 -- halcyon --mib-per-rank 2 --seconds 6                              # cut, 16
rig --nodes 8 --mbit 200 --set FERRY_EXPEL=8s --at 1:cut:3 -- halcyon --mib-per-rank 1 --seconds 4                     # cut, 8
```

## Dials

Each conductor sent a scout to each silent *node* ten times a second, and every thread dialled again as soon as a dial had failed. Now each thread has one
turn in 100 ms for each other *machine*, for scouts and for dials that follow a failed one. The longest waiter gets it. When any call is answered, all that wait
for that machine go at once, so a link that is up for a moment should still reach all its nodes. A first dial never waits.

| | Dials | Most in a second, of one machine | Stall, s |
|---|--:|--:|--:|
| Cut, 16: `6bee394d` | 69,900 | 2,250 | 3.3 |
| In turns | 6,620 | 405 | 2.9 |
| Cut, 8: `6bee394d` | 8,390 | 541 | 2.7 |
| In turns | 2,520; 2,490 | 211 | 2.5; 2.4 |

The turns do not grow rarer, since a flapping link must be heard however long it has flapped. The bound is for each thread, so it still grows with the nodes of the
*calling* machine. Our first version made a second dial wait for the next flush even if its turn was free, which `LinksAtTheStart` caught.

## The collapse: the first attempt

The rules that we tried:

- **Small.** TCP keeps its order, so late requests and their replies try the path themselves, and one byte behind them tells the result. A probe is large only after
  a reset, or when the conductor asks for it. Such an echo must not ride on the other connection. **This one is kept.**
- **Turns.** While a probe with a machine is slow but moving, only the lane's oldest trial there sends large probes. The others count as moving.
- **Pause.** A node whose trials with two other machines crawl calls its link full, and says so in its pongs. No time counts against a path with a full end.
- **Proof.** As Pause, but both ends must lately have had a large probe echoed by another machine, and time counts at a quarter.

| Large job | Commit | Expelled | Failovers | Stall, s | TCP timeouts | Aborts |
|---|---|--:|--:|--:|--:|--:|
| None | `6bee394d` | 15 | 31 | 47 | 37,800 | 4,460 |
| **Small** | `df4074a8` | 15; 15 | 34; 33 | 59; 53 | 32,800; 40,100 | 3,760; 4,370 |
| Small, Turns † | `49cab754`, switched | 6 | 15 | 41 | 20,800 | 2,170 |
| Pause † | the same | 0 | 0 | 41 | 17,500 | 2,670 |
| Turns, Pause † | the same | 0 | 0 | 33 | 9,400 | 940 |
| Small, Pause | the same | 0 | 0 | 31 | 7,200 | 755 |
| Small, Turns, Pause | the same; `0b11a309` | 0; 0 | 0; 0 | 25; 39 | 6,200; 6,900 | 533; 614 |
| Small, Proof | `37ebfcd5` | 16 | 34 | 59 | 51,500 | 5,950 |
| Small, Proof, and turns only on proved paths | `da02cf24` | 0; 1 | 0; 3 | 43; over 83 | 10,600; 25,800 | 934; 2,510 |

† The link was mended after 40 s.

| Small job | Expelled | Failovers | Stall, s | Dials |
|---|--:|--:|--:|--:|
| None | 7 | 15 | 40 | 4,270 |
| **Small**; the last two runs are a reviewer's | 0; 0; 8 | 0 in the first | 7; 10; 45 | 1,030 in the first |
| Small, Turns, Pause | 0 | 0 | 9 | 1,010 |
| Small, Proof | 0 | 0 | 33 | 3,000 |
| Small, Proof, and turns only on proved paths | 0; 0; 0 | 0; 0; 0 | 62; 21; 33 | 4,440; 2,850; 2,920 |

**Our wrong guess was that the probes' bytes are the cause.** Probes of 64 bytes had ended the collapse, but they also pass every trial. Pause alone, with every probe
as large as ever, expels nobody. The cause is the verdict: a queue that overflows drops large packets first, so some of a machine's 1,500 connections really do pass
pings and no data for 7 leases. The bytes make that likelier. By reading, most that are left are the examinations', which begin after one lease of standing still.

**Why Pause lost.** All tests passed, and a reviewer broke it in minutes. Four machines of one node at 20 Mbit/s; one loses packets over 1,500 bytes. Leases until the first failover, where 13 are promised:

| | Before | Pause | Proof | Small |
|---|--:|--:|--:|--:|
| The healthy machines keep their links busy | 8.9 | never | 8.9 | 8.9 |
| Idle links, and loss one way | 8.9 | 20 to 28 | 9.2 | 9.1 |
| Under Halcyon | 8.5 | 14.3 | 8.0 | |
| Only between two machines, on busy links | 8.4 to 9.1 | | 17 to 24 | |

A healthy node's full link says nothing about its peer. And a node that loses large packets one way sees its probes crawl the other way, and calls itself full.
`Probes.TheFullLinksOfOthersDoNotHideASickNode` tells the first story.

**Why Proof lost.** Its proof comes from examinations, so it needs the very probes that Pause had kept from starting. It is also slower for a fault between two machines, and
by reading for one that spares the sick node's own dials, or only the largest messages.

**A race that Small uncovered.** With its timing, `Half.ANodeThatRecoversLateBlamesNobody` failed under one seed. A node whose own trial had just passed expelled a peer whose trial still
waited for a connection to time out. A trial that passes on a blocked path now holds expulsions back, as the opening of that path does.

## Judging by machine

A starved connection cannot be told from a sick one by looking at it. But a half-failure belongs to one of the two nodes, or to the link between their machines. So a trial
that stands still is excused up to the last moment at which all three were seen to work, and the link to be full (`core/liveness/crowding.h`). The proof is what trials measured
already: bytes that keep coming, and large echoes. It travels in pings and pongs. An excuse is a moment and not a span, so the seven leases begin with the last proof.

Each row adds to the one before, unless it says otherwise. *Slower* is the large job with `link=10` for 40 s, which leaves each node 0.6 Mbit/s.

| | Commit | Large: expelled, failovers | Stall, s | Timeouts | Slower: expelled, failovers | Stall, s | Timeouts, aborts |
|---|---|--:|--:|--:|--:|--:|--:|
| Small | `ecee67b3` | 16, 33 | 36 | 34,200 | | | |
| Both ends must have a trial that crawls | `b6ff2f7b` | 14, 34 | over 146 | 71,800 | | | |
| Turns | `e5bec4ae` | 1, 2 | over 42 | 11,500 | | | |
| In place of Turns: an echo from any machine proves an end, and a proved node spares a full link its examinations | `dac17792` | 0, 0 | 24 | 6,300 | 3, 6 | over 96 | 45,200, 5,420 |
| Turns again | the same, switched | 0, 0 | 24 | 6,900 | 1, 2 | over 94 | 20,700, 2,290 |
| No sign is lost when a trial ends or a path is blocked | `45926df2` | | | | 0, 1 | over 94 | 29,900, 3,480 |
| Lanes never give up a connection | the same, switched | | | | 0, 0 | 73 | 25,100, 670 |
| In place of that and Turns: a connection after a reset gets 4 leases, and its probe stays small if neighbours crawl | `12de6df1` | 0, 0 | 19; 43 | 5,200 | 0, 0 | 62 | 11,700, 800 |
| **Chosen:** its probe is large as ever | | 0, 0 in 12 runs | 20 to 54 | 4,800 to 6,000 | 0, 1 | 76 | 16,800, 940 |

**Our first wrong guess** was that crawling alone would do. A trace showed that a healthy node has only about three trials with the slow machine, so it often had no proof at all.
It also showed every node examining itself without a break, and as many trials open after 40 s as after 8. The examinations kept each other going. Sparing them is what lets the link drain.

**Small probes after a reset hid a sick machine for good.** The simulator passed, and namespaces did not. An open trial sends an empty probe of 152 bytes in each round. On a connection
whose replies are jammed, those add up to 4 KiB in under seven leases. So each trial crawled, which kept its neighbours' probes small, which kept them crawling. Rounds with so few bytes
are left out now. But small requests could do the same, so the large probe goes first again, though the slower job did better without.

Seconds until the first failover, with a lease of 1 s, where 13 are promised. Four machines at 20 Mbit/s; one loses packets over 1,500 bytes. On busy links each rank reads
1 MiB after another from every other, in a thread for each. One run each, with `ecee67b3` in brackets. The row for Halcyon is of the design before the last.

| Nodes a machine | Links | Both ways | Inward | Outward | Only between two machines |
|--:|---|--:|--:|--:|--:|
| 1 | Idle | 9.0 | 10.4 (9.3) | 10.3 | 9.3 |
| 1 | Busy | 8.2 | 11.4 | 11.7 (9.3) | 8.5 |
| 4 | Idle | 9.5 | 10.3 | 10.4 | 9.3 |
| 4 | Busy | 8.5 (7.9) | 9.2 | 8.6 | 8.8 (5.5) |
| 1; 4 | Halcyon | 8.3; 8.6 | 9.3; 9.1 | 9.1; 8.0 | 8.9; 8.8 |

**What it costs.** A fault of one way is found one or two leases later, probably because connections live longer; that was not tried by itself. A fault between just two *nodes*,
whose neighbours crawl on the same link, is exactly what starvation looks like. It is found after 56 leases. In the slower job a healthy connection stood still for over 43.

**Tests.** `FullLinks` in the simulator, and `faults.full_link_expels_nobody`, which is the large job.

## What is left

[A link that counts packets](packets-of-a-loss.md) showed a second collapse, and a fault of one way that this design hid for too long.

1. Below about 1 Mbit/s for each node, a node can go seven leases without any proof, and lose a shard.
2. A machine of one node has no neighbours to vouch for its link. With hundreds of peers its connections could starve too. Excusing it for crawling toward *other* machines would hide a fault between two.
3. Resets and large probes are still for each pair of nodes. They are rarer, and not bounded for a machine.
4. Pings have their own thread, connections and datagrams, but share the link's queue with data. [A priority was of no use](busy-links.md#options) on real machines. By reading, a flood
   of dials holds them up for one pass over the ready sockets.

Not tried: a starved machine beyond [the rig's runs](rig.md#every-attempt), cold memory, a flapping machine of many nodes on the rig, real machines.

## What shedding's tests cost

An inquiry has four nodes saturate their links for three quarters of a lease, and each probe comes back as an echo. On uneven links the slowest few always lag, so they were always suspect.
Each was spared only by its own last inquiry, for 4 leases at first, then 8. That took a third of the rate on [the rig](rig.md#healthy).

But a link that carries over a third of the usual rate cannot be shed, whatever a test shows. So pongs pass on the best that any inquiry has found usual, and that spares all such nodes.
A measurement that came out too low would hide a slow link, so it is believed for 64 leases, and for twice as long after each further inquiry. On links of 240 Mbit/s, inquiries found 180 to 259.

| The rig's uneven job, by turns | Operations/s | KiB an operation |
|---|---|---|
| `ecee67b3`, whose pause after a test had won back half | 9,960; 9,730; 10,040 | 31.7; 33.3; 31.8 |
| With the usual rate passed on | 11,610; 10,970; 11,490 | 27.0; 27.2; 27.3 |
| `FERRY_SHED=off` | 11,760 | 27.1 |

**Lossy links.** A test used to wipe the count of packets, and now only leaves its own rounds out. And three lossy readings begin an inquiry at once, where it waited another lease. In 16 runs
each of `faults.shedding.lossy`, by turns at loads of up to 180, the median fell from 4.0 to 3.4 s. **The tail did not shrink:** the slowest three took 6.0, 6.1 and 6.7 s before, and 5.4, 5.9 and 7.1 after.
Traces show that the losses nearly stop the job, so a reading's 128 packets can take over a second. A reading could end after a few losses instead, but a full link's bursts might then shed it. That was not tried.

## What dials in the test of a slow tunnel

It made 17,813 dials once, against a limit of 15,000. A run with 13,688 in 43 s showed two sources.

- **Launchers call the members of the job's etcd,** about 155 times a second in all, with a fault or without. That was 6,700, and it follows only the length of the run.
- **Conductors call the lost machine** until it is expelled, mostly with scouts. That was most of the other 7,000.

The kernel repeats each unanswered call once a second, and a machine of eight nodes has eight such calls. So a turn in which one is repeated gets no scout.
Three runs then had 6,400, 4,200 and 4,100 dials beyond the launchers'. Calls that began together are repeated together, so many scouts remain.
Before Linux 6.5 a call is repeated after one second and after three, so with a long lease some turns are empty there.

Giving each node a share of its machine's turns would save more. But few of a machine's nodes may watch another machine, which would then seldom be called.

## A timeout at the end of a repair

Since lanes ask about a repair only on demand, its last news can be a third of `FERRY_TIMEOUT` old when it ends. That third was added to the silence before
the repair. So a call that had waited two thirds for the failover timed out at the moment when its shard served again. The end of a repair that has had
news counts as one more step. This was found by reading; `OneClock.LeavesOutTheTimeFromTheLastNewsOfARepairToItsEnd` shows it.
