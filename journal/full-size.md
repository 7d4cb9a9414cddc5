# The full size, and the way there

## The questions

One machine holds 256 nodes, but not 2 TB, nor links with delay, nor etcd under the load of hundreds of launchers. So only many machines can say:

1. Do machines of 5 cores and 20 GiB hold a node of the frozen job? They are the smallest that could, and the largest of which 256 can be afforded.
2. What grows from 16 machines to 64: the start, a node's metadata, the agent's cores, the busiest node, the time of a fence?
3. Can all ranks add into one block, and how long does the job stall when a machine is lost at peak?
4. Where does an agent's processor time go during a loss, on a machine with many nodes? Only real links cost time for each packet.
5. What does encryption cost on real links, in rate, at the start and in a stall?
6. Do 1,024 nodes with 16,384 ranks outlive the loss of one of 64 machines?
7. If 64 machines run clean: does the frozen job reach 2 million operations/s on 256?

Questions 4 and 5 need only 16 machines.

The first run on 64 machines raised two more, for which 8 machines will do: why does a repair send only 55 MB/s over a link of 380, and why does a barrier take 42 ms where a round trip takes 2?

## 64 machines of 5 cores

This was `5ba40815`. Each figure is one run, and each run was verified. The files are `bench/scale/results/machines/trials/small-64.jsonl.gz`.
With no protocol a machine sent 380 MB/s on average, and the slowest 219. Six minutes later that was 337 and 111, and another machine was the slowest.

| | Operations/s a machine | Share of the links | KiB an operation | Longest stall, s | Needless failovers |
|---|--:|--:|--:|--:|--:|
| One node a machine, 16 GiB | 5,810 | 59% | 35.6 | 0.4 | 0 |
| The same, and one is destroyed | 4,970 | 52% | 36.7 | 7.7 | 0 |
| Four nodes a machine | 4,190 | 51% | 41.7 | **4.0** | **1** |
| The same, and one is stopped | 5,050 | 64% | 40.3 | 7.7 | 0 |

- 20 GiB hold a node, with 1.7 GiB to spare. Allocating took 23 s, and filling 29.
- A job of 64 nodes started in 0.9 s, one of 252 in 1.8, and one of 1,008 in 16. A rank's private memory was 800, 812 and 824 KiB.
- All 1,024 ranks added into one block 293,000 times a second, since 99.2% of the sums merged before they travelled.
- An agent took 0.45 cores. The busiest node sent 1.29 times the average.
- In a loss among 252 nodes, `Stream::on_alarm` had three tenths of the agents' time in their own code.

## Why a repair sent only 55 MB/s

In the stall of 7.7 s, each of 32 senders had one copy of about 300 MB to send. Half sent it at a steady 55 MB/s, and the others at 90 to 150. We had two guesses, and both were wrong.

| Guess | Trial on 8 machines, with four repairs | Verdict |
|---|---|---|
| The receiver waits for cold pages, which topped its profile | They took 0.4 to 0.7 s of repairs of 1.7 to 2.8 s | A fifth |
| The window of 4 MiB is too small | The last repair ended after 7.5 s with 1 MiB, 3.2 with 2, 2.8 with 4 and 2.8 with 32 | It is large enough |
| **One machine cannot send another more** | With no protocol: 83 to 161 MB/s to one machine, 282 to two, and 506 to seven | The cause |

That is about 256 KiB for each round trip, so it is probably a buffer of the tunnel between two machines, and we did not try more connections. Clouds limit single flows too, if at 600 MB/s or more.

**So a large job's stall has another floor than we had computed.** With 32 machines or more, each sends one copy to one other, and more machines do not help.
The floor is a lease, plus one rank's bytes over the speed of the slowest *pair*: 6.5 s in that run, of which we were within a fifth. Only sending fewer bytes before the writes go on can lower it.
Nine tenths of those bytes were the sealed input, so copies that are whole segment by segment would gain most. A copy could also go by way of idle third machines, but that suits only networks with this limit.

