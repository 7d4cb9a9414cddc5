# Mirroring operations, or the bytes that result

**Chosen: operations.** Images help a hot block, but Halcyon gains almost nothing from them once it uses the
[accumulate-only phase](hot-blocks-at-scale.md). Their code is in commit `280d904`, behind `FERRY_IMAGES`: about 130 lines,
most of them in the log, the primary and the mirror.

## The problem

A primary forwards every accumulate, so a hot block costs its node as many bytes out as in. Merging at the origin leaves
one block per origin node per round, and serial sums do not merge at all.

## The options

1. **Operations.** Each write is one log entry, and the mirror repeats the arithmetic.
2. **Images.** While an entry for a range is unacknowledged, the accumulates to that range that follow gather in a run of
   up to 256. When the acknowledgement comes, or any other write does, the primary sends each one's header, with its
   origin, number and result, and then one put of the range. The mirror holds the headers until the put arrives, and applies
   them together, so it always has a prefix of the log.

An image is a copy, since what is lent must not change. It is taken under the stripes, and only if their versions show
exactly the logged writes, the copy is undamaged, and no rank holds a pointer into it. Otherwise, or if the stripes stay
locked for 200 µs, the run goes as operations.

## The figures

A quiet 32-core machine (AMD EPYC, virtual), over loopback, with the options in turn. Every run is shown, in order, and every
answer was right. The base was `0601519`, and the code was rebased afterwards.

    bench/variants "FERRY_IMAGES=off FERRY_IMAGES=on" zipf:4x4 zipf:16x16 zipf:64x4 hot:16x16

Halcyon, 16 MiB per rank, in thousands of operations/s. "Busiest" is the bytes that the busiest node sent, as a multiple
of the mean.

| | Operations | Images | Busiest, operations | Busiest, images |
|---|---|---|---|---|
| **With the phase**, the default; 1.5 s | | | | |
| 4×4, Zipf | 236, 246, 226 | 240, 250, 239 | 1.05 | 1.06–1.07 |
| 16×16, Zipf | 221, 235, 198 | 221, 225, 200 | 1.05–1.16 | 1.05–1.20 |
| 64×4, Zipf | 193, 190, 170 | 193, 193, 186 | 1.16–1.18 | 1.14–1.18 |
| 16×16, uniform | 171, 169, 168 | 171, 172, 173 | 1.04–1.07 | 1.03–1.05 |
| **With `--hot none`**; 2 s | | | | |
| 4×4, Zipf | 219, 173, 220, 222 | 186, 219, 238, 209 | 1.05 | 1.06 |
| 16×16, Zipf | 211, 223, 230, 234 | 217, 247, 240, 239 | 1.11–1.13 | 1.03–1.05 |
| 64×4, Zipf | 158, 182, 180, 182 | 175, 190, 191, 198 | 1.96–2.10 | 1.23–1.27 |

`ferry bench hot`, 1 s, in thousands of accumulates/s, and the KiB that the busiest node sent for each. With merging off it
stands for serial sums.

| | Operations | Images | KiB, operations | KiB, images |
|---|---|---|---|---|
| 4×4, unmerged | 25, 20, 23 | 41, 29, 35 | 64 | 13 |
| 16×16, unmerged | 16, 14, 14 | 23, 21, 23 | 64 | 3.7–5.8 |
| 64×4, unmerged | 14, 13, 14 | 11, 11, 10 | 64 | 54–57 |
| 4×4, merged | 240, 247, 274 | 267, 217, 226 | 2.5–2.7 | 1.1–1.2 |
| 16×16, merged | 407, 381, 380 | 410, 390, 418 | 0.5–0.6 | 0.09 |
| 64×4, merged | 300, 310, 301 | 359, 364, 390 | 2.0–2.1 | 0.10 |

## Why

Images win where one block is all the traffic: by half without merging at 4×4 and 16×16, and by a fifth with merging at 64×4.
Without the phase they give Halcyon about 5% from 16 nodes on, and take 40% off the busiest node's output at 64×4.
They were dropped all the same:

- With the phase, Halcyon's medians differ by 2% at most.
- They shorten only the way out of a hot node. The way in stays as it was, and on a full-duplex link it is as much of a
  limit. The phase shortens both.
- At 64×4 without merging, the very case that they were built for, they lost 24% and saved few bytes. The cause was not found.
- They are a second way for the mirror to change, and it rests on the primary's memory holding nothing that the log does
  not. One doubt was left: a rank drops its pointer once its closing put is accepted, so if that put is relayed, an image
  might carry its stores before the put has been logged.

The simulator passed 50,000 seeds with them, in which 27,922 writes were mirrored by an image. The tests with real
processes were not run with them.

They are worth another look for a program with serial sums into a few blocks, which neither merging nor the phase helps.

The first comparison was made with Halcyon's default, by oversight, and showed nothing at all: the phase had already taken
the hot blocks away. The rows with `--hot none` were added for that reason.
