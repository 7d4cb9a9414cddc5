# Small writes, small gets and large puts

> [Later work](shapes-against-peers.md) shortened the path within a node again, and found when large puts should wait.

**Problem.** Three [shapes](transfer-shapes.md) lost to a peer: writes of 1 and 4 KiB within a node (0.25 and 0.55 of the best),
blocking gets of 1 to 16 KiB between nodes (0.55), and puts of 256 KiB and more (0.7).

The figures are MB/s of `armci_shapes`, contiguous and blocking, on a quiet 32-core EPYC (Linux 6.18). Each is one verified run of
0.1 to 0.3 s. The options were switches in trial builds, which were not kept. No peer was run beside them.

## Writes within a node

The copy was a small part of the profile. The rest was a mutex, two look-ups of the gate, and a dozen calls. `Writer::try_write` now
does as gets do: for one run, into a shard without a log, while no write is in flight or deferred, it goes straight to the stripes.
It shares `write_locked` with the long path, and every route gets the effect of a verb from `apply_row`.

| 2×2, one sender | Put, 1 KiB | Accumulate, 1 KiB | Put, 4 KiB | Accumulate, 4 KiB |
|---|---|---|---|---|
| Before | 6,712, 6,733, 6,683 | 6,332, 5,926, 6,307 | 16,417, 16,343, 16,136 | 17,226, 17,170, 17,204 |
| **After** | 8,574, 12,082, 12,049 | 6,326, 8,720, 8,680 | 22,911, 23,170, 22,679 | 21,431, 22,244, 21,465 |

We do not know why the first run of 1 KiB was slow. Over a quarter of what is left in `ferry_put` is its two locked instructions:
one takes the stripe, and one publishes the range in case the rank stalls. Both stay. The behaviour tests passed with the check
for earlier writes taken out, so it got a test of its own.

## Small gets between nodes

A get of 1 KiB at 4×8 took about 65 µs, and over 40% of the profile was yielding. The cause was our own
[short slices](full-nodes.md). A yield costs a thread the rest of its slice, and that was 0.1 ms for a lane and 2.8 ms for a rank.
Two threads that only yielded on one core got 2,201,666 and 78,660 turns with those slices, and 560,152 and 560,385 with equal ones.
So a reply lay unread while an idle lane looked for work 28 times.

| 4×8 | 1 KiB | 16 KiB | `armci_bench halcyon`, 1,000/s: no work; 200 µs; 2 ms |
|---|---|---|---|
| Before | 462, 494, 476 | 4,064, 5,574, 4,886 | 262; 166, 168; 39.7, 39.9 |
| No short slices at all | 620, 655, 632 | 6,278, 7,231, 8,377 | 279; 164; 39.1 |
| A rank has a short slice while it polls | 566, 539, 525 | 7,121, 7,384, 6,951 | 254; 160, 164; 39.8, 39.9 |
| **A lane has the usual slice while it polls** | 696, 516, 670 | 7,878, 7,315, 7,506 | 256; 165, 166; 39.8, 39.1 |

Doing without is as good here, and simpler. But on real links lanes never poll, and must take their cores from ranks that compute.
We did not measure that case, so we left it as it was. Yielding before the first poll gained nothing.

## Large puts keep their bounce copy

A put that was accepted must survive a reset, and its caller's buffer is free when the call returns. Without a copy the call would
have to wait for the acknowledgement, and the rank would have to send by itself, with a stream of its own for exactly once. That is a
second write path, so it was not built.

We tried to make the copy cheaper instead. Copies were over a third of the profile, and checksums 6%. A rank runs about 2.5 MiB ahead
of its target, and we guess that 32 of them push their buffers out of the cache before they are read. One run each:

| While more than 512 KiB are unfinished, the rank | 4×8: 256 KiB | 1 MiB | 16 MiB | One sender: 1 MiB | 16 MiB |
|---|--:|--:|--:|--:|--:|
| **Goes on** | 19,423 | 15,400 | 16,273 | 3,664 | 4,124 |
| Yields once for each piece | 21,628 | 18,569 | 17,402 | | |
| Yields while somebody else takes the core | 20,871 | 17,969 | 16,749 | 3,864 | 3,554 |
| Polls for up to 1 ms | 22,296 | 20,432 | 19,749 | 3,259 | 2,856 |

In an earlier series a hard window of 512 KiB gave 21,430 at 1 MiB, against 15,413 and 15,880. Windows of 256 KiB and 1 MiB gave
17,544 and 16,111, and smaller pieces did not help. So waiting gains a third on a full machine, and costs a lone sender up to as much.
Its best window suits one cache, and would starve a real link. None of it is in the code. The single yield deserves more runs,
also beside a program that computes, where it could give away a slice for each piece.

## Building NWChem

Its conversion to 32-bit BLAS compiled a pattern for each of some 400 names on each line, and `make` starts over 300 processes in each
folder that it visits. The recipe now skips lines without such a name (1.38 s became 0.10 s on eight files), and visits all folders
at once for the conversion and the headers. On a crowded machine those steps took 79 s, against over ten minutes with the first change
alone, and left the same sources. The whole build has not been timed on a quiet machine since.
