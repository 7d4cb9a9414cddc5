# The manual's figures, measured again

**Problem.** The manual quoted figures of five commits and several hosts. Its 1.86 times the best peer came from a host on which MPICH made 176,000 operations a second.
On this one MPICH makes 219,000, ferry as much as before, and the ratio is 1.52.

**How.** Three fresh virtual machines of 32 EPYC cores, with three rounds each, a new random seed in each round, and default settings. Every run verified, and none is left out.
The hosts have other tenants. The last column is how long all 32 processors together waited for the host's, in each stretch of 60 to 260 s.

| Host | Commit | What ran | Seconds waited |
|---|---|---|---|
| A | `e628fff3` | Blocks, the agent, older versions | 1 to 11 |
| B | `80fbc078` | Transfers; NWChem | 2, 105, 33; 485, 242, 158 |
| C | `a0cb41b6` | Transfers and Python; NWChem and slow links | 3, 4, 94; 16, 309, 32 |

B was so disturbed that its rows were run again on C. The manual has both.

## The goals

| Goal | Figure (worst round) | Met |
|---|--:|---|
| Halcyon 4×8: 2.0 times the best peer | 1.52 (1.49) | No |
| 16×16: 2.0 | 1.33 (1.32) | No |
| With 200 µs of work: 1.5 | 1.36 (1.25) | No |
| `libarmci` 4×8: 1.4 | 1.35 (1.33) | No |
| 16×16: 1.2 | 1.08 (1.05) | No |
| The worst blocking transfer between nodes, from 16 KiB: 0.9 | 0.47 | No |
| NWChem's CCSD: 1.3 times MPI-PR | 1.22 (1.18) on C; 1.05 (0.96) on B | No |
| Halcyon has 0.97 of its rate with a trusted clock | 0.96 (0.92); not measured at 2 ms | No, narrowly |
| 120,000 encrypted requests of 4 KiB on two cores | 4.0 cores, and without encryption | No |
| Even links: 0.97 of `a449618c` | 1.06 (1.06) on 8 machines; 1.03 (1.01) on 16 | Yes |
| The wandering link: 0.6 | 0.55 (0.55) | No |
| A tenth of a link: 0.85 | 0.88 (0.88) | Yes |
| Starved by 94%: 0.85 | 0.90 (0.79) | In two runs of three |
| A machine loses power: 1.5 s | 0.18 (0.23) with 32 MiB; 0.35 (0.37) with 512 | Yes |
| With 16 nodes a machine: 3 s | 4.9 (4.9); 3.9 (4.2) if only stopped | No |
| `x += 2 * p`: 3 times `GA_Add` | 8.0 (9.6) | No |
| CG: 1.5 times mpi4py | 3.8 (4.3) | No |
| Jacobi: 1.5 | 4.5 (5.3) | No |
| Allreduce: 2 | 1.86 (2.34) | In two runs of three |
| Adding to rows: 2 | 2.5 (2.7) | No |
| Gathering rows: 1.2 | 1.23 (1.47) | No, narrowly |
| CCD: 1.25 | 2.25 (2.44) | No |

