# A short pause of a mirror ended its primary

**How it showed.** Under `ulimit -f` and a small `FERRY_MEMORY`, a mirror paused for 0.8 s while many nodes wrote. The primary's
agent exited for want of room.

**Cause.** The receive pool was bounded only in a heap that counted as cramped, and this one did not. Waiting writes filled the
node's file.

**Fix.** The heap counts the pages of all lanes' pools, and always keeps them within `NodeShape::receiving_bytes`. Further writes
are kept in `malloc`'s memory, within the shards' quotas.

**Test.** `limits.CrampedHeap.ReceivingIsBoundedBesideSmallSegments`.

**Cost.** Beyond 64 MiB for each local rank, a received write is copied on its way to the mirror. Not measured.

**Attack.** A reviewer who did not write it ran the reproducer, and paused a node for 4 s under writes of 64 KiB to 1 MiB
from every rank. The pool gave no trouble.
