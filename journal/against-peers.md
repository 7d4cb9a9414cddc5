# The goals for fewer copies, against the peers

**Problem.** [Lending](lending-replies.md), [the short path](small-and-large.md) and [the rule of polling](polling-by-measure.md) were
each measured alone. This page measures their sum, at `cd640f2`, as [Performance](../docs/performance.md) describes. **No goal was met.**
Ratios are of medians of three, against the best peer. "Before" was measured at `d9f0e9b`, on another machine.

| Work | Before | Goal | Now (worst run) | Cause, and what was tried |
|---|---|---|---|---|
| Halcyon, 4×8; 16×16 | 1.83; 1.54 | 2.2; 2 | 1.97 (0.39); 1.56 (1.46) | Lending gained about a quarter when measured alone. That does not show here, and we do not know why |
| Its CPU at 16×16, in floors | 4.5 to 5 | 3.3 | 4.2 (4.5) | Sending, copies and futexes. Two lanes and Reno gained nothing, and checksums are only 2% |
| `libarmci`, 4×8: no work; 200 µs; 2 ms | 1.31; 1.16; 1.04 | 1.5; 1.25; 1.1 | 1.39 (1.14); 1.02 (0.97); 1.03 (1.03) | Replies from unsealed memory are copied. Lending them gains a quarter, but is unsound. The rule of polling costs 7% at 200 µs |
| NWChem against MPI-PR | 1.27; 1.34 | 1.5 | Not measured | See below |
| Blocking gets of 1 to 16 KiB | 0.55 | 1 | 0.73 to 0.79 (0.68) | A get waits for a lane. Equal time slices gained 22 to 39% |
| Puts from 256 KiB | 0.7 | 1 | 0.80 to 0.88 (0.80) | The bounce copy. Making the sender wait gains on full nodes, and costs a lone sender |
| Puts of 1; 4 KiB within a node | 0.25; 0.55 | 0.7; 1 | 0.44 (0.43); 0.78 (0.74) | The short path gained 56% and 30%. Two locked instructions remain |
| One agent, 64 KiB: cores; p99 | 9.5 | 6.5; 20 ms | 8.2 (8.3); 34 ms (100) | Wake-ups and packets. Even unsound lending left 8.1 cores |
| Building NWChem | | 5 minutes | Over 8 | Unfinished then, with other builds beside it for the first 3 |

**NWChem** at 4×8 on ferry took 19.9, 20.2 and 20.1 s for CCSD, and 17.4, 17.5 and 15.6 s for SCF, DFT and MP2, from launch to exit.
Every energy was within 4e-11 hartree. The programs had been built on another machine. The one with MPI-PR ended after 1.3 s without
an energy in every run, perhaps for its `-march=native`, so there is no ratio.

## Against `d9f0e9b`, in the same rounds

| Thousands a second | `d9f0e9b` | `cd640f2` |
|---|---|---|
| Halcyon, 4×8 | 364, 400, 424 | 79, 398, 401 |
| `libarmci`, 4×8 | 300, 240, 313 | 280, 230, 299 |
| `libarmci`, 16×16 | 149, 130, 172 | 138, 115, 147 |
| 8-byte operations | 4,551, 4,299, 4,085 | 3,340, 4,017, 4,170 |
| One agent, 64 KiB, unpaced | 151, 150, 145 | 154, 153, 147 |

The medians differ by less than the old code's range. But `libarmci` was slower in every round, and at 16×16 in the series below too,
so that loss is probably real. Ten of 192 transfer shapes fell by more than the old range, by 4 to 16%. Most are large transfers within a node.
While the first three rows ran, the virtual cores waited 247 s for their host.

## A regression that this found

A first series, at `b255dab` on a quieter host, had Halcyon at 1.80 and 1.66 times the best peer, and `libarmci` at 1.17, 1.15 and 1.05.
Against `d9f0e9b`, Halcyon was at 0.97 and 1.05, `libarmci` at 16×16 at 0.85, and large blocking puts at **0.68 to 0.78**.

[Flow control](flow-control.md) takes emulated nodes for machines, and each of eight lanes had an eighth of its limits. With whole
limits those puts are at 1.06 to 1.14. We first ruled that cause out by misreading what names a machine, and tried BBR and the old
time slices, which did not help. BBR did cost Halcyon less CPU at 16×16 under `ferry run` (107 to 113 µs against 116 to 125, on a noisy host), so it stays within a machine.

Figures and goals of earlier commits are in `git show d9f0e9b:docs/performance.md`.
