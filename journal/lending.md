# Copying payloads into sockets, or lending them

> **The argument for safety on this page was wrong,** and [loans](loans.md) describes what replaced it. It said that a
> late copy of a write is a duplicate. That holds at the new primary, but a deposed one has never seen the write, and applies
> it. We thought that harmless, since its copy is given up. But its ranks may have an access open there, and a strided
> write carries its addresses in the lent bytes. The other rules rested on leases, where ownership was needed.

**Problem.** With the cache in place, a profile of 16×16 put the kernel's copy *into* sockets first (9.1% of all samples),
ahead of the copy out of them (7.0%), the ranks' own copies (5.9%) and the additions (4.5%). More lanes did not help (one,
two and four gave 180, 183 and 175 thousand operations/s). A task passed over 64 KiB about eleven times, so the way to
gain was to pass over it less.

**Options.** `MSG_ZEROCOPY` copies anyway on loopback, and needs completions. `vmsplice` needs a pipe and two calls.
`sendfile` from the node's memory file needs one call after the header's, and the kernel reads the pages when it needs
them.

**A wrong guess.** A small test on a busy machine showed no gain: `sendfile` halved the sender's CPU (27 to 14 µs a
block), and the receiver's rose by as much (18 to 33). We nearly stopped there. Halcyon on a quiet 32-core EPYC said
otherwise. In thousands of operations/s, with only writes from the origin and sealed replies lent:

| | Copying | Lending | CPU per operation |
|---|---|---|---|
| 4×4 Zipf | 197, 215, 202 | 228, 233, 229 | 95 → 84 µs |
| 16×16 Zipf, 32 MiB a rank | 180, 173, 189 | 219, 227, 223 | 121 → 99 µs |

The hop to the mirror is now lent too, from the lane's own buffers in the same file. The copying version is `a8a5b34^`, and still carries
whatever cannot be lent.

**What makes it safe.** Lent bytes may be read at any later time, even by a node that was paused for seconds.

- A write is unchanged until it is durable. A late copy is then a duplicate, and is dropped by its number alone.
- If its shard is lost instead, it is unchanged for one more lease, unless the node is known to be gone. By then an
  expelled node no longer counts itself a member, and a primary without a mirror refuses loans unless it is one. A write
  is lent only once, so a refused one comes again as a copy.
- A log entry must outlive its epoch, because the old mirror may still apply it and then be promoted. The lane keeps
  such entries until a later epoch is serving after a repair, or with this node as its primary.
- A sealed block is good only while its reader is still a member of the job, so the origin checks that when the reply has
  arrived, and otherwise asks again for a copy.
- Unsealed memory and a repair's images are never lent.

**What the first version got wrong.** The simulator copied every payload as it was sent, so it could not see a loan go
bad. It now reads a lent payload when it arrives. Each of these has a scenario that fails on all ten seeds without its fix.

- A mirror that takes over with no other node left is serving as soon as the event is in the log, before its own lane has
  heard. The old primary freed its entries then, the next write reused the buffer, and the mirror applied those bytes
  under the old write's number. A surviving node then held wrong data. This was found by reading.
- A write to an expelled node failed at once, and its buffer was reused. That node, not yet aware, applied the new bytes to
  its unmirrored memory, where its own ranks read them. Before the two fixes, 7 of 100,000 seeds failed; the three that
  were traced were this case. After them none did.

A reply is lent only from whole huge pages, which the simulator's segments never fill. It sets `LaneLimits::unlinked_page`
to one byte instead, and a reply whose pages are discarded on its way keeps the bytes that they held.

**Whole huge pages, on the real kernel.** `tests/lending` lets a real lane lend replies from every edge of a 7 MiB segment
into TCP sockets, frees the segment, fills its place with other bytes, and only then reads. The old bytes arrive with
small pages, with huge ones, and with pages that were collapsed or split beforehand; also when that is attempted during
the loan. Both halves of the rule are needed. With replies lent from the segment's tail, which shares a huge page, or
with memory given back in steps of 3 MiB, wrong bytes arrive. This was on x86-64; a kernel whose huge pages exceed 2 MiB
has not been tried.

## Later: lending to direct gets, and a get that outlived its seal

Replies on a rank's own connection were still copied, by the lane, which is the busy party, while the rank polled. Lending
sealed blocks there too took 4×4 from 285 to 302 thousand operations/s (medians of six; it won five of six rounds clearly,
and tied one). The rank makes the same check of membership as a lane does.

A rank may leave such a reply unread for as long as it likes, which showed an older bug. `ferry_unseal` waited for the
caller's writes but not for its gets, so an unfinished get could show bytes written after the unsealing, before they were
mirrored. The test for it failed on the relayed path too. `ferry_unseal` now waits for the caller's gets from the segment.
