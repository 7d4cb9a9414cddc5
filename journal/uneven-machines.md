# No slow or lost machine should set the pace

Four parts do this together: [shards for sums](shards-for-sums.md), [parking](parking.md), [eviction](eviction.md) and [resting](resting.md). [A fifth page](after-a-loss.md) follows the stall after a loss.

## All of them together

`bench/slow-links` on a quiet host of 32 cores, four or five jobs at once. **Each figure is one verified run,** over the same build's on even links. In a more crowded trial, builds that were nearly alike differed by 0.15 beside the wandering link.

| | Defaults | 2 ms of delay | Full precision | Uniform | Goal |
|---|--:|--:|--:|--:|--:|
| Even links of 8, operations/s | 7,359 | 7,389 | 2,778 | 4,017 | |
| Of 16 | 11,318 | 10,111 | 4,417 | 6,722 | |
| A quarter of a link that wanders | 0.48 | 0.57 | 0.52 | **0.67** | 0.6 |
| One of 16 has a tenth of a link | 0.71 | 0.84 | 0.51 | 0.60 | 0.85 |
| One of 16 is starved by 94% | **0.87** | **1.01** | **0.86** | **0.89** | 0.85 |

The 1.01 says that its even run was slow. On even links of 8 machines the rate was **1.06** of `a449618c`'s with `FERRY_SHED=off`: medians of three runs on three cores each, of a busier host.

| The longest stall, s | | Goal |
|---|--:|--:|
| A machine with 32 MiB loses power; with 512 MiB | **0.16; 0.52** | 1.5 |
| One with 16 nodes loses power; is only stopped | 3.08; **2.71** | 3 |