The barrier took 5 ms on the 8 machines. On 64 it waits for whichever machine its host is starving, we suppose; that was not shown.

## With encryption, deals and the bounds on a loss's packets

Sixteen and then 64 machines had 8 cores each, and ran `526c2441` with trial merges of those changes. The files are `sealed-16` and `sealed-64`, and every run was verified.

| Operations/s a machine, by turns | Encrypted | Not encrypted | Encrypted, two lanes |
|---|---|---|---|
| 16 machines, 64 MiB a rank, 10 s | 8,090, 8,510, 8,610 | 9,090, 9,300, 10,490 | |
| 64 machines, 32 MiB a rank, 8 s | 4,160, 4,420 | 4,380, 5,390 | 4,060, 3,990 |

So encryption costs 5 to 18% here. The agent's one lane goes from 0.58 cores to 0.82, and we took that thread for the limit. **A second lane did not help,** on 64 machines at least.

| A machine is lost | Longest stall, s | Failovers beyond the 512 that are needed | Healthy nodes expelled |
|---|--:|--:|--:|
| 256 nodes on 16 machines, not encrypted | 5.1 | 0 | 0 |
| The same, encrypted | 4.5 | 0 | 0 |
| 1,024 nodes and 16,384 ranks on 64 machines | **26** | **73** | 0 |

The hosts took at most 2.1 cores from one of the 16, where they had taken 2.9 in [the collapse](sixteen-machines.md). From one of the 64 they took 3.4. There, the needed failovers were in
within 6 s of the loss, and 69 more came 12 s later.

With one node of 16 GiB on each of 64 machines, the defaults made 5,670 operations/s a machine in 45 s, with no failover, on links of 310 MB/s. Sixteen nodes dealt mirrors, and six of those took some back, since the slow machines keep changing.
Whether that gained anything is not known. With that run and the destroyed machine above, the frozen job's shape has run clean on 64 machines, so we ask for 256. They get 6 cores, which leaves room for deals.

## 256 machines

This was `9b00b25b` with default settings, on 6 cores and 24 GiB each. The files are `full-256-a` to `-c`. **The full size ran once and was verified, at a tenth of the rate that we wanted.**

These machines were much worse than any 64. With no protocol they sent 209 and 205 MB/s on average, and the slowest 75 and 44. The hosts took two cores or more from twelve of them.
At 42 KiB an operation such links carry 1.2 million operations/s, so 2 million was out of reach whatever we did.

| Run | What happened |
|---|---|
| 2 TiB, Zipf | Our own limit of 200 s ended it during the fold. Starting took 7 s, allocating 53, filling 78, and 40 s of tasks 60 |
| The same again | **199,000 operations/s, verified.** One stall of 49 s, and 14 failovers. Nobody was expelled |
| All 4,096 ranks add into one block | 482,000 a second, of which 99.1% merged before they travelled |
| 64 segments, and every node writes to every rank | A rank has 856 KiB of its own. An agent has 27 MiB, and uses 13 MiB of shared memory |
| 2 TiB a third time, with the sickest machine replaced | **The fill had not ended after 135 s,** when our limit ended it |
| Uniform, with 16 MiB a rank | 237,000 operations/s at 79 KiB each, verified. The longest stall was 4.6 s, with 4 failovers |
| Full precision; a destroyed machine | **Not run** to their end, or at all. The time was up |

**One machine set the pace.** While all ranks worked, a machine sent a steady 70 MB/s, a third of its link; that is about 410,000 operations/s. Machine 77 had lost 3.2 of its 6 cores to its host.
It had dealt all its mirrors, but it still served its 16 shards, and `ferry status` showed over 3,000 ranks in a fence on six of them. It was taken for silent now and then, so a few shards failed over,
and at least one went home again. It shed only after the work had ended. An agent took 0.24 cores on average, the busiest node received 1.7 times the average, and the 99th percentiles were 45 ms for a get and 23 s for a fence.

