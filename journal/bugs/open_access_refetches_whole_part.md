# Open: an open access has its whole part fetched again

**How it showed.** K51. A node is paused while one of its ranks has an access open in place. When it is back it is sent that rank's whole part
again, though nothing has changed. It was also sent the rank's parts of all other mirrored segments. Only time is lost.

**Cause.** A returning node compares its old copy with the current one, block by block, and keeps what is equal. But a rank may store into an
open access at any moment, also after the comparison. So a copy with a rank inside was never reused.

**Fix.** In part. The segments without an open access are now reused. No rank can touch them, since the gate is closed. A copy in which a rank
holds a lock, as in the middle of a write, is still given up whole.

For the segment of the access itself, no simple way is safe:

- **To reuse it in place** lets the rank's stores reach a copy that counts, with no write in the log. The two copies would differ.
- **To reuse all but the pages of the access** needs new pages at the same address, which the rank has mapped. A copy's segment is one range of
  the node's memory, and another process cannot move the rank's pointer.
- **To copy it on the node first** needs room for the part twice, just when copies come home, and the old one cannot be given up on demand. So a
  repair might be refused that fits today. In one step it would also keep a lane from its leases for as long as the copying takes.

A program avoids the cost by keeping long accesses in a small segment of their own. Python's blocks are copies, and never have it.

**Test.** `Return.AnOpenAccessCostsOnlyItsOwnSegment`, in `faults`.
[`open.open_access_refetches_whole_part`](../../tests/open/open_access_refetches_whole_part.sh) shows the rest, and is expected to fail.

**Cost.** None is known. What is kept for reuse is given up as soon as anybody needs the room.

**Attack.** A reviewer who did not write it read what an old copy can still touch once its segments have gone. That showed
[a loss of fenced data](old_shadow_overwrites_reused_segment.md), which is mended.
