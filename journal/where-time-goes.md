# Measuring where Halcyon's time goes

**The problem.** Halcyon gave a rate and two percentiles, and its trace said when a node began each phase. Every phase ends in a collective, so all nodes began the next
together, and the trace could not show who had kept the others waiting, or what ranks waited for. [The rig's page](../rig/README.md#where-halcyons-time-went) describes the tables that do.

| Question | Chosen | What lost, and why |
|---|---|---|
| Who gathers the times? | Nobody in the job. Under `--trace` each rank prints one line of about 650 bytes at the end, which stays on its machine. | A reduction with a place for each node grows with the job on every rank, and changes the collectives that are being measured. Only the histograms are added up, as before: 70 kB, whatever the job's size. |
| How are the shares taken? | Laps: each reading of the clock ends one use and begins the next. A task has four, as it had for its two timed calls. | The node's telemetry knows only what a rank is in right now, and samples of that miss short waits. |
| When is a rank's own part done? | Filling and clearing fence before their barrier, which would have begun with that fence | The last put's return says only that it is queued. |
| Whose clock? | Each machine's monotonic one, set equal where the allocation ends | The time of day may differ by more than a tail lasts. The end of a later collective is spread by full links. |
| How is an older ferry measured? | It is packed with the newer Halcyon, which uses only the public interface | Its own Halcyon prints no such line. |

**Its cost.** With one rank, whose operations take only 3 µs, `perf` found 3.01% of all samples in the clock, the meter and the worker's loop before, and 2.99% after.
Six runs of each by turns, on a busy host, gave medians of 3.1 and 3.2 µs an operation, and spread over 2.9 to 4.8.

**What it cannot see.** A rank's own part of `ferry_init`, `ferry_alloc` and the fold lies inside a collective call, so those rows show how long the phase took and not who was
slow. And an accumulate's wait for room counts as sending: on the rig with one slow link that was 48% of the ranks' time, where the typical accumulate took 33 µs.

## Sixteen machines

**The question.** On one host, cores limit Halcyon, and the new records, the firm seal and witnesses spare cores and round trips. On real links, six of eight cores idled before.
Do those changes gain anything there, and what do ranks then wait for? The rig cannot say, since its links are even unless we make them otherwise, and its delay takes the job's cores.
Sixteen machines of 8 cores are the fewest on which the slowest one has been seen to keep changing. The full size waits for the design for uneven machines: its last run showed
[one machine setting the pace](full-size.md#256-machines), and nothing has been done about that yet.

**The run.** 16 virtual machines of 8 cores, each with one node of 16 ranks and 256 MiB a rank, and default settings. `3cdeb43a` took turns with `a449618c`, for 20 s of tasks each. Every run verified.
Their traffic goes through tunnels, and their speeds vary. `bench/scale/results/machines/trials/time-16.jsonl.gz` has the records. **This is a sixteenth of the full size, with the full size's memory on each.**

*The limit* is what the links carried with no protocol, on average just before and after, over the bytes of an operation. That is 274 to 315 MB/s, and 30 KiB.

| Runs, in their order | Operations/s a machine | Share of the limit | CPU for each, µs | Agent's cores | Slowest 1% of gets; of fences, ms |
|---|--:|--:|--:|--:|---|
| New | **5,601** | 69%, but at 37 KiB; five nodes shed | 178 | 0.81 | 36; 170 |
| Old | 7,466 | 74% | 155 | 0.89 | 25; 70 |
| Old | 7,671 | 87% | 155 | 0.91 | 25; 67 |
| New | 7,720 | 88% | 123 | 0.69 | 19; 174 |
| New | 8,987 | 95% | 118 | 0.77 | 16; 95 |
| Old | 7,705 | 82% | 153 | 0.90 | 25; 77 |

The median new run made 2.5 million operations in 20.5 s, for which its links needed 18. Seconds from its start:

| Phase | Began | Half had finished | 90% | The last | Tail |
|---|--:|--:|--:|--:|--:|
| Start | 0 | 1.05 | 1.06 | 1.06 | 0 |
| Allocate | 1.05 | 3.52 | 3.53 | 3.53 | 0 |
| Fill | 3.51 | 16.45 | 17.44 | 17.78 | 0.33 |
| Clear | 18.45 | 18.91 | 18.94 | 18.95 | 0.01 |
| Tasks | 19.06 | 39.21 | 39.22 | 39.28 | 0.06 |
| Drain and fold | 39.06 | 39.55 | 39.55 | 39.55 | 0 |
| Check | 39.56 | 58.77 | 59.96 | 60.59 | 0.63 |

| Request | Typical | Slowest 1% | Share of the ranks' time |
|---|--:|--:|---|
| Get | 13 µs | 19 ms | 23% waiting, 1% starting |
| Accumulate | 17 µs | 19 ms | 12%, mostly waiting for room |
| Claim | **24 ms** | 70 ms | 27% |
| Fence | 29 ms | 174 ms | 36% |
| Computing; collectives; disk | | | 0.1%; 2%; none |

**Why the last were last.** The two last in the tasks had the slowest links, 164 and 234 MB/s against 281, and their hosts took 8 and 19% of their cores. In the first new run the host took 48% of one machine. That
machine did an eighth of the median's tasks, five nodes shed, and its check ended 28 s after the 90%.

**The answer.** The links are the limit here, and the median rate has not moved: 7,720 against 7,671. The new code spares a fifth of the CPU, and its best run fills 95% of the links. Its worst run met a starved machine, which no old run
did, so the two cannot be told apart by this series. The slowest fences were longer in all three new runs, and we do not know whether that too is the host's doing.
What can still gain is fewer bytes, and not waiting for the slowest. A claim takes 24 ms where a round trip takes 1.5, since it queues behind sums.

## Slow and lost machines, before their design

`bench/slow-links` at `dfab5ef6`, three runs of each case, four at once on 32 cores. The host took a sixth to over a third of those cores, so the even rates fell from run to run. Every run verified.

| Case | Runs | Goal |
|---|---|--:|
| Even links, 8 machines, over `a449618c` with `FERRY_SHED=off` | 1.00, 1.01, 1.02 | 0.97 |
| The same, 16 machines | 1.05, **0.65** with 17 needless failovers, 1.08 | 0.97 |
| A quarter of a link that wanders, over even links | 0.16, 0.15, 0.15 | 0.6 |
| One of 16 has a tenth of a link | 0.05, 0.05, 0.07, with stalls of 35 to 52 s | 0.85 |
| One of 16 is starved by 94% | 0.74, 0.61, 0.69 | 0.85 |
| The stall when a machine loses power, with 32 MiB; with 512, s | 1.9, 1.9, 2.1; 2.6, 2.9, 2.9 | 1.5 |
| With 16 nodes a machine; if it is only stopped | 3.1, 2.8, 3.0; 2.9, 3.7, 3.1 | 3 |

## The design for uneven machines, on sixteen and 64

**The questions.** Parking, eviction and resting have run only on the rig, whose links are even unless we say otherwise, cost no processor time and lose packets only when full.

1. On sixteen real machines, whose speeds keep changing, do evictions gain or cost against `a449618c`? Does a healthy job move shards?
2. How long is the stall when a machine with 16 GiB is destroyed at peak? The rig has room for a thirtieth of that.
3. What does a machine make among 64, against among 16, and what holds it there? From 32 machines on, a node's buddies are no longer everybody.

**The runs.** Five clusters of virtual machines, for 340 core-hours in all. The first four led to [three changes](round-trips-of-a-claim.md). The last had 16 and 64 machines of 6 cores side by side,
and ran `5f67f8c9` by turns with `a449618c`. [The manual](../docs/scaling.md) has its rates, and `bench/scale/results/machines` the records. **The larger is a quarter of the full size, with the full size's memory on each machine.**

| With the defaults | Found | Goal |
|---|---|--:|
| Share of the average link on 16 machines: the median run; the worst | **80%**; 42% | 70%; 55% |
| On 64: two runs | 64%; 59% | 70%; 55% |
| A machine among 64 over one among 16, at equal links and bytes | 0.77 | 0.9 |
| The longest stall when a machine with 16 GiB is destroyed; one run, on 16 | 2.6 s | 2 s |
| Healthy nodes expelled | **0** | 0 |

The three pairs on 16 machines gave 0.94, 1.43 and 1.31 times the release's rate, and the one whole pair on 64 gave 1.48. An earlier pair on 64, with 32 MiB a rank, gave 1.28.
In the worst run on 16 the typical claim took 66 ms, and machine 1 had lost half of its cores. We infer that it held a copy of the counter.

The second run on 64 made 4.8 million operations in 22.1 s, for which its links needed 14. Seconds from its start:

| Phase | Began | Half had finished | 90% | The last | Tail |
|---|--:|--:|--:|--:|--:|
| Start | 0 | 3.4 | 3.5 | 3.5 | 0.1 |
| Allocate | 3.3 | 68.4 | 68.5 | 68.6 | 0.1 |
| Fill | 68.4 | 109.9 | 127.6 | 129.2 | 1.6 |
| Clear | 131.1 | 136.1 | 136.9 | 137.4 | 0.5 |
| Tasks | 138.3 | 158.5 | 158.5 | 158.7 | 0.1 |
| Drain and fold | 158.6 | 159.8 | 159.9 | 159.9 | 0 |
| Check | 159.8 | 203.5 | 218.1 | 241.1 | **23.0** |

| Request | Typical | Slowest 1% | Share of the ranks' time |
|---|--:|--:|---|
| Get | 19 µs | 61 ms | 34% waiting, 2% starting |
| Accumulate | 17 µs | 2 ms | 3% |
| Claim | 29 ms | 93 ms | 15% |
| Fence | 58 ms | 141 ms | 27% |
| Computing; resting or idle; collectives; disk | | | 0.1%; 12%; 8%; none |

**Why the last were last.** Their hosts took 30 to 50% of their cores, against 16% for the median machine. A probe showed what is taken: eight threads that spin lost under a core on most machines,
and eight that sleep and wake lost two to four. So these hosts punish wake-ups, and a tunnel makes many. Cold pages come at about 1 GB/s, so 16 GiB need 16 s on a healthy machine.
Up to 33 shards failed over while a starved machine only allocated.

**Our limit of 330 s ended one run of each version on 64 machines, in its check.** That is the third time that a limit of ours was too short, and the last run of the release was then not made. By their samples the two had made
about 2,650 and 1,100 operations/s a machine, unverified. The check fetches one block at a time, each with a round trip to the mirror. `d2393e67` kept 16 gets under way, and on the rig with 5 ms of delay took 0.18 s for 2.9.
**It was taken back.** `faults.full_link_expels_nobody` had taken 77 to 113 s in four full runs, and then took 125 and over its limit of 150, the second time beside other load. We suspect that the gets flooded the slow link, since unsealed ones have no window.
That is not shown: without them, two runs side by side ended after 59 and 130 s, of which the check took 10 and 64. So the test was near its limit either way, for [two other reasons](bugs/bbr_keeps_connection_crawling.md).
The check [has been mended since](halcyon-check.md#on-slow-machines).

**The answers.** Shards do leave machines whose hosts take half of their cores, and the new code is quicker than the release in four pairs of five. A loss halves the rate for 7 s, where it stopped the job for 9.
The rate is still that of the links, and what they lack goes to machines that are two or three times as slow as the rest, of which there are always several. **Next are those, and a counter that can leave one.**
At 37 KiB and these links, 256 machines would make about 0.85 million operations a second.

## The full size

**The questions.** We know why 64 machines miss their goals: the slower ones set the pace of fences, and the counter stays where it began. Only 256 can say the rest.

1. What rate and share of the links does the frozen job reach, now that a sick machine is evicted? The last run at this size made 0.2 million operations a second, and we expect 0.85.
2. Does the counter become the limit? It must answer four times as many claims as among 64.
3. How long is the stall when one of 256 is destroyed, and is any healthy node expelled?

The budget holds 256 machines of 6 cores for 25 minutes, once. So one job has both iterations, and `--report-each` keeps their figures apart. The plan was rehearsed on six addresses of one host,
and 4,096 ranks lost a node on 32 cores, three times.

**The runs.** One cluster, for 514 core-hours, of which starting it took 82. The code was `b1c1b61c`, and `bench/scale/results/machines/256.jsonl.gz` has the records. [The manual](../docs/scaling.md#the-full-size) has the rates.
Every run verified. **Each was made once,** and the release ran last and not by turns, so its 0.73 of this code's rate is one pair. The ceiling was 249, 222 and 222 MB/s, and 84, 81 and 43 on the slowest machine.

| With the defaults | Found | Goal |
|---|--:|--:|
| Operations a second | 887,000 | 2,000,000 |
| Share of the roofline, which is 256 links of 235 MB/s over 37.6 KiB, or 1.57 million | 57% | 60% |
| The same from 4 to 44 s, while all ranks had tasks | 1,080,000, or 69% | |
| A machine among 256 over one among 64; their links and bytes were about equal | 1.03 | |
| The job's worst second after the loss, of its rate before | 80% | |
| Healthy nodes expelled | 0 | 0 |

The first iteration made 47.9 million operations in **54.1 s, for which its links needed 30.6.** Seconds from the job's start:

| Phase | Began | Half had finished | 90% | The last | Tail | The limit, and how it is counted |
|---|--:|--:|--:|--:|--:|---|
| Start | 0 | 5.6 | 6.0 | 6.1 | 0.1 | |
| Allocate | 5.4 | 53.1 | 53.1 | 53.3 | 0.2 | 17: cold pages at 1 GB/s. It is collective, so all wait for the last |
| Fill | 53.1 | 79.6 | 86.6 | 102.3 | **15.7** | 18: 4.3 GB to the mirrors |
| Clear | 104.0 | 107.5 | 109.7 | 110.2 | 0.5 | |
| Tasks | 111.2 | 156.3 | 156.4 | 159.8 | **3.4** | 30.6, with the next row |
| Drain and fold | 159.8 | 164.7 | 164.7 | 164.8 | 0 | |
| Check | 164.8 | 166.1 | 166.9 | 174.1 | **7.2** | |

| Request | Typical | Slowest 1% | Share of the ranks' time |
|---|--:|--:|---|
| Get | 18 µs | 44 ms | 29% waiting, 1% starting |
| Accumulate | 16 µs | 0.4 ms | 1% |
| Claim | **40 ms** | 136 ms | 22% |
| Fence | 53 ms | 141 ms | 26% |
| Computing; resting or idle; collectives; disk | | | 0.05%; 13%; 7%; none |

**Why the last were last.** They were slower machines. While all others had allocated, `ferry status` showed them waiting for machine 199, whose host took 48% of its cores, against 4% for the median one.
It was also last in the check, and did a tenth of the median's tasks. The last in the fill and in the tasks had lost 15 to 35%, or were their neighbours. Seven machines were slow at some time in the first iteration, and up to six at once.
**None of them set the pace:** the rate stayed between 0.96 and 1.16 million from the third second on, where the last run at this size had stood still for 49 s.

**The loss.** Machine 255 was destroyed about 17 s into the second iteration, and expelled 30 s later. Sixteen claims were run again. The slowest 1% of fences took 108 ms after it, and 136 before.
We have no figure for the longest call of that iteration: the meter's maximum is of both, and the first had 12.1 s without any fault. Every run had such a call, of 7 to 16 s. It was no get, since those took 1.2 s at most, and it held few ranks, since the rate shows no dip. We do not know what it was.

### The next bottleneck is the counter

We had expected `--pack-input` to raise the rate by half, as on 16 machines. **It gained nothing,** though an operation sent 21 KiB for 38. The time went to claims instead.

| | Operations/s while all had tasks | Claims a second | Typical claim, ms | Claims' share of the time | MB/s: the counter's machine; the median one |
|---|--:|--:|--:|--:|---|
| Even popularity | 0.7 million | 15,000 | 49 | 21% | 93; 176 |
| The defaults | 1.08 | 22,000 | 40 | 22% | 87; 147 |
| `--pack-input` | 0.7 to 1.14 | 15,000 to 24,000 | **89** | **49%** | 44; 83 |
| The same with 16 MiB a rank | 1.0 | 21,000 | 100 | | 26; 52 |
| And with `--run-ahead 4`, so that no fence is waited for | 1.2 | 25,000 | 68 | | 59; 87 |

So the counter's machine answers 21,000 to 25,000 claims a second, whatever else is spared, and sends only half to two thirds of what the others do. Its agent took 0.6 of a core, and the machine 2.6 of six.
We infer that its tunnel is full of small packets: each claim and each answer is one, since a node's ranks claim at different times. The idle machine that answered 42,000 had no other traffic.

| What could lift it | Expected | Why it is not built |
|---|---|---|
| A node sends its claims together, every 25 ms while they are slow | 2.4 times fewer packets, for 12 ms more | With default bytes a claim would fall only from 40 ms to about the 29 of 64 machines, plus that wait. It pays with packed input or better links, and the budget had no second run to show it |
| Several counters, each with a range of the tasks | No limit | A pool that is stopped promises that the tasks below `claimed` have all counted. Ranges break that, or need a round to even them |
| A node claims for all its ranks | 16 times fewer | A node's death would then cost tasks that no rank had begun, and the record of who runs what is each rank's own |

**What stands between this and 2 million** is then, in order: these links, which carry 1.57 million at today's bytes; the counter, at about 1.15; the pool's end, which took 9 s of 54, of which 3.4 were slow ranks' last claims and 3 the fold;
and the slower machines' queues, which hold a machine at 69 to 76% of its link.
