# The cache of sealed segments

**Problem.** Two of Halcyon's three operations are gets, and at the target size the hottest block alone would draw
4.7 GB/s from one node.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Who fills it | The rank whose miss came back | The lane | A hit then needs no agent, and lanes are the scarce threads. Concurrent misses are joined in the stream, separately |
| What it keeps | A block that was asked for more often than the one it would replace | Least recently used | LRU copies every miss into a line. With uniform traffic that is one more 64 KiB copy on almost every get, for nothing |
| How it is shared | A version on each line, checked after the copy | Locks or reference counts | A reader may be stopped or killed at any point, and holds nothing |

LRU was not built. The cache and huge pages came in one commit (`4144b7d`), so these figures are for both. They are
thousands of operations/s on a quiet 32-core EPYC, run alternately with the baseline, `ab4fde2`:

| | Baseline | With them | Hit rate |
|---|---|---|---|
| 4×4 Zipf | 120, 127, 133 | 206, 205, 213 | 0.72 |
| 4×4 uniform | 119, 128, 127 | 135, 138, 139 | 0.08 |
| 16×16 Zipf | 142, 139, 145 | 180, 178, 170 | 0.55 |
| 16×16 uniform | 139, 132, 130 | 137, 131, 129 | 0.015 |

**What it costs.** Uniform traffic at 16×16 lost 1%, which is within the noise. The fence's p99 under Zipf rose (16×16:
25 to 32 ms before, 30 to 42 after), because ranks now reach the hot output blocks sooner.

**A bug that the simulator found:** a get that joined another's fetch could be answered with bytes that had been read
before it was issued, which matters on a node that was expelled meanwhile.

**Limits.** It grows to 1/8 of what the node exposes and does not shrink. A node that exposes under 4 MiB has none. A strided
patch uses it only if it lies within one 64 KiB line.

## Later: a cache that grows

**Problem.** At an eighth of what the node exposes, a quarter of the looks at 4×8 miss, while most of the machine's memory is free.

The figures are thousands of operations/s in runs of about 2 s at 4×8, by turns, on a 32-core EPYC over loopback. The switches are in `0d2f0d9e`
and its ancestors.

| Option | Hits, from 0.75 | Without growth | With it |
|---|--:|---|---|
| Eight times the size, at the sealing | 0.86 | About 350 | 327, 301, on a disturbed host |
| 2 MiB for 16 misses that find a set full | 0.82 | 350, 410, 401 | 332, 374, 369 |
| For 64 | 0.79 | The same | 317, 390, 384 |
| The same, uniform | 0.44, from 0.12 | 291, 322, 308 | 302, 333, 337 |
| 8 MiB for 256 | 0.79 | 408, 467, 468 | 390, 435, 452 |
| The same at 16×16 | 0.62, from 0.58 | 229, 249, 247 | 231, 252, 247 |
| **That, but at most four times a second** | 0.76; uniform 0.16 | | Not measured by itself |

**A wrong guess:** that more hits mean more speed. Under Zipf the time saved in gets came back in claims, sums and fences, and a short job paid for
lines that it hardly used. Larger steps did not mend that. So growth is paced, and is meant for long jobs on full links: without the pace, ten seconds
brought the hits to 0.89. With the pace and [the other changes](cost-of-an-operation.md#all-together), two pairs at 4×8 were level.

**A long run on full links does gain, so the growth stays.** These are verified runs of 60 s on [the rig](rig.md), by turns: 6 machines of 4 ranks at 400 Mbit/s, with Zipf and 32 MiB a rank.
`FERRY_CACHE` set the bound.

| The cache may grow from 32 MiB to | Hits | KiB on the wire for an operation | Operations/s |
|---|--:|--:|---|
| No more | 0.68 | 22.3 | 11,182, 11,186, 11,130 |
| 50 MiB | 0.71 | 21.5 | 11,662, 11,771, 11,661 |
| **All that the node exposes, 256 MiB** | 0.81 | 18.3 | **13,901, 14,024, 14,094** |

The last row holds a third of the input, which no large job can. The second has the proportion of a node that exposes 8 GB on a machine of 32 GB, so expect its 4 to 5% there.
And the run must be long: on 16 real machines an earlier form hit 57% with and without growth in 12 s. We reckon that most misses were still of blocks that the node had never asked for.

- Adding sets used to move nearly every block. With linear hashing a new set takes half of one older set's blocks, and a look also tries those older sets. So no line is lost.
- A recall comes up to 250 ms after the slack is touched, and a program can fill memory faster. So all caches of a machine together add at most half of its slack
  to their eighths, and none exceeds what its node exposes.
