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