**So the lesson of the full size is that some machine is always very slow, and not the same one.** A claim's fence waits for 16 blocks' primaries and mirrors, so all ranks soon queue before it.

- Deals do not relieve a primary. Shedding does, but it judges by a test of the link, which a machine without cores may pass.
- In the three runs, 54 to 75 deals were made, most during the fill. Before its first task, the first run had sent 7.1 GB a machine for 4.3 GB of input, and 1.5 of them during the allocation. We do not know that deals gained anything here.
- In the third run seven machines began to shed, of which four took their memory back. One had a last shard to give up for at least 39 s, when the run was ended. We cannot say whether that was a slow copy or a stuck one.
- In the job with 64 segments the busiest node sent 150 MB during eight small reductions. We take that for a test of its link; that was not shown.

**Our own mistakes cost half of the time.** The first limit was too short. And to bring the files to the one new machine we updated all, in a step that took almost four minutes.

On the rig, a fill on uneven links took 74 s with the defaults, 49 with deals alone, and 39 with `FERRY_SHED=off`; the host was busy. And in the three real runs, tests of links shed 4, 1 and 7 nodes while they only allocated.

## What to do next

The commit `ddc3cc44` has a first form of most of this, and its figures. Nobody else has tested it, so it is not merged.

1. Let a node that lags far behind hand its *primaries* to their mirrors, by the rule of deals and without a test. That copies nothing before it takes effect. Then replace it as a mirror, from the healthy copy.
2. Keep a shard from going home to a node that still lags.
3. Show both on the rig, with one of 16 machines stopped for most of each tenth of a second, and look for the last shard that stayed.
4. Measure deals against `FERRY_SHED=off` on real machines, by turns. Make none during a fill unless that gains.

## Questions for 32 machines

The rig's links cost no processor time, and its kernel goes on while a machine is stopped. So only real machines can say:

1. Are the defaults slower than `6bee394d` on healthy machines, and how much of that is encryption, deals or the tests of links?
2. With one machine starved of processor time on purpose, what does the rule for laggards gain?

Thirty-two are the fewest on which a node's buddies are not everybody.

They had 6 cores, and links of 355 to 431 MB/s, of which the slowest had 97 to 299. The code was `12cdf7df`, with 32 MiB a rank. The file is `starved-32`, and every run was verified.

| Operations/s a machine | Runs of 12 s, by turns | 35 s | One loses 85% of each core, 25 s | 94%, 35 s |
|---|---|--:|--:|--:|
| `6bee394d` with `--prefetch 15`, not encrypted | 4,490, 7,060 | | | |
| The defaults | 5,900, 6,130 | 7,540 | 5,310 | 3,070 |
| `FERRY_SHED=off` | 6,730, 7,300, 6,320 | 7,200 | 5,020 | |
| Not encrypted | 6,720, 7,650 | | | |
| Neither | 6,970, 5,740 | | | |
| The rule for laggards, `ddc3cc44` | | | 5,460 | **5,230** |

- **A process of real-time priority on each core is a good model of a starved machine.** With it the defaults showed what we had seen among 256: no shedding, a stall of 9 s, and two fifths of the rate.
- The rule gave 1.7 times that. It fired 6 s after the starving began, and the node was empty 6 s later. Its own ranks still held up the end by 4 s.
- Deals pay for their copies only after about half a minute. They cost 12 to 16% of a run of 12 s, and gained 5% of one of 35, which is within the noise.
- Nothing that adds concurrency helped: `--run-ahead 8` made 6,850, two lanes 6,740, and `--prefetch 15` 5,890, all without deals. A machine sent about 220 MB/s, which is what the *slowest* links could.

## A question for four machines

A repair runs at the speed of one pair of machines. Is that a limit of one connection, which more connections would lift, or of the pair?

