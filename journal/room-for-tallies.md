# Room for tallies that does not grow with the job

**The problem.** Every copy of every shard had room for a tally of every cell. That is ranks times ranks: 136 MiB of each node at 4,096 ranks,
and 160 at 16,384. [We had shown](bugs/tallies_grow_with_the_job.md) that this is a true bound while a shard takes every write at once, since all
ranks may write to one shard and then die. So a write must be able to wait, and what it waits for must not depend on any task getting on.

Only the last of these was built. The others were weighed on paper.

| Option | Why, or why not |
|---|---|
| Smaller tallies, or one table for a node's 32 copies | Up to ten times less, and still the square. |
| Drop the tallies of finished tasks | Halcyon needs 13 in a copy. But 4,096 long tasks that add to one block need 4,096. |
| A full copy forgets, and a repeat that needed it fails the pool | Never a wrong sum, but one crash could end a pool that is promised to survive it. |
| A full copy refuses the write for good, and the task is run again | Needs no change to the agent. But two tasks can each hold a place where the other needs one. |
| The refused rank moves tallies away itself | It may be computing, or stopped. And it would need buffers that its refused writes hold. |
| The primary moves them, through its ordinary streams | Those may be stuck behind refused writes to the other shard, which is doing the same. |
| **The primary moves them, in messages of their own** | Merging a tally twice changes nothing, so they need no numbers, and nothing can hold them up but a shard that does not serve. |

**How it works.** It is a write-back cache. The first 1,536 cells are resident, as all were before, so a job of a few hundred ranks sends
nothing new. The other cells share 768 places. When half of those are taken, the primary sends durable tallies to their cells' archives, 96
neighbouring cells at a time. One that has been confirmed, and has not changed, may lose its place.

- *A tally is dropped by the write that needs its place,* and that write's log entry names it. We first meant to log drops by themselves. But a
  mirror that comes back from a pause gets only the writes that it missed, and would have kept such tallies for good.
- *A cell has an archive for each lane,* since a lane talks only to the same lane of other nodes.
- *Merged tallies do not say which shard they are from,* and a list by shard would be the square again. Within the window of 256 parts each has a
  bit. So a visitor's task waits for its writes, and moves the window, as soon as one call has gone beyond it. Tasks that use partial sums did
  much the same already.
- *Whoever runs a task again reads the archives last,* or a tally could slip past on its way there.
- *Local ranks cannot be refused,* so a visitor's writes go through the lane. At first a full primary closed their log, which was
  [too late](bugs/local_visitors_overfill_the_tallies.md).

| Ranks, 16 a node, up to 4 lanes | Set aside on a node before, MiB | Now, at most |
|--:|--:|--:|
| 256 | 129 | 6.8 |
| 4,096 | 136 | 4.7 |
| 16,384 | 160 | 4.7 |
| 65,536 | 256 | 4.7 |

Those are by arithmetic, which `LargeJob.TheRoomForTalliesDoesNotGrowWithTheJobAndIsEnoughForEveryArchive` does. On real processes a pool took
304 KiB of its counter's node in a job of 2 nodes, and 576 KiB in one of 8. The least that a pool needs was 64 bytes for each rank in each copy,
and is now at most 32 KiB. The ledger has 20 bytes a cell, once for the job.

**Why 1,536.** We began with 2,048. The job of 8 nodes then took 688 KiB, where the test of this bug allows 672: the ledger had just grown by
[the runners](preempted-tasks.md). Nothing speaks for one figure over the other, so we took the smaller. `FERRY_TALLIES` sets it, which is how
tests get visitors in a job of four ranks.

**What the simulator found,** with one to six resident cells.

- Seed 2000121 crawled. We refused every visitor while no place was spare, even one that had a place, so that busy tallies would keep still and
  could be archived. One long task then made one write for each round trip to its archive. Now they wait only while somebody else does.
- Seed 2000772 crawled too: three tasks of thousands of writes took turns at a single place. There are now at least four.
- Seed 2000643 lost both copies of an archive, and the pool blamed the task. It now says `FERRY_ERR_LOST`.

5,000 seeds then passed. `model/archive.pml` holds in 8,474 states, and fails without each of four safeguards.

**What it costs.** A visitor's write waits if all 768 places hold tallies whose archives are in repair. A visitor's task waits for a silent
shard after 256 parts, where a resident's goes on to its end. If both copies of an archive are lost, its unfinished tasks fail the pool, even if
that shard had no output. No job of more than 1,536 ranks was run.
