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
nothing is lost. The agent's paced rows did not change. Blocking transfers of `libarmci`, as the later median over the earlier:

| KiB | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Get between nodes | 0.60 | 0.57 | 0.56 | 0.46 | 0.37 | 0.51 | 0.58 | 0.62 |
| Put | 0.73 | 0.70 | 0.57 | 0.48 | 0.48 | 0.54 | 0.55 | 0.55 |
| Accumulate | 0.73 | 0.68 | 0.64 | 0.50 | 0.44 | 0.51 | 0.54 | 0.58 |
| Get within a node | 0.58 | 0.78 | 0.93 | 1.00 | 0.98 | 0.89 | 1.06 | 1.05 |

Small gets within a node are slower too, though nothing encrypts them. The cause was not looked for.