Each machine streamed to the next for 3 s, with no protocol. Six more machines then tried the congestion controls. These are the means of 8 or 12 streams, in MB/s:

| Connections | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| BBR, on the four | 163 | 215 | 283 | 291 |
| BBR, on the six | 176 | | 287 | |
| Cubic, which repairs use | 187 | | 276 | |
| Cubic, paced | 177 | | | |

**So we had it wrong: the limit is mostly that of a connection.** No option of a socket lifted it, but four connections give 1.5 times as much. A repair's bytes travel in order with
the log of later writes, so to spread them over connections is a change of protocol. It would take a stall of 7.7 s to about 5.5, and is not built.

## The same 32 again

[The rule was rewritten](laggards.md), and deals come later. Does a starved machine still shed, and do the defaults now cost healthy machines nothing?

This was `97b4ce60`, on links of 295 MB/s. The file is `machines/released/starved`.

| Operations/s a machine, by turns | Healthy, 20 s | One loses 94% of each core, 35 s |
|---|---|---|
| The defaults | 5,540, 5,070, 5,970 | 4,360, 4,080 |
| `FERRY_SHED=off` | 5,810, 5,960, 5,380 | 2,080 |

The starved node began to shed after 6 s both times, and the job was back at its healthy rate after 10. No healthy node shed. The healthy runs overlap, so a cost of a twentieth would not show.
What is left is the end: the starved machine's ranks take 3 to 4 s over their last claims, and the fold waits for it too.

## Questions for the last runs

The manual must give this code's figures, with the frozen job's 16 GiB on each node.

1. On 64 machines, by turns with `6bee394d`: the rate, uniform popularity, full precision, and the rate through the loss of a machine.
2. On the same: do 1,024 nodes still have needless failovers in a loss?
3. On 16: does the loss of one stall 256 nodes for under 5 s *in every run*? And how long do collectives wait if its processes are killed?

The code was `e609ddb1`, and the files are `64` and `16` in `machines/released`. Every run that ended was verified. [The manual](../docs/scaling.md) has the figures; here is the rest.

| 64 machines, by turns | Operations/s a machine | Allocating, s | Filling, s | Nodes that began to shed |
|---|---|---|---|---|
| This code, encrypted | 3,510; 3,930; **1,560** | 42; 40; 42 | 49; 44; 54 | 1; 0; 3, all at work |
| `6bee394d` with `--prefetch 15`, not encrypted | 3,320; 4,180; **none** | 28; 18; 52 | 49; 38; 107 | 1; 1; 4, all while allocating |

**So on real machines we are level with the release, and not 1.25 times as fast.** We do it with encryption and without `--prefetch`. The hosts grew much worse in the third pair, and our limit of 200 s ended the old code's run in its fold.
It then ended the uniform run, and one of 170 s the loss among 1,024 nodes, which had needed 54 s to start. So question 2 has no answer. That was the second time that our own limits were too short.

**Shedding is too quick for a node of 16 GiB.** On 16 machines a node shed in three of six runs, and the job ran at a third of its rate for 5 s or more while its memory moved. We took that for a false verdict, and sampled one of them.
The verdict was true: the host had just taken four of its eight cores, and it sent 70 MB/s where it had sent 360. But that lasted only 7 s, and had cost the job an eighth. The rule waits for four leases whatever the node holds.
It should wait, as deals do, until the spell has cost what the move will. The trials on 32 machines could not show this, since their nodes held 2 GiB and their starving never ended.

**256 nodes on 16 machines** stalled for 5.8 s when a machine was cut off, and for 4.7 when it was killed, whose ranks had then failed after 0.6 s. When its processes were only *stopped*, the longest waits were 13, 19 and 30 s,
though the repairs ended after 4, 9 and 10. We do not know why. Those three runs also had the slowest fills, so a starved machine may have had a part in it.
