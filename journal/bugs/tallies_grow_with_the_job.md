# Tallies grew with the job

**How it ended.** The new protocol that this page ends with was built after all: [a copy has a fixed number of places](../room-for-tallies.md),
and moves other tallies to an archive. Its test is `Room.APoolTakesNoMoreOfANodeInALargerJob`. The rest is as it was written before that.

**How it showed.** K43. Each node holds a tally for every rank of the job that adds to it in a pool, and sets room aside for them. So over
the job that memory grows as the square of the ranks. The script compares the room on one node, in jobs of 2 and of 8 nodes.

**Cause.** There were three parts to it.

1. A copy's table was indexed by cell. One write from rank 4,095 gave it 4,096 tallies, and a repair sent them all.
2. A tally stays after its task has finished, until a later task of that cell writes to the same shard, or the pool ends.
3. Every copy has room set aside for all tasks that can be in hand. That room is counted, but has no pages.

**Fix.** Only of the first. A copy now has tallies just for the cells that have written to it. So real memory grows with the pairs of a rank
and a shard that it adds to, which is the square only if everybody adds everywhere.

*The third is a true bound, as long as a copy takes every write at once.* Let each of P ranks send one piece to the same shard. Any subset
may have arrived, with no acknowledgement back yet, and any of the senders may fail now. Its piece must be run again if and only if it
is not in the subset. The sums do not tell, and nobody but the shard's copies knows. So they must tell 2^P cases apart, which takes P bits.
Nobody knows beforehand which shard that will be. So each needs room for P, though no more than P tasks are in hand in the whole job.

It is no bound on every design. A full shard could have a write wait until an older tally has been moved, durably, into its task's cell.
Then the job would need room only in proportion to its ranks. But a rank applies a local write before any lane sees it, and a mirror cannot put
off what its primary has added. Writes to a healthy shard would also wait for the node of the cells. That is a new protocol, and was not built.

*The second* needs somebody to tell each shard which tasks have finished, and one tally that is dropped too early counts a task twice. It would
not lower the room that is set aside. [The pools' page](../task-pools.md#room-for-tallies) has the sizes: about 8 MiB on a node for 4,096 ranks.

To set aside the largest room in every job would satisfy the script, and help nobody.

**Test.** `LargeJob.ACopyHasTalliesOnlyForTheCellsThatWriteToIt`, in `sim.scenarios`.
A script among the open bugs showed the third part.

**Cost.** A full table takes 4.4 bytes more for each cell, which uses up the slack in the 64 that are set aside. One of 4,096 took 257 KiB of
heap, and the largest 61 bytes a cell. With 6 writers of 4,096 it took 3 KiB. Each write of a task looks its cell up in a small map.
No format has changed. Speed was not measured.

**Attack.** A reviewer who did not write it compared the table with a plain array, under AddressSanitizer: random receipts for up to 70,000
cells, resets, and images of images. A million answers agreed. It read that the 1 KiB too much can refuse no write: the table is in the agent's
own heap, nothing compares it with its room, and a `malloc` that fails draws on the agent's slack. The simulator's audit demands all that it
did, and also that both copies have equally many tallies.
