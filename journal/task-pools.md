# Tasks that count exactly once

**The problem.** On 16 machines, one that fell silent turned a Halcyon iteration of 19 s into one of 93 s. Nobody knew how
much of its last claim a failed rank had added, so the survivors cleared the output and ran every task again. We paid
for a mirror of the output, and then threw it away.

**The first design.** Much of it stands, and [the second](#the-second-design) says what does not. Each piece of an accumulate carries a receipt, which every copy records in the step that adds the piece.
A task in doubt is run again without the pieces that have one. That idea is Ma and Krishnamoorthy's (ICS 2012).
It left five choices. Only the last was built both ways.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which tasks are in doubt? | The claim writes the task into the claimer's cell, in the same atomic. A failure then costs one task for each thread, and a claim is still one round trip. | Nobody records claims: all that a failed rank ever ran must be checked, so no receipt could be dropped before the end. A separate put after the claim: a death between the two loses the task, as the Spin model shows. |
| Where does a receipt travel? | In the `Action`, 24 bytes. So it reaches every op, log and mirror with no new message. A merged sum is preceded by a deposit of its other receipts, which count only once it arrives. | After the data: a 64 KiB block would take 17 pages, and the largest piece would not fit. |
| Who drops a repeated piece? | The origin, after gathering the task's receipts from every shard. | The target: a piece may have gone to a partial sum the first time, and go home the second. |
| How are receipts bounded? | For each 256 that it writes, a rank sweeps one shard, sparing the tasks that are in cells. | A low watermark: one slow or silent rank holds it down, and then every shard keeps receipts of every rank. |
| A job of one node, which logs nothing | The rank keeps its own receipts, and saves the old bytes as it adds. If it dies, the lane takes the write back. | Copying the old bytes first (as in a9c0fcd): see below. |

Unfinished tasks are run again only when the counter is exhausted. A collective there cuts off the failed ranks for
free, and the price is one task's time at the end.

Values are not part of the check that a task repeats itself, only addresses and shapes. A threaded BLAS rounds
differently from run to run, and either result is right.

## What it costs

Halcyon with its own counter against Halcyon with a pool, on an otherwise idle 32-core machine. Thousands of operations a
second: medians and ranges of six alternating runs of 2 s, before packing existed. The bytes on the wire differed by
under 1%.

| Nodes × ranks | Its own counter | A pool | Change |
|---|--:|--:|--:|
| 4 × 4 | 256 (235 to 281) | 263 (223 to 274) | +2.7% |
| 8 × 4, uniform | 97.5 (92.1 to 104.5) | 97.3 (94.6 to 100.7) | −0.3% |
| 16 × 16 | 193 (182 to 195) | 186 (177 to 193) | −3.2% |
| 1 × 16 | 1,566 (1,484 to 1,626) | 1,505 (1,433 to 1,605) | −3.9% |

The goal was under 3%, so the last two rows miss it, though the ranges of every row overlap. A pool makes three more rounds of
collectives than Halcyon did, which shows in so short a run of 256 crowded ranks; we did not measure that apart.

On one node, we first copied a piece's old bytes and then added. We guessed that this would be nearly free, since the
copy takes the cache misses that the sum would have taken. It cost 3 to 19% more CPU than a pool without receipts, in four
pairs of runs on a busy machine: the plain sum computes *while* it waits for memory, and this did one after the other.
With the old bytes saved 512 at a time inside the same loop, five such pairs differed by −5 to +2%.

With four nodes of two ranks on four busy cores, and the counter's node killed 1 s into an iteration, three runs took 3.57
to 3.74 s, against 3.17 to 3.37 s without the crash. Each ran 32 of its 16,000 tasks again, which is one claim for each
dead rank.

## The second design

A separate review broke the first design four times, always where it kept a receipt for every piece and then had to get rid of it.

| Defect | Cause | Before | Now |
|---|---|---|---|
| A task counted twice after one crash | The sweep read the cells in shared memory, where one thread saw another's claim before the mirror did | 10,000 for 5,000 | 5,000 |
| Both holders' agents ran out of memory, with no fault | 24 bytes for each accumulate, which nothing counted | Fenced data lost | The pool ends well |
| Taking up a task of 4 million accumulates | Each page of receipts sorted all the rest | 59 s | 0.5 s, running it included |
| A pool failed after 1,024 give-backs a rank | Each abandoned a cell | `FERRY_ERR_TASK` | No limit |

Now a copy keeps one **tally** for each cell, and the cell's next task replaces it. That task's writes begin only when its claim is
durable, so nothing is forgotten on anybody's reading of anything. The sweep, its verb, the deposits and the paging are gone.
[The architecture](../docs/internals/architecture.md#pools-of-tasks) has the result.

**What is in a tally?** A rank's writes to one shard apply in order, so we first thought that one number would do. Partial sums spoil
that: part 7 may have gone to one and been lost, while part 8 went home and arrived. These were weighed on paper.

| Option | Why, or why not |
|---|---|
| Ranges of parts, or a bit for each | Hot and cold blocks alternate, so both grow with the task. A write would have to be refused for its receipt, and a rank has applied a local write before any lane sees it. |
| A fence after every 256 parts, and a bit for each since | A fixed size, but one call can have any number of parts, and cannot stop in the middle. |
| Only a task's first 256 parts may be diverted | A fixed size, but a long task would send its hot blocks home. |
| **The last part, and bits for a window of 256 that may be diverted** | 56 bytes. A fence between two calls moves the window. What lies beyond it goes home, where the last part says it all. |
| The tallies as bytes of a hidden segment | Repairs and allocation would come for free. But every write would have two ranges, and the number of threads would have to be known at the start. |

The price is a table that grows with the job's threads on every shard that they all write to, which over the whole job is their square.
By arithmetic it is 7 MiB on each of Halcyon's 256 nodes, beside 16 GiB of data and mirrors. We took that over any kind of sweep.
How it is counted changed later: see [room for tallies](#room-for-tallies).

**Does merging earn its deposits?** In Halcyon on 4 × 4 and 8 × 2, 2,038 and 432 accumulates were merged in runs of some 800,000 and
700,000 operations: partial sums have taken the hot blocks. So we dropped merging in pools ("Keep one tally for each cell in place of
receipts, sweeps and deposits, and let pools survive threads, breaks and give-backs"), and guessed that nothing else would notice. That
was wrong for a task that adds to one block again and again. But its receipts are consecutive, so one can stand for all, with no deposit.
Thousands of accumulates of 64 KiB a second into one block, on 2 × 2; three runs each on a crowded machine, in two sittings:

| Accumulates in a task | With deposits | No merging | With deposits, again | Merging within a task |
|--:|--:|--:|--:|--:|
| 5,000 | 117 to 306 | 38 to 44 | 227 to 314 | 137 to 199 |
| 16 | 126 to 162 | 36 to 48 | 84 to 112 | 82 to 116 |
| 1 | | | 21 to 25 | 22 to 27 |

**Does one node need its own store?** Yes, since logging its writes would cost each a copy and a lane's time. But there a task's writes
apply strictly in order, so the store is one word for each cell, which whoever takes up the task reads where it lies. Storing that word
is what makes a write count. So the lane no longer adopts or restores receipts, and a give-back sends nothing. The check for that order
takes a lock, and accumulates of 8 bytes on 1 × 2 ran at 3.5 to 3.6 million a second, against 3.6 to 4.7 before.

**Give-backs.** A task that is given back stays in its cell, and we still prefer that a meeting deals it to some rank. A rank that has
more than four runs the oldest again itself, and goes on with that cell. Doing so always would be simpler, but three threads that each
leave their loop would hand one task round until it counted as hopeless.

**Python.** A loop is now a generator, which CPython closes at `break` or an exception, and closing gives the task back. We had avoided
one for fear of a collective in a destructor, but giving back is none. An iterator that is kept in a variable is not closed, so the next
loop or collective raises.

**An inexact sum** was lost if another thread's fence took the warning and the rank then died. A test showed it. The pool now goes by a
count of such sums, which no fence resets. For an unfinished run, its repeat used to add zeros in place of the counted parts, to be
warned again. That missed a sum that had come back: 1 + 2^54 − 2^54 gave 0, and no warning. These were weighed on paper.

| Option | Why, or why not |
|---|---|
| Warn after every repeat into an exact sum | Halcyon would be warned after every crash, and could not tell a real overflow. |
| The repeat judges by its own terms | A small term can take a sum over the edge, and the next bring it back. |
| A bit in the cell's tally | No lane computes a rank's local write, and the rank cannot reach the tally. |
| **One flag for each copy, in its gate** | Any inexact sum warns the whole pool, so nobody need know which task it was. Whoever adds the terms sets it: a lane, a mirror or a local rank. A merged sum brings it in its receipt, a repair with the tallies, and a merge with the old copy's last writes. The zeros are gone. |

**A thread that exits** with a task gives it back. Its destructor only sets a flag that its siblings see, because another thread may be
ending the pool at that moment: Python's `join` returns before such destructors run.

**Halcyon** took the same processor time, in four alternating runs of 1.5 s. In µs an operation, before and after: 58.8 to 66.3 and
56.7 to 63.3 on 4 × 4; 74.4 to 89.0 and 77.6 to 83.7 on 8 × 2; 4.5 to 4.8 and 4.1 to 4.9 on 1 × 8. The machine had twice as much work
as cores, so its rates say little. The code is hardly shorter: what the sweep and the deposits took, the window and give-backs now take.

## Room for tallies

**The problem.** Receipts must count against a node's memory, and give `FERRY_ERR_NO_MEMORY` before they can end an agent. A copy counted
its tallies as they came, and kept them even if there was no room, since a write cannot be refused for its receipt. The only check was
that a rank looked at its own node. So a node that filled up during a pool, or whose table other nodes' threads enlarged, went beyond
`FERRY_MEMORY`. A new copy did not know that it would need the room. In a test, 293 threads all got tasks while another node had room
for the tallies of 292.

These were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| A full copy drops the receipt, and a repeat that needs it fails the pool | Tiny, and never a wrong sum. But one crash could then fail a pool that is promised to survive it. |
| A full copy puts the write off | Two tasks can each hold a tally where the other waits for one. And a mirror cannot put off what its primary has added. |
| A new thread asks every shard for room | Exact, but threads × shards messages when a program starts its threads. To let one ask for all needs a successor if it dies. |
| The program says how many threads it has | One more thing to get wrong, and give-backs need cells too. |
| **Each shard's part in the pool's segment is the room, and has no pages** | Whatever holds for a segment then holds for tallies: a mirror can refuse it, a repair earmarks it, and placement knows of it. |

The tallies come with that part and go with it. So the copy's own accounting, the rank's check of its node, the drop that took tallies
with it, and the message that made failed ranks' shards forget the last pool are gone. The host now gives those shards their parts.
Recording and reading a receipt did not change, and do not depend on the room: a mistake in it could cost memory, but not a sum.

The price is that the room is for the most threads that a pool allows, and not for those that come. We first let it take a quarter of what a
node had left. But that is the room in which a dead node's shards get their new mirrors, and a refused thread is the lesser harm. So it is
a sixteenth. To begin and end an empty pool on 4 × 2 took 2.3 to 4.2 ms before and 2.0 to 3.6 ms after, in four alternating runs on a
crowded machine.

**The true size.** Halcyon, with 32 claims for each rank and no memory limit. Each copy printed its table as the pool ended; these are means.
A table of 256 tallies takes 16,048 bytes of the C library's heap, one of 4,096 takes 240,128, and the largest, of 69,632, takes 4,125,696.
That is why 64 bytes are set aside for a tally of 56.

| Nodes × ranks | Tallies in a copy | Ever written | Of the last round of claims (most) | Real memory, a node | Set aside, a node |
|---|--:|--:|--:|--:|--:|
| 4 × 16 | 64 | 61 | 12 (22) | 0.1 MiB | 128 MiB |
| 16 × 16 | 255 | 162 | 13 (38) | 0.5 MiB | 129 MiB |
| 256 × 16, by arithmetic | 4,096 | | | 7.3 MiB | 136 MiB |

The room is not taken from the machine. Without `FERRY_MEMORY`, what covers the real memory is the slack that every allocation leaves there,
a 32nd of the machine and 64 MiB, as for the agent's other tables.

**Tallies still grow as threads × shards.** The fourth column shows that Halcyon needs about 13 in a copy, at both sizes. The rest
are of finished tasks, and could be dropped: on the word of a rank that has read the cells through its agent, or by a message from each
finished task to each shard that it wrote. We built neither. All tasks in hand may write to one shard, and nobody knows beforehand to which. So
as long as no write can be refused, every shard needs room for all of them, and a sweep would lower the real memory but not what is set aside.
It would save 7 MiB a node beside Halcyon's 16 GiB, and bring back the kind of mechanism that once counted a task twice. A fixed table needs
more: a full shard would have to move a tally into its task's cell, durably, while the write waits. [That was built later](room-for-tallies.md).

## How it is checked

- `ferry-sim --pools` runs the shipped library, with threads, under all the simulator's faults. It catches a repair without tallies
  and a window that moves without a fence ([at which seeds](simulator.md#the-shipped-library-with-threads)). It missed parts that are diverted beyond the window in 5,000 seeds,
  since its calls are small. `tests/behaviour/pools.cpp` catches that.
- After each `ferry_tasks_next`, it demands that no copy has more tallies than its part has room for.
- From seed 1,000,000 on, its pools also leave the exact range, and must warn ([what that catches](reviews.md#pools-a-fourth-time)).
- `model/pool.pml` holds in 384,901 states, and fails without any one of six safeguards. It has tallies, but no window.
- `tests/faults/pools.cpp` kills real ranks inside a local accumulate, in a repeated run, during the fold and at random.

## What is not done

- A pool with an unmirrored output runs no task twice. A dead node takes that output with it anyway, but a single dead rank
  need not have been fatal.
- In C and Fortran nothing can notice a `break`. A thread that lives on must give its task back, or its siblings wait for it.
  So must a Python thread that keeps its iterator.
- On one node, the threads of a rank make their tasks' accumulates one at a time, since they share one record.
