# Repairs in the background

[Whole blocks](whole-blocks.md) has since replaced the gaps, the digests and the handling of the primary's tail that this page describes.

**The problem.** A shard served nothing while it was copied to a new mirror. Only the lost node's shards stood still, but every
rank soon waited for one of them. So a silent machine stalled sixteen others for 13.8 s, of which 2 s were the lease, and the
stall grew with the data. A node that came back was sent everything again, and stalled its shards a second time.

Standing still had one great merit. A node that falls silent may only be paused, and it still has its copy. Since nothing
became durable during a repair, that copy stayed whole, and the other holder could crash without loss. That had to remain so.

## Serving meanwhile

Call the primary P, the new mirror N, and the silent holder of the old copy O. Only the last option was built.

| Option | If P crashes in mid-repair and O returns | Why not |
|---|---|---|
| Serve gets, and hold fences back | Nothing is lost | Halcyon fences every 16 tasks, so nobody gets far |
| Log a write only if the copy has passed it, as FaRM does | Fenced writes are lost | It gives up what was survived before |
| N keeps every write, to be replayed onto O | Nothing is lost if O was the mirror | The log has no bound. If O was the primary it has writes that P never saw, so a replay gives wrong orders |
| **Copy before write:** N gets the 64 KiB around a write before that write | N has all that changed, and O has the rest | |

It sends no more bytes in all, since each block goes once either way. Only their order changes.

**The tail.** Each of P and O may hold writes that the other lacks: those that it logged as the primary and never saw
acknowledged. P's are easy, since their blocks go to N before anything is served. O's come into play in a merge. O sends them
first, and N carries out those that its filter does not have. That is right for the blocks that N holds, and the others then
arrive from O with the write in them. A write that N's filter does have was carried out by P too, so N holds all its blocks.

**A merge needs no state of its own.** The first plan had N take over and then pull from O. But if O then paused, a P that had
only been slow could not have the shard back. Now a filling that breaks off, for whatever reason, just leaves two nodes in the
previous holder's place. They merge at once, whatever the primary does, and N then is an ordinary previous holder.

**A failed rank's write must not come back.** O's tail may hold a write of a node that has failed since, which P never saw. If
P showed that it was absent and a merge then brought it back, a promise would be broken. We first thought that only failures
during the repair mattered. But the view cannot tell whether O had passed on everything from a failure long before. So each
primary logs a mark after a failure, and one that lacks the latest mark serves nothing until its mirror is whole.

**Local writes go through the lane meanwhile.** A rank that writes through shared memory changes the bytes before the lane hears
of it, so a block could not be sent ahead of its write. With that path closed the lane also needs no locks to read blocks.

**What is given up.** After a crash there is no O. A fence that returns during the repair has its bytes on two nodes, but a
second crash loses the whole shard, and those bytes with it. Before, that fence would have waited. A warning from every such
fence would be as true, but would end the loop of any program that takes a warning for an error. `FERRY_REPAIR=wait` keeps
the old behaviour. Also, if both P and N crash while O is paused, the shard is now lost, as it would be just after the repair.

## Moves that nothing forces

Going home could have used the same filling, with the old mirror in the place of O, and would then send each write only once.
But a home that paused again would stall the shard, and a home that crashed would leave one whole copy. So the primary makes a
third copy through a second log, for which nobody waits. When all three are equal, the view keeps the best two. That one rule
brings shards and mirrors back after a pause, and takes them off a node that is drained or slow.

## A cheap return

A node that returns could be sent the blocks that a bitmap has marked as changed. That bitmap would have to survive every change
of primary, and cover the old copy's tail and any stores of a rank that died. Comparing 128-bit digests needs no such
history, and is right whatever the old pages hold. The answers ride on acknowledgements, and a lost one only costs a block.

The old pages count as free. The heap keeps them until somebody needs the room, so they never make an allocation fail.
Each block that is all zeros is sent as a header alone.

## What it gained

Halcyon at 8×4 with 512 MiB of each array a rank, on one quiet 32-core EPYC, with a lease of 2 s. The commits are `0bba05d`
and `fd35445`, run in turn by `bench/against-baseline`, with a new seed each time. Seconds, of every run:

| The node | | Longest stall | Until all is mirrored again |
|---|---|---|---|
| Is killed | before | 1.84, 1.95, 2.21 | 1.83, 1.93, 2.19 |
| | after | 0.08, 0.08, 0.12 | 2.15, 2.15, 2.35 |
| Falls silent | before | 5.16, 5.45 | 3.62, 3.80 |
| | after | 1.74, 1.98, 2.01 | 2.62, 3.48, 4.30 |

A third run of the silence before the change was cut off by our time limit. So a stall is now the lease and no more. After a
kill the repair takes about a tenth longer, presumably because it now shares the cores with ranks that work. We tried no other
window than 4 MiB. In the test of a return, a node with 32 MiB, of which 2 had changed, must be sent less than 8.

A pause was measured only roughly: 4×1 with 128 MiB, on four cores of a busy machine, with a lease of 1 s. A healthy iteration
took 15.3 s. With one node stopped for 10 s it took 23.3 s in one run and 16.0 s in the next. We watched only the second: the
others stood still for under 2 s and then worked on. We do not know what slowed the first.

## How it is checked

`model/filling.pml` has two blocks, two writes, a tail on either side and a primary that is lost at any step. It holds in
1,553,027 states, and fails without each of nine safeguards. `model/failover.pml` has the third copy.

One seed in four of the simulator slows repairs down to a round trip for every few bytes, and aims up to three more faults at
whoever takes part in one. Eight planted bugs are caught:

| Planted bug | First caught by |
|---|---|
| `write_before_copy` | seed 119 |
| `join_without_tail` | seed 104 |
| `takeover_without_merge` | seed 72 |
| `merge_without_tail` | seed 312 |
| `merge_overwrites_newer_bytes` | seed 104 |
| `stale_bytes_kept` | seed 9 |
| `move_without_draining` | seed 1623 |
| `serve_past_a_failure` | a scenario only: it takes three faults in a given order |

Seeds tell the same story only on the same code. The first version of those faults missed `join_without_tail` in 5,000 seeds,
because a mirror that only could not answer still received everything. The simulator found one real bug: a mirror was invited
back to a node that the view then ranked lower, for ever. Reading found another: in a merge, a claim of a task could span a
block that N had and one that it lacked. An atomic now gets its old value from O's result, and then runs on N.
