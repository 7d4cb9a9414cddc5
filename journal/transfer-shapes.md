# Transfers of every size

**Problem.** Only 8 B and 64 KiB had been compared with the peers. `bench/peers/armci_shapes.c` runs 96 shapes. On a 32-core EPYC
it found contiguous gets of 1 MiB and more at 0.62 to 0.92 of the best peer, strided puts of that size at 0.5, and large gets
within a node at 0.12 to 0.26.

**An alignment that slows copies.** The last two drop where the destination of a long `memcpy` is 16 bytes ahead of its source
within their pages, as a large buffer from `malloc` is. AMD's string instruction is known to be slow there. `base/data/copy.h` makes
such copies in short steps. The gets within a node rose to 0.83 to 1.41, and the strided puts to 1.2 to 1.7.

**Lent replies.** The lane copied a reply, summed it, and had the kernel copy it again. On a rank's own socket it now sums the bytes
in the segment and lends them. They may change before the kernel reads them, but then they fail the checksum, and the rank asks for
a copy. Unlike [a lent write](loans.md), a spoilt reply changes nothing but the buffer of an unfinished get. Nor is a healthy link
blamed: damage is counted only if the copy has the very checksum that the spoilt reply should have had.

GB/s of blocking contiguous gets into a buffer from `malloc`: two runs with one sender, and one at 4×8.

| The reply is | 64 KiB | 1 MiB | 4×8, 64 KiB | 4×8, 1 MiB |
|---|---|---|--:|--:|
| Copied, summed and sent, as before | 0.9, 0.9 | 1.6, 1.9 | 8.4 | 18.8 |
| Summed in place, and copied by the kernel | 1.0, 1.0 | 2.5, 2.0 | 18.1 | 23.2 |
| **Lent, and received beside a buffer of the slow alignment** | 1.4, 1.4 | 3.7, 2.8 | 18.0 | 28.0 |
| The same, with cubic in place of BBR | 1.2, 1.5 | 2.9, 2.9 | | |

With 8 gets in flight at 4×8 lending gained nothing clear (1 MiB: 16.7 before, 13.7 after). `armci_bench halcyon` at 4×8 went from
198,000 to 260,000 operations/s. The losing rows were switches in a trial build, which was not kept.

**A wrong guess.** The first version received every lent reply in the caller's buffer, and was *slower* than before (1.7 against
2.6 GB/s at 4 MiB). We put that down to the kernel's copy meeting the same alignment.

Two smaller changes were not measured apart: a strided reply lands in the caller's buffer if that has no gaps, and small replies
to one rank share a system call.

**Lent replies were withdrawn.** [A separate review](reviews.md#lent-replies-slabs-and-sealed-gets-a-separate-review) showed that both
claims above were false: a write can keep the checksum, and bytes can change back. Replies are again copied, summed and sent, now
with `base/data/copy.h`. The last commit that lends them is `8e15ed2`.

**Still behind** ([the table](../docs/performance.md)). A large put is copied into a bounce buffer so that it can be sent again, and
checked before it is applied, which makes two copies and two sums that MPI-PR does not make. A small blocking get waits for a lane,
where MPICH's target answers it from its own wait. [A later entry](small-and-large.md) takes up both.
