# A fence gave `FERRY_OK` for a confirmed write that had lost a copy

**How it showed.** A put was confirmed, and so in two copies, but not yet fenced. The fence then gave `FERRY_OK` in four cases in which its node knew better.
One more crash, or none, lost what it had vouched for.

1. The mirror crashed while the fence waited for another target, and the repair had not ended.
2. The mirror's machine lost power. Its copy counted as that of a paused node until it was expelled.
3. The write was in a partial sum, whose shard a flush of the target never looked at.
4. Both holders had crashed, and the write was gone.

**Cause.** A fence looked at the copies only before it waited, and only for a shard whose other holder was known to be dead.

**Fix.** It looks after its wait, and again after each further one. The rank remembers which shards have puts or accumulates that no
flush has covered (`lib/completion/written_shards.h`). For those a flush waits wherever a new write would, and it reports their loss.
What has been flushed before waits only for the repair after a crash, as it did.

**Test.** The four tests of `Fence` in `tests/faults/fences.cpp`.

**Cost.** A flush of such writes now waits for the repair after a pause too, and on two nodes or full ones for the silent node. It would
have done so had the write come a moment later. Two more bits for each rank in each process. Speed not measured.

**Attack.** A reviewer who did not write it lost such a write before a barrier, in a task, in unmirrored memory and in a partial sum.
All four went unreported: see [other_fences_overlook_lost_write](other_fences_overlook_lost_write.md). Races between threads' flushes, and
the loop that asks for copies, were only read, without a find. A flush of one target could speak of any shard of the caller's node, and now only of
those whose partial sums the rank has added to.
