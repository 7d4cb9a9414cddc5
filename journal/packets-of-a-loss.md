# The collapse was made of small packets

**The problem.** [On 16 real machines](sixteen-machines.md) with 256 nodes, the loss of one machine made another, which was short of processor time, fall behind. Its bytes fell to a
fifth while its packets rose. The job stalled for 99 s, and 11 healthy nodes were expelled. The rig had never shown that, since its links counted only bytes.

**The result.** The rig shows it now, and the job that never recovered there finishes with nobody expelled. Its stall is still 31 s, because the slow link must drain.
On the 16 real machines, `a45c8cfd` stalled for 5.1 and 4.5 s, with no needless failover. Their hosts took at most 2.1 cores then, as in the earlier run of 13.8 s, so the worse case is untried.

All figures are single runs on a shared machine of 32 cores, at loads of 40 to 270. Trust the counts more than the times.

## A model at an eighth of the size

The real tunnels carried 386 MB/s in packets of 60 KB, and 306 in packets of 20 KB. So a packet costs as much as 9 KB. Eight machines of 8 nodes of 4 ranks have an eighth of the ranks on
each machine, and about an eighth of the pairs of nodes on each link. We gave them an eighth of the link and of its queue, and slowed one link to 0.3, as the sick machine's packets suggested.

```sh
scripts/rig --nodes 8 --ranks-per-node 4 --mbit 400 --mtu 60000 --packet-cost 9000 --queue-packets 250 --etcd \
  --set FERRY_EXPEL=15s --at 3:link=120:5 --at 6:cut:7 -- halcyon --mib-per-rank 4 --prefetch 15 --seconds 20
```

It is harsher than the real job, since neither flow control's budgets nor the partners shrink to an eighth. The slow link carries 1,670 packets a second at most. A scratch build counted the messages.

| In a second of the collapse, in the whole job | `9243b656` | `a45c8cfd` | What made them |
|---|--:|--:|---|
| Pings, of which 1,650 are normal | 3,500 to 4,500 | 1,400 to 2,100 | Everybody has a trial with the slow machine, and pinged each node on trial. One silent node had all its machine watched. |
| Their repeats | 1,300 to 2,700 | 110 to 500 | A late lease was asked for 16 times in a lease. |
| Conductors' dials | 1,300 to 1,450 | Up to 710 | Those pings need connections. A scout lives 100 ms, which is less than the queue. |
| `AskRepair` | 1,400 to 3,050 | Up to 255 | 32 in a lease for each waiting stream. |
| Empty probes | 1,100 to 1,700 | 30 to 650 | 4 in a lease for each pair. |
| Events in the log | 4 to 160, without end | Up to 15 | By reading, a new mirror that missed its primary declined, and was chosen again at once. |

So late answers alone caused more packets than the link could carry, and that made all answers late. No data was needed to keep it going.

## The steps

Each row adds to the one before. The loss itself accounts for 64 failovers. The first two rows kept the log in a launcher, and the first had the default `FERRY_EXPEL`.

| | Stall, s | Failovers | Healthy shards moved; nodes expelled | Dials | Timeouts | Aborts |
|---|--:|--:|--:|--:|--:|--:|
| `9243b656` | Not over after 66 | 193 | 27; 0 by then | 93,700 | 120,000 | 17,700 |
| A strained machine vouches for its nodes; rarer repeats, questions, probes and declines; lanes' connections get 4 leases | 39 | 77 | 6; 1 | 16,400 | 33,300 | 2,640 |
| Trials are pinged by turns; a strained node is asked for before it is expelled; views in batches | 41 | 75 | 1; 0 | 14,300 | 27,400 | 2,390 |
| The other holders of a silent node's shards are watched half a lease before its expulsion, and not 4 | 40 | 77 | 0; 0 | 9,130 | 25,000 | 2,320 |
| Fixed messengers in place of turns; nobody watches a strained node for lacking the store | 36 | 78 | 0; 0 | 9,160 | 22,300 | 2,380 |
| One scout for an unheard machine; a neighbour is asked to vouch; fewer rumours (`a45c8cfd`) | 35; 34 | 71; 73 | 0; 0 | 6,380; 6,290 | 21,200; 19,900 | 1,970; 1,920 |
| A strained node takes over while the store is late | 31 | 75 | 0; 0 | 7,460 | 20,200 | 1,970 |

**Our wrong guesses.**