Ratios are medians of the rounds' ratios, but for transfers. The slow links did not run with delay, `--full-precision` or uniform traffic.
The misses have their causes in [where the rest goes](where-the-rest-goes.md), [uneven machines](uneven-machines.md) and [Python's arrays](python-speed.md).

## Blocks

`scripts/compare --quick`, with seeds 30503, 16475 and 1893, and for the last two rows 9616, 24583 and 115. Thousands of operations a second. `ferry` is `libarmci`.

| Row | Runtime | Rounds | Over the best peer |
|---|---|---|---|
| `4x8` | `halcyon` | 287.5; 335.6; 335.0 | 1.52; 1.53; 1.49 |
| `4x8` | `ferry` | 267.6; 296.3; 298.4 | 1.41; 1.35; 1.33 |
| `4x8` | `mpich` | 189.7; 219.1; 224.1 |  |
| `4x8` | `mpi-pr2` | 162.1; 161.9; 176.7 |  |
| `full-precision` | `full-precision` | 145.6; 175.7; 178.2 | 0.71; 0.89; 0.82 |
| `full-precision` | `mpich` | 205.1; 197.2; 216.3 |  |
| `full-precision` | `mpi-pr2` | 162.4; 147.7; 179.1 |  |
| `4x8-uniform` | `uniform` | 195.8; 246.5; 225.7 | 0.90; 1.06; 1.02 |
| `4x8-uniform` | `ferry` | 212.8; 235.8; 218.5 | 0.98; 1.02; 0.99 |
| `4x8-uniform` | `openmpi` | 176.7; 189.8; 189.5 |  |
| `4x8-uniform` | `mpich` | 216.5; 231.6; 221.4 |  |
| `4x8-uniform` | `mpi-pr` | 121.0; 137.3; 126.9 |  |
| `4x8-uniform` | `mpi-pr2` | 166.0; 177.5; 175.1 |  |
| `4x8-uniform` | `mpi-pr4` | 195.9; 206.5; 205.6 |  |
| `4x8-uniform` | `classic` | 88.8; 94.8; 86.8 |  |
| `4x8-200us` | `halcyon` | 181.3; 196.4; 193.6 | 1.25; 1.36; 1.36 |
| `4x8-200us` | `ferry` | 164.9; 174.2; 167.9 | 1.14; 1.20; 1.18 |
| `4x8-200us` | `mpich` | 137.3; 139.2; 138.0 |  |
| `4x8-200us` | `mpi-pr2` | 144.6; 144.7; 142.7 |  |
| `4x8-2ms` | `ferry` | 39.8; 40.1; 40.1 | 1.04; 1.05; 1.05 |
| `4x8-2ms` | `mpi-pr` | 38.1; 38.1; 38.4 |  |
| `16x16` | `halcyon` | 179.5; 184.3; 188.5 | 1.33; 1.43; 1.32 |
| `16x16` | `ferry` | 146.5; 150.6; 149.6 | 1.08; 1.17; 1.05 |
| `16x16` | `classic` | 135.3; 128.8; 142.4 |  |
| `4x4-crowded` | `halcyon` | 252.3; 257.5; 259.0 | 1.74; 1.66; 1.87 |
| `4x4-crowded` | `ferry` | 172.4; 176.6; 185.0 | 1.19; 1.14; 1.33 |
| `4x4-crowded` | `mpich` | 118.1; 121.5; 121.2 |  |
| `4x4-crowded` | `mpi-pr2` | 145.2; 154.7; 138.7 |  |
| `small` | `ferry` | 2,556.9; 2,818.2; 2,685.6 | 4.35; 3.98; 3.57 |
| `small` | `openmpi` | 587.9; 707.7; 752.0 |  |

Halcyon's operation took 107, 92 and 94 µs of CPU at 4×8, over a floor of 27; and 158, 154 and 151 at 16×16, over 34.
The agent answered 99% of the small requests within 0.42, 0.36 and 0.38 ms, and of the large ones within 29, 53 and 37.

## Against older versions, and other settings

The first version has no encryption and no `scripts/compare`. So all three also ran 200,000 tasks under `ferry run` on one machine, where none encrypts. After a slash are the median µs of CPU for an operation.

| | `ab4fde2` | `a449618c` | `e628fff3` |
|---|---|---|---|
| Halcyon 4×8, encrypted | | 187, 183, 191 / 163 | 331, 328, 331 / 95 |
| 16×16 | | 134, 134, 140 / 154 | 192, 199, 201 / 144 |
| `libarmci` 4×8, encrypted | | 150, 153, 166 | 258, 288, 284 |
| 16×16 | | 97, 99, 99 | 146, 143, 144 |
| Halcyon 4×8, one machine | 150, 149, 157 / 129 | 424, 438, 454 / 65 | 418, 422, 439 / 70 |
| 16×16 | 148, 143, 154 / 142 | 240, 231, 238 / 98 | 229, 224, 219 / 121 |
| Halcyon 4×8, `FERRY_ENCRYPT=off` | | | 430, 432, 438 / 73 |
| `libarmci`, likewise | | | 392, 372, 390 |
| Halcyon 4×8, `FERRY_TRUST_CLOCK=on` | | | 334, 341, 361 / 91 |
| `libarmci` 4×8, `FERRY_CACHE=0B` | | | 229, 243, 247 |

Between machines Halcyon makes 1.8 and 1.5 times the rate of `a449618c`. **On one machine it has lost 4% and 6%, and at 16×16 takes a quarter more CPU.** We did not look for the cause.
There it makes 2.8 and 1.5 times the rate of the first version.

## NWChem

Seconds. Every energy was within 4e-11 hartree.

| | ferry | MPI-PR | ferry, `FERRY_ENCRYPT=off` |
|---|---|---|---|
| CCSD on B | 19.7, 36.1, 25.5 | 24.7, 34.5, 26.9 | 36.4, 44.2, 22.6 |
| On C | 21.6, 22.9, 23.6 | 26.4, 27.0, 28.7 | |
| SCF, DFT and MP2 on B | 48.6, 23.4, 41.9 | 27.0, 24.5, 23.7 | 49.8, 23.2, 26.1 |
| On C | 19.1, 41.7, 20.3 | 22.6, 49.8, 24.6 | |

On B, six of ferry's twelve runs took over 36 s, and none of MPI-PR's six. So ferry probably still suffers more than the peers when the host takes cores away, which was to be mended.
On C one round doubled both. We have the host's waits only for whole rounds, so this is no proof.

## Transfers

GB/s of contiguous blocking calls over the six rounds of B and C: ferry's median (its worst); the best peer's median.

| KiB | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|---|---|
| Get between nodes | 0.33 (0.18); 0.78 | 1.96 (1.52); 2.91 | 6.50 (5.66); 10.00 | 12.83 (8.52); 18.44 | 14.60 (10.87); 19.69 | 12.40 (10.36); 19.41 | 12.89 (9.36); 17.62 | 12.89 (10.24); 16.93 |
| Put | 1.41 (0.85); 0.73 | 4.33 (2.72); 2.78 | 8.37 (4.74); 8.46 | 8.85 (6.12); 17.19 | 9.44 (5.66); 19.92 | 9.89 (5.88); 19.45 | 9.59 (7.27); 18.43 | 10.03 (7.48); 16.37 |
| Accumulate | 1.34 (0.95); 0.71 | 4.34 (3.66); 2.72 | 8.22 (6.43); 8.58 | 9.67 (7.19); 16.90 | 10.18 (6.52); 16.98 | 9.93 (7.62); 16.21 | 9.93 (7.72); 13.41 | 9.63 (7.53); 10.99 |
| Get within a node | 7.78 (5.86); 15.91 | 18.08 (14.21); 22.08 | 25.49 (22.70); 26.17 | 25.36 (21.48); 23.14 | 28.11 (24.21); 23.69 | 15.45 (4.06); 17.58 | 6.47 (3.52); 8.65 | 6.97 (4.10); 9.02 |
| Put | 10.57 (6.29); 24.55 | 23.74 (15.96); 29.29 | 35.39 (25.10); 37.05 | 29.87 (26.54); 29.93 | 32.68 (30.61); 31.25 | 22.19 (9.55); 24.38 | 9.79 (6.24); 9.27 | 9.29 (6.21); 8.98 |
| Accumulate | 9.36 (8.31); 19.82 | 20.33 (19.15); 30.09 | 30.27 (27.89); 37.31 | 31.17 (25.30); 31.82 | 32.12 (28.79); 31.94 | 23.53 (10.41); 23.10 | 9.51 (6.54); 10.95 | 9.71 (6.63); 11.10 |

The manual had gets within a node at 7 to 12 times MPI-PR, from 4 to 256 KiB. They are about level. The benchmark's gets have changed since, so that none repeats; we did not check that this is why.

## Python

`bench/arrays/run`, in milliseconds.

| | ferry | mpi4py |
|---|---|---|
| `x += 2 * p` | 1.14, 0.89, 1.43 | 0.043, 0.055, 0.068; `GA_Add` 0.172, 0.112, 0.150 |
| CG | 10.3, 9.0, 15.3 | 2.79, 2.35, 3.60 |
| Jacobi | 25.9, 25.9, 38.0 | 5.81, 4.87, 9.74 |
| Allreduce | 34.9, 30.4, 50.8 | 18.7, 16.9, 21.7 |
| Adding to rows | 22.3, 21.3, 26.5 | 8.22, 8.63, 11.3 |
| Gathering rows | 9.47, 9.07, 11.8 | 6.46, 8.51, 9.61 |
| CCD | 1,310, 1,270, 1,590 | 605, 565, 651 |

## Slow links

`bench/slow-links --jobs 4`, with `a449618c` as the baseline.

| Case | Operations a second | The baseline's | Longest stall, s |
|---|---|---|---|
| `even-8` | 7,816; 7,771; 7,844 | 7,380; 7,357; 7,435 | 0.49, 0.51, 0.48 |
| `wandering` | 4,290; 4,418; 4,287 | | 6.14, 4.43, 3.62 |
| `even-16` | 12,061; 12,152; 12,370 | 11,988; 11,776; 11,841 | 0.60, 0.61, 0.58 |
| `tenth` | 10,949; 10,650; 10,892 | | 5.34, 4.09, 5.06 |
| `starved` | 10,893; 10,896; 9,833 | | 2.81, 3.17, 1.98 |
| `cut-small` | | | 0.23, 0.18, 0.17 |
| `cut-large` | | | 0.37, 0.18, 0.35 |
| `cut-crowded` | | | 4.87, 3.50, 4.90 |
| `stopped-crowded` | | | 4.23, 3.41, 3.88 |

The third starved run had 42 failovers, and the others none.

## What left the manual

These were not measured again. The manual at `e628fff3` has them, and names no commit for those that have none here.

- At `09223b6e`, NWChem's two inputs took 22.2 and 17.8 s, with `FERRY_ENCRYPT=off` 18.7 and 16.5, and on MPI-PR 25.1 and 20.1.
- At `681487ac`, an agent with `FERRY_LANES=1` served the small requests on one core, but only 21,000 large ones a second.
- A get of a block that changes as often as it is read took up to an eighth longer than with `FERRY_CACHE=0B`.
- On a busy host, one run fell to a fifth of its rate.
- Where nodes share a machine, gets of 64 to 256 KiB [lost up to a third](plain-transfers.md), and small writes up to a sixth. Short writes were slow for 20 ms after bulk traffic.
- A pool of a few tasks took about 12 ms on 4×4, two thirds of it for partial sums.
- Python's `access(write=True)` of 1 MiB could take 1.5 ms in place of 0.14.
