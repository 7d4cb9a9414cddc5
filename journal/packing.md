# Packing exact sums, and fills

## The problem

On sixteen machines whose links were capped at 2 Gbit/s, Halcyon filled every link, so only fewer bytes could make it faster.
It sent 51 KiB for each operation, and about two thirds of that was accumulates, which cross the network twice. Clearing the
output sent 4 GiB of zeros from every node, and took as long as an iteration.

A term of an exact sum is rounded to a whole number of quanta before it is added. So its other bits need not travel.

## The format

Numbers are taken in groups of 512. Adding 1.5 × 2^52 quanta to a double rounds it, exactly as the sum would, and leaves its
number of quanta in the mantissa. A group stores those as offsets from the least one, without the low bits that all of them
share, at the width of the largest offset. This is the usual frame-of-reference coding, in the column layout that lets one
vector instruction pack a row ([packing_kernels.h](../src/memory/ops/packing_kernels.h)).

A group with a NaN, an infinity or a number of 2^51 quanta or more is stored as it is, and added by the old code. So no value
is a special case for the sum. A put, a reply or a repair also leaves a group as it is if rounding would change a bit, as
for −0. Data is packed only if that saves an eighth, and two groups are tried first, so data that does not pack costs little.

A general compressor was not tried: the receiver could not add from its output, and it would also shrink Halcyon's input, which
is far more regular than real data. For the same reason only segments of exact sums are packed, though the input would pack four times.

## Where it runs

The rank packs, in place of its copy into the bounce buffer. A node has more ranks than lanes, the terms are still in the rank's
cache, and the checksum then covers half as many bytes. The packed bytes *are* the write from there on: the stream keeps them, the
primary logs and forwards them, and both holders add from them. Packing in the lane as a message is framed would have touched less
code, but each hop would have packed and unpacked again, on the threads that are scarce. That was not built.

Merging is the one step that needs plain numbers. The lane unpacks the first term where it lies, adds the others straight from their
packed bytes, and packs the sum once, when it gets its number.

Microseconds for 64 KiB of doubles, from `packing_speed`, on one core of a Xeon with AVX-512 that was shared with other work:

| | Bytes | Into the bounce buffer | Checksum | Add, in cache | Add, in memory |
|---|--:|--:|--:|--:|--:|
| Not packed | 65,536 | 1.33 | 1.16 | 2.57 | 10.3 |
| 29 bits, AVX-512 | 29,824 | 2.51 | 0.53 | 3.75 | 10.3 |
| 29 bits, AVX2 | 29,824 | 3.61 | 0.53 | 5.20 | 11.2 |
| 29 bits, SSE2 | 29,824 | 6.24 | 0.53 | 10.78 | 15.3 |
| 54 bits, which do not pack | 65,536 | 1.55 | 1.16 | 2.57 | 10.4 |

The columns for checksums and for plain sums use AVX-512 in every row. All three versions are one source file, and give the same bytes.

## When `auto` packs

We expected packing to cost CPU on one machine, and planned to watch send queues to find the links that are full. That guess was
wrong. Half the bytes through two sockets and three checksums saves more than the codec costs, even on loopback:

| Nodes × ranks | `off` | `on` | KiB for each operation |
|---|--:|--:|--:|
| 4 × 4 | 270 (254 to 276) | 325 (321 to 346) | 38.0, 21.6 |
| 4 × 8 | 194 (176 to 203) | 222 (217 to 226) | 39.1, 22.4 |
| 16 × 16, 8 MiB for each rank | 203 (197 to 207) | 223 (209 to 229) | 50.7, 32.4 |
| 4 × 4, `--full-precision` | 268 (259 to 291) | 266 (219 to 279) | 38.0, 37.5 |

Thousands of operations a second: the median and range of five alternating runs of 2 s, on an otherwise idle 32-core EPYC.

So `auto` has nothing to detect. It packs whatever leaves the node, from 4 KiB on within a machine and from 512 bytes between
machines; those two sizes are estimates. It never packs in a job of one node, or for unmirrored memory of the caller's node, where
packing would only cost CPU. `on` packs whatever goes through a bounce buffer.

With four nodes of two ranks sharing a loopback that `tc tbf` capped at 2 Gbit/s, `off` gave 5,270 to 5,360 operations a
second in three runs, and `auto` 8,970 to 9,040.

## Repairs and folds

A segment of exact sums tells its holders the quantum when it is defined, and a repair passes that on. The primary then packs that
segment's chunks in a repair, and its replies to other agents, from 4 KiB on. The fold is made of those replies and of puts, so it needed no change.
Replies on a rank's own connection land straight in the caller's buffer and stay plain, and so do those that either copy of a
sealed segment may give.

## The row with 53 bits

Many terms of 53 bits cannot have a sum of 53 bits. So `halcyon --full-precision` makes the quantum 2^-24 and multiplies each term
by π/4, accepts `FERRY_ERR_INEXACT`, and checks every element against a bound on the rounding. A lost term is far beyond that bound
unless one block gets many millions of them. A few terms with a narrow range still pack, which saves about 1% of the bytes.

## Fills

A fill is a put with a flag, so ordering, retries, logging and stalled ranks needed nothing new. One piece covers 4 MiB, the same
bound as for reserving memory. The danger is that small messages escape every limit that counts bytes: one read from a socket could
bring a lane gigabytes of work. So a stream counts a fill at its full size, and a rank has one long fill under way to a shard at a time.
The slots of a phase start with a fill too.

Two nodes of 16 ranks cleared 4 GiB each, and their mirrors, in 1.41, 1.30 and 1.16 s, with only four cores between them.

## Not measured

A packed block of Halcyon has about 29 KiB, just below the 32 KiB from which payloads are [lent](lending.md) to the kernel. A lower
threshold may save a little more CPU.