- *That the agents' own work was the cause.* The collapse needs none of it. We still cut it, since real machines showed `Stream::on_alarm` at 30% of an agent's user time. Alarms, rounds and resets
  visit only the streams in use, and a flood of 1,000 events in a second makes at most 40 views at 4,096 ranks. After that, 256 nodes of 4 ranks spent 59% of their agents' time in the kernel, and at most 2.2% in any function of ours.
- *That turns would do for trials.* Each turn dials a new connection, so in the end all pairs had one.
- *That the trials caused the pings which were left.* Two other rules did. Everybody who had once heard that a node lacks the store kept pinging it, which kept it so. And all who missed the lost machine
  pinged the holders whose repairs lagged.
- *That partners would vouch for each other.* Buddies lie a machine apart, so a node often watches just one on each. It must ask a neighbour.
- *That it is better to be told of a repair than to ask.* By arithmetic that saves only half. The answers merely keep ranks from timing out, so a lane asks only for a rank that has used a quarter of its timeout.
  That came after the table. Its price is that up to a third of the timeout still counts after the repair.

**What failed.** One empty probe in a lease for every job made a healed path open so late that `Blame.ANodeThatWasInDoubtJustNowBlamesNobody` expelled a node. Repeats at half a lease for every job let leases
lapse. Both are thinned only where there are many.

**The slow machine expelled healthy nodes** in one of the first ten runs of `faults.loss_beside_a_slow_tunnel_feeds_on_nothing`. We infer that a stuck connection outlasted the strain, which a story in
`AmongMany` repeats. So a machine that has vouched at any time of a node's silence now has it asked for. Twenty more runs expelled nobody.

**What it costs.** A single node that stops on a strained machine is failed over after four leases in place of one, and expelled after twice `FERRY_EXPEL`. A lane's connection that a firewall has
forgotten is replaced after four leases, in place of one and a half. On a crowded machine, of the trials with nodes that are no partners, only one at a time counts beyond three leases.

## A fault of one way on a full link

Four machines of four nodes, and one behind 10 Mbit/s that then loses all large packets on their way in. Its shards moved after up to 19 leases, where 13 are promised. A trace showed why: small gets still got in,
and their replies crawled out. That excused the trials that met the fault. Now each proof needs data that has gone both ways, which TCP's counts tell apart.

| Leases until the first failover; and the last | Before | After |
|---|---|---|
| The machine, inward | 19.5; 20.4 and 9.7; 18.5 and 16.2; over 20 | 10.4; 13.1 and 8.2; 12.9 and 9.1; 12.8 and 8.6; 14.9 |
| The machine, outward | 11.0; 14.3 | 10.8; 15.2 |
| One node | 9.9; 15.0 | 8.1; 9.2 |

The promise counts from the first request that meets the fault at a node, which for the last shards is later than the fault. We did not record when.

## What is left

1. **The slow link loses a quarter of its packets for as long as it has a backlog,** since hundreds of connections each keep a few under way. Only one connection for each pair of machines would end that.
2. Its launcher hears the log seconds late meanwhile. In the last row its repairs began 8 s after the others'.
3. About ten failovers are needless. Most replace mirrors, probably those that cannot record their repairs. In the test, whose log is on the machines, up to 8 healthy shards moved too. It took 9,200 to 17,800 dials
   in its last ten runs, **one of which exceeded its limit of 15,000.** `9243b656` took 280,000 in both of its runs, and had not ended after 200 s.
4. With 256 nodes whose links were *all* a fifteenth of the real ones, at a load of 280, 88 healthy shards moved and nobody was expelled. Examinations sent as many bytes as the gets. That was before the last two rows.

## The dials at `0e0eb480`

`faults.loss_beside_a_slow_tunnel_feeds_on_nothing` failed in a full run with 16,073 dials. Its limit of 15,000 stays. These are thousands of dials in its scene:

| How it ran | Dials |
|---|---|
| Alone on the machine | 14.6, 15.4, 13.8, 14.1 |
| Beside three to eight others | 7.6, 7.7, 19.4 |
| The same with `FERRY_TRUST_CLOCK=on` | 14.2, 6.7, 15.9, 12.6, 13.5 |
| The same at `9c759a98` | 11.8, 6.2, 7.3, 12.2, 8.7 |

Both guesses were wrong: it is neither the other tests' load nor the vouchers of sealed gets alone. [Half were the launchers'](bugs/launchers_dial_without_end.md), in the runs whose log stayed in etcd.
