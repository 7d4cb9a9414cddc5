# A precision for read-only data

**Problem.** [Gets that miss are over half of all bytes](bytes-of-an-operation.md), and no cache can spare the first read of a block. Integrals do not compress as they are. But chemists discard what is below a threshold anyway,
and [exact sums](packing.md) already travel at the width that they need.

## The choices

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| How it is declared | The `quantum` of a segment without exact sums, which was ignored | A new option, or a new kind of seal | A struct whose `size` is 0 cannot grow safely. Fortran, Python, saves and newcomers carried the quantum already. And puts pack too, before any seal |
| A value that is no multiple | It stays, and its group of 512 travels whole | Rounding it on the way, or refusing it | Rounding a reply would make local and remote reads differ. A put has no type, so it can neither round nor check |
| Who rounds | The program, with `ferry_round` | The seal, in place | A seal that changes data is a write that can fail halfway. `nearbyint` alone would not do: a small negative number becomes −0, which does not pack |
| The cache | Holds blocks unpacked | Lines of several sizes | From 7 GiB to no limit gains 0.5 KiB an operation at first and 1.1 later, and packing more than halves that. Each hit would unpack |
| A rank's own socket | Is not used between machines | Packing its replies | They land straight in the caller's buffer |

So the declaration changes no answer on any path, and a program that forgets to round loses only the gain. Either copy's replies to sealed gets are now packed, for exact sums too.

## Real integrals

PySCF, cc-pVDZ without symmetry; benzene / six waters; 400 random blocks of 64 KiB of each kind. These are the ratios of the shipped code.

| | Not rounded | 2^-27 (7e-9) | 2^-33 (1e-10) | 2^-40 (1e-12) | 2^-46 (1e-14) |
|---|---|---|---|---|---|
| Atomic-orbital integrals | 1.0 / 1.3 | 3.7 / 8.0 | 2.8 / 5.4 | 2.1 / 3.8 | 1.8 / 3.0 |
| Molecular-orbital integrals (vvvv) | 1.0 / 1.0 | 3.0 / 2.9 | 2.4 / 2.3 | 1.9 / 1.8 | 1.6 / 1.6 |
| MP2 amplitudes | 1.0 / 1.0 | 3.7 / 4.2 | 2.7 / 3.0 | 2.1 / 2.3 | 1.8 / 1.9 |
| The MP2 energy from rounded integrals is off by, hartree | | 2e-9 / 6e-9 | 7e-11 / 6e-11 | 4e-13 / 3e-13 | 1e-16 / 6e-15 |

On a crowded host a lane took 5 to 9 µs to pack a block from memory, and 2.4 to unpack it; then it is copied once more. To find that a block does not pack takes 1 µs.

## Halcyon

Its input packs four times, so `--pack-input` is off, and no headline figure has it. On the rig: 6 machines of 4 ranks at 300 Mbit/s, 32 MiB a rank, 24,000 tasks and a cache of 32 MiB, by turns. All runs were verified.

| | KiB an operation | Operations/s | Processor time, µs an operation | Fill, s | The repair of a killed machine, s |
|---|--:|--:|--:|--:|--:|
| The defaults | 25.7, 25.8 | 7,630, 7,640 | 155, 152 | 3.7, 3.8 | 2.5 |
| `--pack-input` | 16.8, 16.7 | 11,910, 11,910 | 112, 118 | 0.8, 0.8 | 1.2 |

At the full size we reckon 21.5 KiB an operation in place of 37, and 25 for input that packs as molecular-orbital integrals do at 2^-33. Nothing was measured where links are not the limit.
