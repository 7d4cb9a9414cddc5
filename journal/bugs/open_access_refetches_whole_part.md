# An open access had its whole part fetched again

**How it showed.** K51. A node was paused while one of its ranks had an access open in place. When it was back it was sent that rank's whole part
again, though nothing had changed. It was also sent the rank's parts of all other mirrored segments. Only time was lost.

**Cause.** A returning node compares its old copy with the current one, block by block, and keeps what is equal. But a rank may store into an
open access at any moment, also after the comparison. So a copy with a rank inside was never reused.

**Fix.** The segments without an open access are reused in place. No rank can touch them, since the gate is closed.

The segment of the access gets new pages, since the rank's stores must not reach a copy that counts. The old pages around the access are kept as
**scraps** (`core/replication/scraps.h`). When the digest of a block arrives, the block is copied from them, and then compared. So a scrap can
save a transfer, but cannot put a wrong byte into the copy. Scraps are the first thing to go when anybody needs the room.

Still fetched are the huge pages from a part's first open access to its last; the whole part, if the node has no room for it twice; and a copy
in which a rank holds a lock, as in the middle of a write.

**Test.** `Return.AnOpenAccessCostsOnlyItsOwnSegment` and `Return.AnOpenAccessCostsOnlyItsOwnPages`, in `faults`. With an access to 8 bytes of
32 MiB, the node now fetches 2 MiB.

**Cost.** The scraps stay in memory until the new copy is whole, their room is needed, or `FERRY_EXPEL` has passed. Each 64 KiB of them is
copied under the heap's mutex. Speed not measured.

**Attack.** A reviewer who did not write it read what an old copy can still touch once its segments have gone. That showed
[a loss of fenced data](old_shadow_overwrites_reused_segment.md), which is mended. Another, who did not write the scraps, ran 40 random
jobs with up to three accesses open through one or two pauses, with puts, zeros and sums during the return, some with little room, and then a crash
of either holder. Every byte was right. The new test also passed on two cores, and under both sanitizers.
