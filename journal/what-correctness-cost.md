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

The later fixes, for overload, the log and timeouts, were compared with `fb4f3ef` in the same way at `1edd8b0`, on 8 nodes.

| | Before | After |
|---|--:|--:|
| Operations a second, 32 MiB a rank | 412,000 (336,000) | 388,000 (357,000) |
| The same with hot blocks summed at home | 349,000 (316,000) | 354,000 (333,000) |
| The longest stall after a crash, 512 MiB a rank, in s | 0.09 (0.12) | 1.02 (1.11) |

The first row is 6% lower, which is within the spread. Their larger price is in waiting. If both holders of some memory lose power, the job
[waits for a person](bugs/long_cut_of_last_holders.md), since that looks just like a cut. And where [the log is in the shared folder](bugs/two_machines_lose_their_keeper.md),
a failover waits for that folder.

The fixes that fresh reviews led to were compared with `fb4f3ef` at `0906ff5`. The large job has Halcyon's 256 nodes of 16 ranks on the one
machine, with 0.5 MiB a rank. One node is killed, and another is then paused for 5 s. Every run's answer was right.

| | Before | After |
|---|--:|--:|
| Operations a second, 8 nodes with 32 MiB a rank | 481,000 (431,000) | 456,000 (403,000) |
| Operations a second, the large job | 126,000 (107,000) | 127,000 (111,000) |
| Its longest stall, in s | 5.5 (5.5) | 5.5 (5.7) |

The first row was 5 to 7% lower in each of the three pairs of runs, so that loss is probably real. A loop over single elements of a Python
block that writes is [about a hundred times slower](bugs/python_block_misses_write_behind_message.md).

For a while segments left 11 MiB a rank for bounce buffers, which by arithmetic doubled the memory that the large job needs. That was undone.
Buffers [stop growing on a full machine](bugs/bounce_buffers_overfill_machine.md) instead, so a rank there has fewer transfers under way.

Further fixes were compared in the same way at `8d7572a`. Every answer was right, and every median lies within the range of the runs before.

| | Before | After |
|---|--:|--:|
| Operations a second, 8 nodes with 32 MiB a rank | 488,000 (442,000) | 473,000 (464,000) |
| Operations a second, the large job | 134,000 (116,000) | 129,000 (123,000) |
| Its longest stall, in s | 5.5 (5.7) | 5.4 (6.1) |
| Operations a second through `libarmci`, 4 nodes of 8 ranks | 314,000 (275,000) | 326,000 (323,000) |

A Python block that only reads now [fetches whenever NumPy uses it](bugs/python_read_block_misses_write_behind_message.md) too, which takes
14 to 42 µs for a single element.

Testers then found more bugs, and most of those fixes were compared at `b70cfe5`. The small job had 4 ranks on each node. Every answer was right.

| | Before | After |
|---|--:|--:|
| Operations a second, 8 nodes with 32 MiB a rank | 446,000 (444,000) | 429,000 (415,000) |
| Operations a second, the large job | 128,000 (107,000) | 118,000 (118,000) |
| Its longest stall, in s | 5.6 (5.7) | 5.9 (5.9) |

So the first row has been 3 to 6% lower in each of the last four comparisons. The end of a write access in place
[can now wait for the mirror](bugs/ended_access_undoes_atomic.md), and a machine waits some seconds before it writes to a store that
[may have gone back](bugs/old_folder_takes_back_fenced_write.md).

Not measured: ranks on a full machine, real networks, exact sums in a phase without `FERRY_PHASE_EXACT`,
and a get of a rank's own latest write, which now waits for the mirror.

## The fixes after `9c759a98`

This compares `9c759a98` with `bf6b7e78`, by turns on a quiet machine of 32 cores. Halcyon ran with `--mib-per-rank 16 --seconds 3`, and every run verified.
The four machines are addresses on loopback, so they encrypt, and do not trust their clocks. All three runs are shown.

| | Before | After |
|---|--:|--:|
| Thousands of operations a second, 4 nodes of 8 ranks | 477, 515, 506 | 508, 518, 494 |
| 16 nodes of 16 ranks | 274, 304, 299 | 291, 290, 295 |
| 4 machines of 8 ranks | 283, 286, 274 | 284, 270, 280 |
| A fence with nothing to complete, ns | 17, 17, 18 | 49, 48, 49 |

Halcyon stayed within its spread, and so did the other rows of `ferry bench latency`.
Other costs were timed on a busy machine, and each page has its method:

| | Before | After |
|---|--:|--:|
| [A get of 8 unsealed bytes on the rank's own node](bugs/stale_get_after_frozen_clock.md), with the mirror on another machine, µs | 0.08 | 31 |
| The same from another node | 19 | 48 |
| [A get of 8 sealed bytes on the rank's own node](bugs/expelled_frozen_rank_reads_sealed_bytes.md), in a job of several machines, µs | 0.08 | 36 |
| [A put of 4 MiB at an odd offset](bugs/long_put_tears_misaligned_element.md), ms | 3.9 | 6.5 |
| [A write access of 4 MiB](bugs/atomic_keeps_dead_ranks_store.md) with its fence, ms | 2.2 | 2.5 |
| [A scatter of 8 elements on the rank's own node](bugs/stopped_scatter_freezes_whole_part.md), without a mirror, µs | 0.9 | 14 to 50, and later 1.1 |
| [A sum of one double](bugs/allreduce_depends_on_who_shares_a_node.md), µs | 35 | 92 |
| A sum of a million doubles, ms | 13 | 55 |
| [A Python write block](bugs/python_store_into_spent_copy.md) of 8 MiB, ms | 13 to 19 | 19 to 22 |

Jobs under MPI now pay for [encryption](encryption.md#what-it-costs) between machines. That was not timed again.

The same comparison at `9eb5ece3`, once sealed gets [waited for another machine](bugs/expelled_frozen_rank_reads_sealed_bytes.md):

| Thousands of operations a second | Before | After |
|---|--:|--:|
| 4 nodes of 8 ranks | 466, 503, 505 | 528, 499, 516 |
| 4 machines of 8 ranks | 311, 304, 315 | 246, 237, 227 |
| The same with `FERRY_TRUST_CLOCK=on` | 307, 303, 324 | 308, 303, 301 |

**So on several machines Halcyon loses 24% where the cores limit it,** all of it to distrust of the clock. An operation takes 131 µs of a core, from 100. Four gets of five had
been served from the cache without a message. Where the links limit it, the loss should be smaller; that was not measured.

And at `c45ada34`, where every answer was right too:

| | Before | After |
|---|--:|--:|
| Thousands of operations a second, 4 nodes of 8 ranks | 448, 486, 471 | 482, 493, 477 |
| 4 machines of 8 ranks | 267, 256, 235 | 195, 202, 192 |
| A fence with nothing to complete, ns | 17, 17, 18 | 65, 65, 65 |

In the other rows of `ferry bench latency --seconds 1`, the two ranges overlapped or the later was lower.

## Beside the other runtimes

`scripts/compare` starts its jobs with MPI, on nodes that count as machines. So it pays for both new defaults, encryption and distrust of the clock, and nobody had run it
since they came. The README's table was wrong by a factor of two meanwhile. This is `9c759a98` by turns with `881f917f`, on a quiet machine of 32 cores, with
`--quick` and a new seed each time. Every run verified. *Trusting* is with `FERRY_ENCRYPT=off FERRY_TRUST_CLOCK=on`.

| Thousands of operations a second | Before | After | Before, trusting | After, trusting |
|---|--:|--:|--:|--:|
| Halcyon, 4×8 | 365, 418, 426 | 180, 196, 202 | 395, 410, 440 | 409, 421, 426 |
| `libarmci`, 4×8 | 312, 360, 378 | 142, 162, 163 | 312, 343, 337 | 327, 364, 374 |
| Halcyon with 200 µs of work | 175, 212, 212 | 129, 141, 139 | | |
| `libarmci` with 200 µs | 186, 199, 201 | 120, 136, 121 | | |
| `libarmci` with 2 ms | 40.8, 41.6, 41.7 | 36.7, 37.8, 37.0 | | |
| Halcyon, 16×16 | 213, 232, 218 | 129, 141, 142 | 225, 237, 231 | 235, 229, 222 |
| `libarmci`, 16×16 | 175, 183, 176 | 90, 99, 93 | 175, 179, 180 | 182, 175, 171 |
| `libarmci`, 8 bytes | 2,975, 2,956, 3,233 | 1,853, 2,045, 2,145 | | |

**Under MPI, with the defaults and with cores as the limit, ferry has lost half of its rate, and with it its lead over the peers,** none of which encrypts. With both settings
nothing is lost. The peers' runs beside the later version are in `bench/peers/results.json`, but for 8 bytes: 551, 746 and 649 on Open MPI.
The agent's 99th percentile was 0.45, 0.41 and 0.31 ms before, and 0.45, 0.35 and 0.37 after, for 4 KiB. For 64 KiB it was 157, 72 and 23 ms, and then 36, 38 and 39. Blocking transfers of `libarmci`, as the later median over the earlier:

| KiB | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Get between nodes | 0.60 | 0.57 | 0.56 | 0.46 | 0.37 | 0.51 | 0.58 | 0.62 |
| Put | 0.73 | 0.70 | 0.57 | 0.48 | 0.48 | 0.54 | 0.55 | 0.55 |
| Accumulate | 0.73 | 0.68 | 0.64 | 0.50 | 0.44 | 0.51 | 0.54 | 0.58 |
| Get within a node | 0.58 | 0.78 | 0.93 | 1.00 | 0.98 | 0.89 | 1.06 | 1.05 |

Small gets within a node are slower too, though nothing encrypts them. The cause was not looked for.

## All of `ferry bench`, and NWChem

`9c759a98` by turns with `09223b6e`, on a quiet machine of 32 cores, with all three runs of each. The host was busier in the first run of the release. `ferry bench calls` was not run.
Every answer was right. Beyond their spread, an empty fence takes 65 ns for 18, a get of 8 bytes within a node 89 ns for 71, and NWChem's CCSD 15% longer, which `FERRY_ENCRYPT=off` takes back.

| Benchmark | Unit and row | Before | After |
|---|---|--:|--:|
| latency | us same-node get of 8 B | 0.071 0.083 0.069 | 0.087 0.089 0.089 |
| latency | us same-node get of 64 KiB | 1.42 1.42 1.42 | 1.42 1.42 1.42 |
| latency | same-node get of 64 KiB against memcpy | 1.09 1.10 1.10 | 1.10 1.10 1.10 |
| latency | us same-node get of a 1 KiB patch in 16 rows | 0.242 0.170 0.190 | 0.170 0.170 0.170 |
| latency | us same-node accumulate of 8 B, and flush | 21.2 22.8 24.3 | 25.3 25.9 15.7 |
| latency | us same-node accumulate of 64 KiB, and flush | 50.7 59.9 62.0 | 63.0 51.7 62.0 |
| latency | us same-node accumulate of that patch, and flush | 22.3 21.8 20.2 | 22.3 21.8 20.2 |
| latency | us same-node fetch-add | 20.2 19.7 19.2 | 20.7 20.2 19.2 |
| latency | us cross-node get of 8 B | 17.7 16.0 16.3 | 16.0 16.3 16.3 |
| latency | us cross-node get of 64 KiB | 35.3 33.3 34.3 | 34.3 33.3 34.3 |
| latency | us cross-node get of a 1 KiB patch in 16 rows | 18.2 16.6 16.6 | 16.6 16.6 16.6 |
| latency | us cross-node accumulate of 8 B, and flush | 43.5 37.4 32.0 | 39.4 38.4 32.0 |
| latency | us cross-node accumulate of 64 KiB, and flush | 110 97.3 85.0 | 101 101 85.0 |
| latency | us cross-node accumulate of that patch, and flush | 40.4 38.4 34.3 | 41.5 40.4 34.3 |
| latency | us cross-node fetch-add | 38.4 36.4 30.0 | 37.4 37.4 30.0 |
| latency | us fence with nothing to complete | 0.018 0.018 0.017 | 0.062 0.065 0.065 |
| latency | us barrier | 133 58.9 82.9 | 89.1 110 70.7 |
| latency | us sum of one integer | 72.7 38.4 37.4 | 45.6 56.8 38.4 |
| latency | us allocation of 16 KiB per rank, mirrored | 299 190 223 | 158 231 186 |
| bandwidth | MB/s same-node get of 4 MiB | 33851 26597 28055 | 33301 26597 32252 |
| bandwidth | MB/s same-node put of 4 MiB | 2226 3413 3012 | 2306 3160 2586 |
| bandwidth | MB/s same-node accumulate of 4 MiB | 3821 3710 3710 | 2813 3325 5069 |
| bandwidth | MB/s same-node get of 4 MiB in 512 rows | 29681 25284 25924 | 30567 22505 30567 |
| bandwidth | MB/s same-node put of 4 MiB in 512 rows | 2753 3084 2943 | 2639 3325 5069 |
| bandwidth | MB/s same-node accumulate of 4 MiB in 512 rows | 2813 3160 3084 | 2813 3413 4971 |
| bandwidth | MB/s cross-node get of 4 MiB | 2116 4231 4876 | 4096 3241 2813 |
| bandwidth | MB/s cross-node put of 4 MiB | 1219 1910 1969 | 1803 1910 1542 |
| bandwidth | MB/s cross-node accumulate of 4 MiB | 1243 1910 2016 | 1969 1910 1855 |
| bandwidth | MB/s cross-node get of 4 MiB in 512 rows | 2393 3084 2813 | 4452 3325 3012 |
| bandwidth | MB/s cross-node put of 4 MiB in 512 rows | 1662 1803 1910 | 1969 1803 1855 |
| bandwidth | MB/s cross-node accumulate of 4 MiB in 512 rows | 1753 1855 1855 | 1438 1855 1620 |
| agent_4k | /s 4 KiB, 120000 requests/s offered: served | 119840 119790 119948 | 119865 119874 119900 |
| agent_4k | cores 4 KiB, 120000 requests/s offered: the agent's CPU | 4.03 3.75 4.04 | 4.19 3.70 3.98 |
| agent_4k | us 4 KiB, 120000 requests/s offered: median from due to answered or mirrored | 223 141 133 | 190 170 154 |
| agent_4k | us 4 KiB, 120000 requests/s offered: p99 of the same | 1458 389 340 | 762 631 373 |
| agent_4k | /s 4 KiB, unpaced: served | 986520 1274361 1337753 | 1133413 1359592 1309788 |
| agent_4k | cores 4 KiB, unpaced: the agent's CPU | 6.66 7.36 7.46 | 7.16 7.48 7.36 |
| agent_64k | /s 64 KiB, 120000 requests/s offered: served | 105693 118062 119756 | 119880 119901 119907 |
| agent_64k | cores 64 KiB, 120000 requests/s offered: the agent's CPU | 7.71 7.96 7.87 | 7.94 7.80 7.71 |
| agent_64k | us 64 KiB, 120000 requests/s offered: median from due to answered or mirrored | 262144 68157 2392 | 5046 1720 1393 |
| agent_64k | us 64 KiB, 120000 requests/s offered: p99 of the same | 499122 249561 33292 | 87032 20709 23855 |
| agent_64k | /s 64 KiB, unpaced: served | 119190 119734 123090 | 115099 129738 116945 |
| agent_64k | cores 64 KiB, unpaced: the agent's CPU | 7.29 6.91 7.21 | 6.90 7.39 7.18 |
| idle | /s 4 KiB, 1000 requests/s offered: served | 997 999 999 | 996 1003 1000 |
| idle | cores 4 KiB, 1000 requests/s offered: the agent's CPU | 0.149 0.136 0.127 | 0.140 0.140 0.137 |
| idle | us 4 KiB, 1000 requests/s offered: median from due to answered or mirrored | 414 373 340 | 389 381 373 |
| idle | us 4 KiB, 1000 requests/s offered: p99 of the same | 1008 860 745 | 1040 926 909 |
| idle | cores no requests: the agent's CPU | 0.010 0.008 0.008 | 0.011 0.011 0.009 |
| hot_unmerged | /s all ranks into one 64 KiB block | 59657 78029 80700 | 77110 78005 81123 |
| hot_unmerged | the slowest rank's rate against the mean | 0.226 0.173 0.050 | 0.104 0.034 0.050 |
| hot_unmerged | share that merged before it travelled | 0.000 0.000 0.000 | 0.000 0.000 0.000 |
| hot_unmerged | KiB sent by the busiest node, for each accumulate of the job | 9.28 9.28 9.28 | 9.29 9.29 9.29 |
| hot | /s all ranks into one 64 KiB block | 528970 576554 649673 | 564346 525945 574383 |
| hot | the slowest rank's rate against the mean | 0.925 0.903 0.927 | 0.932 0.925 0.892 |
| hot | share that merged before it travelled | 0.991 0.990 0.990 | 0.991 0.990 0.990 |
| hot | KiB sent by the busiest node, for each accumulate of the job | 0.108 0.111 0.113 | 0.109 0.110 0.115 |
| hot | the rate against FERRY_MERGE=off | 8.87 7.39 8.05 | 7.32 6.74 7.08 |
| hot_counter | /s fetch-adds of all ranks on one word | 216819 246490 263419 | 246877 228726 233067 |
| hot_counter | us of the agent that serves it | 4.55 4.05 3.78 | 4.02 4.33 4.27 |
| hot_counter | /s fetch-adds of all ranks on one word | 41941 41973 41976 | 41959 41940 41963 |
| hot_counter | us of the agent that serves it | 24.0 24.0 24.0 | 24.0 24.0 23.8 |
| hot_neighbours | us 4 KiB gets from the other ranks of the hot block's node | 5308 5964 5308 | 6226 5571 6226 |
| hot_neighbours | us the same gets, with the hot block on another node | 5571 6095 4784 | 6619 4522 5308 |
| hot_neighbours | the first against the second | 0.953 0.978 1.11 | 0.941 1.23 1.17 |
| footprint | ms from the launch to the first barrier's end | 152 171 141 | 186 166 150 |
| footprint | us barrier | 958 1130 680 | 745 713 696 |
| footprint | us sum of one integer | 762 844 664 | 778 745 696 |
| footprint | us allocation of 16 KiB per rank, mirrored | 4260 3965 3703 | 4162 4162 3965 |
| footprint | KiB a rank's private memory after 64 allocations, at most | 812 812 812 | 824 824 824 |
| footprint | KiB a rank's page tables, at most | 176 180 180 | 180 176 180 |
| NWChem 4x8 | s CCSD, MPI-PR | 24.4 25.5 22.1 | 25.1 26.0 22.9 |
| NWChem 4x8 | s CCSD, ferry | 19.8 19.3 18.5 | 22.4 22.2 20.8 |
| NWChem 4x8 | s SCF/DFT/MP2, MPI-PR | 22.7 21.9 19.9 | 20.1 20.3 19.4 |
| NWChem 4x8 | s SCF/DFT/MP2, ferry | 18.5 16.5 16.6 | 18.8 17.8 17.0 |
| NWChem 4x8 | s CCSD, ferry, FERRY_ENCRYPT=off | 19.1 19.0 18.2 | 18.7 19.2 16.7 |
| NWChem 4x8 | s SCF/DFT/MP2, ferry, FERRY_ENCRYPT=off | 17.5 17.2 16.3 | 16.5 16.6 16.4 |

## With fellows as vouchers

`9c759a98` by turns with `83dbc953`, in which sealed gets [ask a node that shares a shard](bugs/frozen_machines_vouch_for_each_other.md). The methods are those above, and every run verified.
In the release's first run the host kept its cores waiting for 220 s in all.

| Thousands of operations a second | Before | After |
|---|--:|--:|
| Halcyon, 4 nodes of 8 ranks on one machine | 269, 515, 525 | 462, 538, 526 |
| On 4 machines | 151, 276, 298 | 193, 237, 240 |
| Under MPI, 4×8 | 169, 410, 416 | 187, 203, 198 |
| `libarmci`, 4×8 | 228, 350, 364 | 153, 150, 170 |
| Halcyon, 16×16 | 179, 213, 219 | 135, 134, 154 |
| `libarmci`, 16×16 | 156, 171, 174 | 102, 98, 93 |

The medians under MPI are within 8% of those of `881f917f`, so the documents keep its figures.

## With all holders of a shard as vouchers

`9c759a98` by turns with `9c8eea12`, on a quiet machine of 32 cores. That has [the new rule for sealed gets](bugs/frozen_drained_machines_vouch_for_each_other.md) and [one more put for each block of a fold](bugs/partial_sums_out_of_reach.md).
Each run was `halcyon --seconds 8 --mib-per-rank 32` on 32 ranks, and verified. The machines were those of `scripts/rig --mbit 100000`.

| | Before | After |
|---|--:|--:|
| Thousands of operations a second, 4 nodes on one machine | 487, 504, 529 | 504, 538, 540 |
| On 4 machines | 213, 206, 221 | 166, 174, 175 |
| The fold on one machine, ms | 67, 65, 64 | 69, 60, 59 |
| On 4 machines | 86, 149, 79 | 209, 297, 176 |

The loss on four machines is 18%, and was between 14% and 24% before those two changes. How much of the longer fold there is theirs was not measured.

## The first fixes after `b208ffd2`

Halcyon has an entry point, so its writes now keep their order for heirs, and its exact sums are looked at before they are stored. `04e62385` ran by turns with `b208ffd2`, three times each, on one quiet host of 32 cores:
`ferry run --nodes N --ranks-per-node K -- halcyon --mib-per-rank 16 --seconds 3`. These are thousands of operations a second, as the median and the range. Every run was verified.

| | `b208ffd2` | `04e62385` | Ratio |
|---|--:|--:|--:|
| 4×8 | 511 (492 to 512) | 499 (494 to 510) | 0.98 |
| 4×8 with `--survive`, and another seed | 516 (471 to 519) | 493 (483 to 503) | 0.95 |
| 4×8, `--zipf 0` | 330 (329 to 342) | 340 (319 to 342) | 1.03 |
| 4×8, `--full-precision` | 280 (263 to 293) | 270 (267 to 277) | 0.97 |
| 16×16 | 285 (266 to 292) | 285 (282 to 286) | 1.00 |

Each median lies within the other version's range or near it, so a cost of a few percent is neither shown nor ruled out. Links with a real delay were not tried, and the order would cost more there.
