# Entry points: what a program says to get its ranks back

## The problem

A replacement machine brought memory and no workers. After four of five machines had been replaced, a step took 2.5 s in place of
0.6, and the job ended with its last first-day machine. A new process can take the vacant rank. But it starts at `main`, and the
others are an hour into a pool. It lacks three things: the segments, the program's variables, and its place in the order of collectives.

Two kinds of program had to be served. One has steps with a long pool each, and must take a newcomer into the open pool within seconds.
The other has only steps and barriers.

## The forms that were weighed

Only the chosen one was built. The others lost on paper, each to a program that can be written in a few lines.

| Form | Why it lost |
|---|---|
| No calls: log the outcomes of all collectives, and let the newcomer replay from `main` with its writes suppressed | A replay repeats all local computation, and its gets see today's memory, so it may branch otherwise. The log grows for as long as the job runs. |
| A callback that runs one task, which newcomers call as plain workers | Newcomers never carry the program on, so the job still ends with its last first-day rank. It does nothing for steps and barriers. |
| One call whose state goes in on members and comes out on newcomers | It is the shortest in C. But the loop's counter changes in the middle of the loop, which Fortran forbids and Python cannot do. Set-up must be skipped before that call anyway, so a second one is needed. |
| Every save is an entry point | It needs a shared disk, and a save is refused during a phase. Programs that never asked would be started again. |
| Segments with names, which `ferry_alloc` finds again | The fill that follows an allocation would run again, over live data. |
| **`ferry_admit` like `ferry_save_all`, and `ferry_catch_up` like `ferry_saved_open`** | Chosen. A program that resumes from saves changes one line and adds one. |

`ferry_is_newcomer` came from writing Halcyon's loop. A step clears its output before the pool, and a newcomer must not.
Barriers, and seals that change nothing, return at once for a newcomer because they follow nearly every restore. Without that the same
lines could not serve both.

## Where a newcomer gets in

The first design was all in the library. A newcomer knocked in a word of mirrored memory and then read whether a pool was open; the first survivor
shut that door, read the knocks, and repeated an admitting round until all were in. Its purpose was one invariant: *whoever has been given the
state is waited for*. Otherwise the pool can end, and its segments be freed, between the newcomer's `ferry_catch_up` and its first claim.
The collectives' own door gives the same invariant with no polling, so the knocks were never built.

The record has every segment, not only the named ones, since the choice of the next slot depends on them all. Only a group's members know its
segments, so an entry point gathers those in extra rounds. A group with no member left is dropped: an older record of it could miss a phase that
began later, and with it fenced sums.

A job that lacks no rank skips the record and the door, so its entry point is one round. On a busy machine, with 4 nodes of 4 ranks,
it took 159 µs beside a barrier's 131 in one run.

## What could have given a wrong answer

- **A write between the entry point and the pool.** `admit; clear my part; tasks_begin` is a natural order, and a newcomer would clear an hour's sums.
  Refusing that on the first day would forbid a right program. So such a write keeps the pool shut, and newcomers come at the next step.
  A newcomer's own write before it has caught up fails it. Dropping the write silently was rejected: an atomic has no value to give.
- **A newcomer's store through `ferry_pointer`.** `pointer; clear my part; loop` cleared the job's live data, and nothing said so. At first the manual only warned of it.
  Refusing the pointer takes one line and gives a clear message, but would keep every newcomer out of a right program that takes its pointer before the loop.
  A private mapping would drop the stores in silence, and a checksum would find them too late. So the newcomer's mapping of that part is read-only until its
  entry point, and such a store ends it with SIGSEGV. `Entry.early_store.rank` and `Entry.PythonShares` test it.
- **A rank that is refilled before the program has heard of its death.** A program that redoes the work of the ranks that `ferry_rank_failed` names
  would find none. So an entry point that has such news lets nobody in. The first idea, to keep the news for the next collective so that
  `ferry_admit` changes nothing in a program's logic, has exactly this fault.
- **A newcomer that counts itself before the others do.** Within its first pool `ferry_rank_failed` is true even of itself. That is odd, but any list of survivors
  that it makes is then the same as the others'.
- **A save that the job never saw.** Each process remembers that it found no save in a folder, and refuses to replace one that appears later. Once all had been
  replaced, nobody remembered. The record carries that memory.
- **A mutex.** Its word had no free bits. Hashing the incarnation into the segment's tag would make a waiter that has not heard of a newcomer take its word for
  a saved copy, and steal a live mutex. The incarnation is added to the tag, so it can be read back. A copied word is then mistaken for a live one with odds
  of 65 in 2^24 rather than 1, only in jobs with entry points, and that gives a timeout and no second holder.
- **Partial sums of exact numbers.** Each rank may put a share of half the range there, and a newcomer cannot know what its predecessor has spent.
  Sending all of its terms home would end the relief of hot blocks once every machine has been replaced. Newcomers get 1/2, 1/6, 1/12 ... of a share. That seemed to add up to one more for each
  rank, but the series runs over the job's failures. So all successors together get less than the block's own node leaves unspent (`range_shares.h`).

A newcomer that is turned away hangs up on its agent at once. At first it only refused its own later calls, and the others waited for as long as its process stayed.

A program with pools, a group, a mutex, allocations and saves was run 50 times while its ranks killed themselves at random moments, some within
3 ms of their start. 665 newcomers joined, and no sum, lock or count of survivors was wrong.

## Halcyon

Its rate is operations over the time in pools. A newcomer's own clock has seen only a part of that time, so a job whose first ranks had all gone would have
claimed too high a rate, and `--seconds` would have begun anew. The state has the time of day at which the pool began. That costs one reduction an iteration,
outside the timed part.

The first run on a job that grew failed in its second iteration: late ranks hold no blocks, and cleared a part of size 0.

## What is left

- Between a pool's end and the next entry point some rank that was there must live. A second record at the pool's end would not help, since nothing says
  how far the program had come.
- A rank that was away during an allocation never gets a part of that segment.
- A newcomer keeps its own copy of each long table of sizes, where first-day ranks share one for each node.
