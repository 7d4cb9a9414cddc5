# The goals for fewer copies, against the peers

**Problem.** [Lending](lending-replies.md), [the short path](small-and-large.md) and [the rule of polling](polling-by-measure.md) were
each measured alone. This page measures their sum, at `b5ede4d`, as [Performance](../docs/performance.md) describes.
**Only the goal for building NWChem was met,** and some figures are worse than before. [What a block costs](what-a-block-costs.md) has the trials
behind the first three rows and the agent's, and [shapes against the peers](shapes-against-peers.md) those behind the others.

Ratios are of medians of three, against the best peer. In brackets is our worst run against that peer's median. No run was dropped.
`d9f0e9b`, where the goals were set, took turns in the same rounds. The 4×8 rows of blocks ran on one fresh machine, and the rest on a second.

| Work | `d9f0e9b` | Goal | `b5ede4d` (worst run) | Cause | Remedies tried |
|---|---|---|---|---|---|
| Halcyon, 4×8; 16×16 | 1.83; 1.55 | 2.2; 2 | 1.91 (1.84); 1.72 (1.67) | With more ranks than cores the lanes are the limit: packets, waking ranks, and copies | Lending, which is kept, saves 2 or 3% of the CPU. Corking and later wake-ups gained nothing. Two lanes gained 6% for a fifth more CPU, and a larger cache 9% for too much memory |
| Its CPU at 16×16, in floors | 4.9 | 3.3 | 4.4 (4.5) | The same | The same |
| `libarmci`, 4×8: no work; 200 µs; 2 ms | 1.38; 1.12; 1.06 | 1.5; 1.25; 1.1 | 1.32 (1.10); 1.16 (1.10); 1.03 (1.01) | A get waits for the one lane that owns its block, which shares a core and must read the block | Other rules of polling, and sparing a copy, gained 3% at most. Lending unsealed memory gains 14%, but is unsound |
| NWChem against MPI-PR: CCSD; SCF, DFT and MP2 | 1.27; 1.34 on another machine | 1.5 | 1.21 (1.13); 1.15 (1.15) | About half of the time is the program's own work, and most of the rest is collectives and gets | Three other rules of polling gained nothing |
| Blocking gets of 1 to 16 KiB | 0.55 to 0.64 | 1 | 0.73 to 0.82 (0.68) | Two threads for each get, so 64 share 32 cores | Equal time slices, which are kept. Binding a rank beside its lane gains a quarter, but needs a fixed partner |
| Puts from 256 KiB | 0.58 to 0.66 | 1 | 0.75 to 0.86 (0.67) | The target copies twice, and both ends sum the bytes | Senders wait behind three pieces, which is kept. It gained more than removing the bounce copy could |
| Puts of 1; 4 KiB within a node | 0.29; 0.62 | 0.7; 1 | 0.63 (0.59); 0.93 (0.93) | A lock and two barriers, against a bare copy | The short path, shortened twice |
| One agent, 64 KiB, paced: served; cores; p99 | 118,000; 8.4; 87 ms | All; 6.5; 20 ms | 114,400 (113,300); 8.2 (8.3); 195 ms (203) | Every lane polls. Each sender has one request open, and falls behind when answers take over 1.07 ms | Less polling saved a tenth of the cores, but cost puts up to a third. Sparing copies gained nothing |
| Building NWChem, with ferry and MPI-PR | | 5 minutes | **137 s and 178 s** in two cold builds, once Debian's packages were installed | Its folders were compiled one after another | All at once |

The best peer for large puts is now MPI-PR with four progress ranks, which earlier series left out. That is why `d9f0e9b` is below the 0.7 that it had then.

## Against `d9f0e9b`, in the same rounds

| Thousands a second | `d9f0e9b` | `b5ede4d` |
|---|---|---|
| Halcyon, 4×8 | 307, 331, 355 | 332, 345, 351 |
| Halcyon, 16×16 | 216, 217, 208 | 247, 240, 233 |
| `libarmci`, 4×8 | 248, 181, 251 | 239, 198, 260 |
| With 200 µs | 161, 138, 153 | 159, 151, 161 |
| With 2 ms | 40.2, 38.2, 39.5 | 37.6, 38.4, 39.0 |
| `libarmci`, 16×16 | 178, 169, 172 | 172, 160, 177 |
| One agent, 64 KiB, unpaced | 140, 143, 139 | 145, 137, 146 |
| Paced at 120 | 118.0, 117.9, 118.7 | 114.4, 113.3, 116.8 |
| Its p99, ms | 87, 116, 79 | 195, 203, 136 |
| The p99 with 4 KiB, ms | 0.99, 1.26, 0.97 | 1.29, 1.36, 1.06 |

Halcyon at 16×16 gained 11%. The paced agent is worse by more than the old code's range, though not in the series below.
The other medians differ by less than that range.

Of 192 transfer shapes, 88 rose by more than the old range, and **11 fell,** by 2 to 16%. In four of those, every new run was below every old one:
gets of 16 KiB between nodes with eight in flight (0.88), and three strided gets within a node (0.94 to 0.98).

## Again, on a third machine

Its host was busier, above all in the old code's first and third rounds, so those say little about NWChem.

| | `d9f0e9b` | `b5ede4d` | The best peer |
|---|---|---|---|
| CCSD, s | 25.5, 20.4, 48.1 | 19.5, 19.9, 18.6 | 23.2, 25.5, 23.1 |
| SCF, DFT and MP2, s | 17.7, 16.9, 17.6 | 18.1, 17.5, 16.7 | 21.7, 22.8, 22.2 |
| The paced agent, thousands/s | 102, 107, 117 | 113, 109, 117 | |
| Its p99, ms | 365, 258, 131 | 212, 245, 125 | |
| 8-byte operations, thousands/s | 3,840, 3,857, 3,706 | 3,852, 3,131, 3,360 | 676, 523, 638 |

NWChem's ratios are 1.19 and 1.27, and it is no slower than at `d9f0e9b`. The agent's loss did not repeat, but neither commit keeps up.
**Operations of 8 bytes fell by 12%,** which is more than the old range. They were also lower at `cd640f2`, and we have not looked for the cause.

We also tried MPI-PR with four progress ranks on blocks at 4×8. It had 190, 176 and 214, against MPICH's 205, 197 and 207, so MPICH is still the best peer there.

## Earlier series, and a regression that they found

At `cd640f2`, on a busy host, Halcyon was at 1.97 and 1.56 times the best peer, with one run at 0.39. `libarmci` was at 1.39, 1.02 and 1.03.
The paced agent served 119,400, with a p99 of 34 ms. `git show b5ede4d:journal/against-peers.md` has the rest.

A first series, at `b255dab` on a quiet host, had Halcyon at 1.80 and 1.66 times the best peer, and `libarmci` at 1.17, 1.15 and 1.05.
Against `d9f0e9b`, Halcyon was at 0.97 and 1.05, `libarmci` at 16×16 at 0.85, and large blocking puts at **0.68 to 0.78**.

[Flow control](flow-control.md) takes emulated nodes for machines, and each of eight lanes had an eighth of its limits. With whole
limits those puts are at 1.06 to 1.14. We first ruled that cause out by misreading what names a machine, and tried BBR and the old
time slices, which did not help. BBR did cost Halcyon less CPU at 16×16 under `ferry run` (107 to 113 µs against 116 to 125, on a noisy host), so it stays within a machine.

Figures and goals of earlier commits are in `git show d9f0e9b:docs/performance.md`.