**So two of the three rates missed their goals,** and [one still does](#the-second-round). The starved machine had no failover in these runs. It had up to 414 when eight jobs shared the host, but then even links had 120. Its earlier 36 were probably the host's doing.

At `0bf458ad`, after [the second round](#the-second-round), three runs on a quiet host with four jobs at once gave these. All verified.

| With the defaults | Runs | Goal |
|---|---|--:|
| A quarter of a link that wanders | 0.52, 0.56, 0.54 | 0.6 |
| One of 16 has a tenth of a link | **0.86, 0.91, 0.90,** with 11 to 19 failovers | 0.85 |
| One of 16 is starved by 94% | **0.97, 0.90, 0.89** | 0.85 |
| The stall when a machine with 512 MiB loses power, s | **0.42, 0.44, 0.22** | 1.5 |
| One with 16 nodes; if it is only stopped | 3.96, 3.33, 3.30; 4.17, 4.39, 3.33 | 3 |

The last row is worse than in the single runs above, and we do not know why.

## What changed, and what each gained

| Change | Why | By itself |
|---|---|---|
| Each percent of lost packets counts as a wait of 40 ms | A small marker seldom meets a loss. As a wait, losses need no rule of their own for hot nodes or for who is at fault. | A link that loses a tenth is named after 1.2 and 1.7 s. It was 11.6 s or never. |
| A large shard *shuns* the slow node, and leaves by a swap and a third copy | A failover stops it for the whole copy. Short copies keep the failover, and so do sums in a pool. | In the simulator it serves throughout. Not timed on the rig. |
| A little memory taken, or a repair on a link that carries little, excuses no waits | A node waited 0.5 to 2.3 s, and its verdict took 4 s | The trace now shows it after 1 to 2 s. The rate cannot tell. |
| A node that was late takes no share of the fold, and no copy goes home sooner for a pool's idle end | Its ranks often end no claim, and so never rest. And 27 copies set out for home just before a fold. | Folds took 2.0 to 3.3 s beside the wandering link, and now about 1. Beside a tenth they took 1.0 to 5.3 s, and still 4 or 5 at times, before the flag was made to outlast an idle link. |
| A connection whose requests are a quarter of a lease old holds back the rest, and discards those whose shard has left | They crossed the slow link until the job ended | 8 MB in place of 22. **The rate cannot tell:** 0.71 against 0.65 with a tenth, and 0.48 against 0.52 when it wanders. |

## What failed

| Trial | What it did |
|---|---|
| Reset the connections to a node when shards leave it | With a tenth, 4,100 to 6,900 operations/s in six runs, against 7,000 and 7,100 without. We guess that handshakes and repeats overflow the link. |
| Rest on less proof while the agent finds the node late | Nothing that showed. The first slow claims end too late for any rule. |
| Take a sealed get for lost later, when answers are slow | 6,930 against 8,450. Many gets still went to the streams. |
| Let only the first of several gaps in hearing excuse waits | 0.92 for the starved machine, against 0.87 |

## The second round

The host's load was 75 to 200, and a job had three to five cores, so processor time bounded some runs. Builds took turns, and every run verified. The later build also has others' work on the cache.

| Operations/s, and the longest stall in s | `c20a036c` | With [gets that keep to their window](bugs/slow_node_floods_its_own_link.md), and stricter [rests](resting.md) | The same, without holding back writes |
|---|---|---|---|
| One of 16 has a tenth of a link | 8,708; 4,434; 8,335 | **11,059; 10,197; 9,675** | 10,905; 8,985; 9,183 |
| Its stall | 21; 26; 23 | **5.0; 5.3; 4.1** | 5.7; 8.7; 8.7 |
| Its failovers; connections that timed out | 0 to 12; 24 to 36 | 0; 2 to 10 | 0; 8 to 14 |
| A quarter of a link that wanders | 4,127; 3,961; 3,000 | 3,901; 4,173; 2,929 | 4,254; 3,850; 2,982 |

**Holding back writes stays.** It won each of three pairs beside a tenth of a link, now that gets no longer hide it.

| Of the same build's one run on even links | Even | Beside the slow link | Goal |
|---|--:|--:|--:|
| A tenth: the median of the three, and the worst | 12,667 | 0.81; 0.76 | 0.85 |
| The same on eight cores, by turns with three even runs, at `b0ecf2f3` | 13,210 | **0.89; 0.87** | 0.85 |
| With uniform traffic, one run | 6,686 | **0.92** | 0.85 |
| With full precision, one run | 3,983 | 0.96, but only since even links do badly: see below | 0.85 |
| The wandering link: five later runs on four cores, and the worst | 8,030 | 0.54; 0.54 | 0.6 |

**A tenth of a link meets its goal where the rig has cores enough. The wandering link does not.** With a tenth, the other links are full from the fourth second on, and the rate is then 0.9 of even links'. The rest goes in the 2 s before the verdict, the second of the repairs, and the last claims.

The wandering link gained nothing. Between evictions the rate is about 0.72, since mended machines hold no sums, and each of the four evictions costs about a second of the whole job.

| Tried beside it, once each | Operations/s |
|---|---|
| No eviction at all | 3,019, against 4,033. The last spell left 10 s of sums to drain. |
| Patiences of up to 3.75 leases, so that fewer shards leave | 3,346, against 3,453 |

### The stalls

- **14 s on even links, with full precision.** It came back in three runs of three: 7, 8 and 17 s. All nodes had writes of up to 8 s waiting for the same two shards, though they had slots for the hot blocks there.
  By elimination, such terms use up a rank's share of an exact sum's range at once, and go home. One connection then carries a tenth of all sums to a mirror, and gets only a fair part of its link.
  Parking lets the job run ahead of that for 20 s, and the end waits. So it is the load, and no fault. **A hot block with the default sums must do the same, the more so the larger the job.**
- **5 to 11 s beside the wandering link.** Stalls of up to 7 s remain. In the one that we traced, a repair was going to the machine whose spell came next. A shard under repair is not evicted, so its writes waited for over 4 s.
- **Its failovers.** In the one run that we traced, all seven replaced the receiver of a repair that an eviction had begun, within a second after [the log had left etcd](bugs/eviction_moves_log_out_of_etcd.md).
  One later run of five still had two, 2 s after an eviction. We suppose that those were the rule for [stragglers](dealing.md), and have not shown it.

### Claims

On even links a claim takes 47 ms. It needs two round trips, and a ping's takes 36, so the links' own queues are all of that. A connection of its own would help only while the counter's machine is slow,
which costs the wandering case some 3%. It was not built: the probes that find blocked paths would not cover it.

Nor can the unstarted tasks of a slow machine's claims be handed on. A claim is one task to the pool, and all 16 are made before anything has been timed. Under the window, those that we timed ended after 6 to 13 s.

### Programs without any option

Eight machines of two ranks, of which one has a tenth of a link, for 15 s. One run each.

| | Of even links | Why |
|---|--:|---|
| Sealed gets alone | 0.87 | |
| A pool with the default sums | 0.57 | Those lie in general shards, which leave by moves. Parking let the queue grow, and the moves took 12 s to get through it. |
| Writes outside a pool | 0.47 | The moves took 7 s. Then the rate was 0.85. |
| A fill | 0.10 | Its own 64 MiB must cross its link to have two copies, which takes 27 s of the 28. |

So in a pool a shard now fails over if its copy would take less than four of the slow node's waits. That made 989, 1,008 and 1,017 operations/s, or **0.76**, against 805, 757 and 770.
Outside a pool the same made 762 against 540, once. But there a large shard is promised to serve while it leaves, so that was not kept.

## What remains

- Writers overflow a link of a tenth until their shards have left.
- A hot home that cannot keep up is paid for at the pool's end, in one long wait.
- A repair to a node that has just become slow is waited for.
- Copies can set out for home during a fold, if their 24 leases end just then. That once made a fold take 3.9 s in place of 1.3.
