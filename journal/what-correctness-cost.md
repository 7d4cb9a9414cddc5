# What correctness cost

[The fixes](bugs/README.md) were kept whatever they cost, and nothing was tuned. This compares `fb4f3ef` with `da8f0d0`, in turns, on a
virtual machine of 32 cores. Each figure is the median of three runs of Halcyon with 4 ranks a node, and the worst is in brackets.

| The longest stall, in s | MiB a rank | Before | After |
|---|--:|--:|--:|
| One of 8 nodes crashes, and its launcher says so | 512 | 0.09 (0.11) | 1.09 (1.17) |
| One of 8 nodes falls silent | 512 | 0.88 (1.04) | 2.34 (2.53) |
| One of 2 nodes falls silent, with `FERRY_EXPEL=8s` | 128 | 1.00 (1.02) | 7.85 (7.98) |

That is the price of [two whole copies before every fence](bugs/fence_ok_with_one_copy.md). A stall now lasts as long as the repair, so it
grows with the memory and with a slower network. Where no third node has room, it lasts until the silent node is back or expelled.

Without faults no change could be seen. 8 nodes with 32 MiB a rank made 418,000 operations a second before (383,000), and 429,000 after
(344,000), at `411a5b1`. The latencies of `ferry bench` stayed within their spread, but for a get of a patch within a node, which went from 0.142 to
0.150 µs. That spread was wide, so a loss of a tenth would not have shown.

Not measured: `libarmci`, real networks, jobs of Halcyon's full size, Python's blocks, which are now copies, and a get of a rank's own
latest write, which now waits for the mirror.
