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

**So two of the three rates miss their goals.** The starved machine had no failover in these runs. It had up to 414 when eight jobs shared the host, but then even links had 120. Its earlier 36 were probably the host's doing.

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

## What remains

- **The slow machine's own first claims.** With a tenth of a link the other links are nearly full after 3 s, but those claims need about 32 MB of gets, or 13 s, and take 25. Once a holder's answers take half a lease,
  all waiting sealed gets go to the streams, which have no window. The link overflows, connections time out, and that node's view was seen 8 s behind.
- For the last several seconds that link is not even full. We suspect TCP's estimates after so many losses, and have not shown it.
- The wandering link still has stalls of 5 to 11 s, and at times 5 or 6 failovers. Neither is explained.
- With full precision, even links of 16 machines had a stall of 14 s.
- Claims still stand behind bulk data. A full link's own queue is 36 ms on the rig, which may be all of that.
