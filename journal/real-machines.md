# What real machines showed

Virtual machines of 8 cores, one node of 16 ranks on each. [The raw results](../bench/scale/results/machines/earlier) are kept, and
[docs/scaling.md](../docs/scaling.md) has later ones; this
page has the decisions. Every figure is one run, and the network's ceiling moved by a third between runs as the cluster
grew, so only neighbours in one table can be compared.

## Fewer lanes

The first default gave such a node four lanes, since four were best on loopback. With uniform traffic on 16 machines:

| Lanes | Thousand operations/s, BBR | cubic | Fence p99, BBR | cubic |
|---|---|---|---|---|
| 1 | 93, 90 | 93 | 241, 153 ms | 157 ms |
| 2 | 89 | 85 | 208 ms | 170 ms |
| 4 | 75, 82 | 84 | 847, 440 ms | 166 ms |

One lane can fill a link of 500 MB/s, and more only split it among more connections, of which a fence waits for the
slowest. Lanes now get the cores that ranks leave, and at least a quarter: two here. On 64 machines one and two were
level (Zipf 348 and 346; uniform 246 and 256).

## Repairs under BBR

Destroying one of 64 machines stalled the job for 7.8 s, of which 5.0 were the repair: 128 MiB per shard, which the link
carries in 0.4 s. Our explanation is that each connection had settled at a hundredth of the link, and BBR raises its
estimate by only a quarter every few round trips. We did not trace it; we changed the congestion control.

| Congestion control | Longest stall | Repair | Zipf before any fault |
|---|---|---|---|
| BBR, the machines' default | 7.8 s | 5.0 s | 327,000/s at 93 µs of CPU each |
| cubic everywhere | 3.1 s | 1.3 s | 318,000/s at 133 µs |
| **BBR, and cubic from the start of a repair** | 3.9 s | 1.6 s | as BBR |

In the first row the machine was destroyed; in the others its processes were stopped. A later run with the third policy
destroyed a machine that held four times as much: a stall of 6.6 s, and a repair of 4.4 s. We do not know why cubic cost more
CPU, and chose the option that leaves a healthy job alone.

## Why Zipf misses 7,800 operations/s per node

Popularity is scattered evenly, so every machine serves an equal share and the slowest one sets the pace. With 64
machines the slowest could send 333 MB/s, and Halcyon's machines sent 322 on average. An operation puts 55 to 58 KiB on
the wire, which makes 5,400 to 5,600 a second. With only 16 machines running, the slowest sent 487 MB/s, and the same job
made 8,486.

| Remedy | Effect at 64 machines |
|---|---|
| The accumulate-only phase | 4,340 → 5,400; the busiest node's intake from 1.51 to 1.11 times the mean |
| A merging tree instead | 3,670 |
| A warmer cache (20 s instead of 6) | 58 → 55 KiB per operation; 5,610 |
| One lane, or cubic | no gain |

What is left is mostly required: an accumulate must reach a second node before its fence, and a cache of 1/8 of the
node's memory cannot hit more than about 60% of these gets. Not tried: sending less to slow machines, and compression.

**A wrong guess:** that the hottest block would be the limit at this size. Once the phase had evened the load, the limit
was simply the slowest link.
