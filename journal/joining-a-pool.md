# How a newcomer joins an open pool

**The problem.** One pool may last an hour, and a spot machine little longer. A replacement that waited for the next iteration would
hardly work at all. But a pool rested on two things that a newcomer breaks. A rank's cell and its tallies belonged to one process, so the
newcomer's first claim would overwrite the only record of its predecessor's task. And a meeting took every task that was still in a cell for
an orphan, since nobody could be running one.

The second is met by the collectives: whoever is admitted after a round with a door is counted in the very next round. A pool has a door
after its beginning, and after each meeting that deals tasks out. So a meeting waits for every newcomer, and nobody runs a task during one.
Ranks may wait in a meeting's first round for an hour, and the door is open all that time.

For the first, these were weighed on paper, and the last was built.

| Option | Why, or why not |
|---|---|
| A newcomer takes a fresh cell, and the old one waits for the meeting | Three lines. But each replacement uses up a cell for each thread, and a tally for each on every shard. On full nodes a pool has two cells a rank. And all that an hour's losses left would be run at the very end, while most ranks idle. |
| The newcomer moves the orphan to a list | Its tallies are found by cell, so they would have to move too, on every shard. |
| Any idle rank adopts orphans at any time, by compare-and-swap | No meeting would be needed for them. But every rank would have to watch every cell. |
| **The newcomer inherits its rank's cells, and runs their tasks first** | Nothing grows, and no two ranks ever want the same cell. It is what a rank already did with tasks that it had given back. |

No collective is needed to make the old tallies final. A shard answers a node only once it has heard of every failure that the node knows of.

**Whose cell is it?** A thread's extra cell had no owner on record. It has one now, since [blame](preempted-tasks.md) needs the same fact.
That is a put which travels ahead of the cell's first claim, so it costs no round trip. A rank that dies between taking the cell's number
and that put loses the pool one of its 1,024 spare cells a rank. We let that be.

**After the first meeting, nothing is inherited.** That may have dealt the cell to another rank, which is running its task just now. The door
says which case it is. There is nothing left to claim by then, so such a newcomer goes to the next meeting, which may deal it tasks.

**Three things that we nearly missed.**

- A rank's mark, which says that a call of its has failed, is one word. A newcomer that calls `ferry_tasks_unwatch` could erase its
  predecessor's. So it reads the word first, and leaves it alone if it is set.
- In a job of one node the tallies lie in the rank's own slot of shared memory, which a new pool cleared. And a process that dies just after
  its last write leaves the flag that says "writing". Had the newcomer died in turn, a lane could have taken back a write that had counted.
- A meeting has more rounds once any task has been dealt out, which a newcomer cannot know. The first round now tells it.

**What is left.** The rest of a meeting after its first round, and the pool's end, have no door. They take milliseconds, or as long as the
fold. If every rank fails just then, the job is over, though newcomers wait. A newcomer's first task waits until every shard has given its
tally, and so for the repairs that its predecessor's loss has caused.

**How it is checked.** `model/pool.pml` lets one rank come back, at any step, and die again. It holds in 1,350,615 states, and fails if the
newcomer claims at once, if it inherits after a meeting, or if the old writes can still land. In the simulator, `PoolCampaign` replaces ranks
and nodes of the shipped library up to 37 times in one pool, at random moments. Its plants are `newcomer_claims_over_task` and
`newcomer_inherits_dealt_task`. `tests/faults/pool_newcomers.cpp` does each case on real processes.
