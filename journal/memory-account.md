# One account for a machine's memory

## The problem

Memory was promised when it was first touched, and six claims took room from each other: the slack and its two halves, the room that segments
left for bounce buffers, the buffers' grants and their stretch, the agents' queues, the cache, and the copies' earmarks. Each had its own rule, and
none ever gave anything back. We knew from a chain of bugs in which each fix made the next:
[buffers overfilled a machine](bugs/bounce_buffers_overfill_machine.md), [room for them refused repairs](bugs/silent_node_keeps_room_from_repairs.md),
[too few blocked healthy nodes](bugs/cramped_buffers_block_healthy_nodes.md), and [the least ones still overfilled](bugs/crowded_machine_overfills.md).

## The rule

`memory/node/surplus.h` has it. The kernel's figure is the only account.

| | What | When it is taken | When it goes back |
|---|---|---|---|
| Taken | 1 MiB of bounce buffers, the ops and the undo record of each rank: 1.5 MiB. Segments and copies | Before the node joins, or the job is refused | When freed |
| Surplus | Further buffers, the cache | While `may_borrow` says so | On a recall |
| Slack | A thirty-second and 64 MiB | The agents' queues fit themselves into it | |

A recall is one flag. An allocation raises it, and so do a copy that is being filled, a decline by any node of the same machine, and an agent that
finds the slack touched. The lanes then free a step at a time. Surplus counts in the room that a node announces.

The agent discards a rank's idle buffers itself, since a rank that computes would never look. That costs the rank two atomic operations on its own cache
line for each burst of large ops. The cache's lines are emptied under the version that readers check anyway.

## What we tried

All figures are from made-up control groups of 1 GiB with 96 ranks. No real group was filled.

| Option | Result |
|---|---|
| Take all that a rank could use unasked, 2.25 MiB | [Starved repairs](bugs/crowded_machine_overfills.md), when it was tried before. The lendable page can be forfeited, which doubled the need. The least buffers now lie beyond it |
| Each rank takes its own in `ferry_init` | A test caught it: rank 0 was running, and had filled the group, before rank 2 had joined. The agent takes it, with `fallocate`, which maps and clears nothing |
| Take 1.5 MiB, and count it as used | **Starved the repair again** (the commit "Take the least bounce buffers at the start"). 528 MiB of segments stood at 817 MiB, and the silent node's 132 MiB did not fit below 928. We had guessed that it would, by 12 MiB |
| The same, and copies may take the half of the slack that was meant for buffers | Chosen. The schedule loses nothing, and peaks at 940 MiB, against 776 before |
| Touch the agents' queues at the start too | Not built. Their least is 240 MiB for those ranks, so that schedule could not even allocate. Touched private memory also makes the agent the kernel's first victim: 44 MiB against 6 for 16 ranks. They are checked at the start, and not taken |
| Hold their room as ballast in the node's file | Not built. The agent cannot tell when `malloc` touches a new page, so it would free the ballast when the machine is full, to whoever fills it |
| Recall the shelf of old copies too | Not built. A copy that comes back from the shelf needs no room. Once freed it would have to find it again, on a machine that is full |
| A recall that stands until the rank's ops are done | One stuck op kept the rank cramped for a whole pause, though the room had come back. The rank now cancels it once it may borrow again |

In a pause on a full machine, files and queues together grew by 33 to 43 MiB in three runs, against 147 in one run before. The slack is 96.

**The price.** Memory that is taken early is kept from repairs. The slack makes up for two thirds of it where each rank has 64 MiB of the machine. With 96
ranks in 1 GiB, repairs have 96 MiB less than before, and the `Room` line of `ferry status` says so. For 4,096 ranks on 125 GiB, 6 GiB are taken at the start, and
segments gain the 7 GiB that they used to leave for buffers. Their start needs 17 GiB free.

## Few buffers, and a paused node

The stretch into the slack is gone. Instead a cramped pool keeps its last two words for ops that are unlikely to wait for the paused node: gets from a shard that has
just answered, and writes to one whose mirror has no write of this rank under way. Two paused nodes can still fill those.

## The agent as a victim

The kernel counts mapped pages of the node's file as the agent's size. So the agent drops its page tables when its last rank has gone, and four times a second while half
of the slack is. With 64 MiB of segments it went from 70 MiB to 6.1. Of that, 5.5 MiB is code, which a kernel without memory has dropped by then.
A healthy job never pays for it. Dropping them always would cost a fault for each page that the agent serves.

## What it costs

On a busy machine of 32 cores, old and new in turn. The new side has other changes of the same day too.

| | Before | After |
|---|---|---|
| Halcyon on 4 × 8, 262,144 tasks, whole run | 3.81, 2.91, 2.80, 2.50 s | 3.34, 2.88, 2.82, 3.59 s |
| Its processor time | 59, 51, 52, 50 s | 52, 50, 52, 51 s |
| A trivial job on 64 × 16, start to end | 0.78, 0.83, 0.84 s | 1.09, 1.02, 1.02 s |
| Halcyon's processor time for each op, once the slack is touched | 58, 61 µs | 88, 80 µs, as the cache has gone |
| The same beyond half of the slack, where page tables are dropped too | 64 µs | 84, 85 µs |

So dropping page tables is lost in the noise, with huge pages. Small pages were not measured. On a full machine both versions stall once for about 0.5 s, and we have not looked why.

## What is still outside

The lanes' receive buffers and whatever `malloc` keeps are part of the queues. They are bounded by what was free when they grew, and are not recalled.

## What a review tried

| Attempt | Result |
|---|---|
| A preloaded thread in every agent raises the recall flag every 50 µs to 25 ms, under the tests of crashes, pauses, repairs, drains, direct gets, lent replies, packing, `mlockall`, Global Arrays and the history check | No wrong byte, loss or hang in 194 runs of tests, nor in 58 with ThreadSanitizer and 58 with AddressSanitizer. Two failed as they should: one expects hits of the cache, and one expects room for a get of 1 MiB from a paused node |
| Three processes read and fill one cache, while a fourth recalls it, stops them and kills them | 13,912 recalls, 38 kills and 126,916 hits, none wrong |
| Two lanes recall a pool whose ops are checked as they end | Held. It is `BuffersUnderRecalls.KeepTheirBytes` |
| Fifteen tight limits, each with the old and the new version | All alike but one: 12 nodes in a group of 256 MiB are refused. They ask for 187 MiB, of which 168 are the agents' least queues |
| 200 segments of 16 MiB made and freed, with room and near the slack | 2.0 to 4.1 s, against 2.9 to 4.6 before. The machine was overloaded, so that shows only that nothing collapses |

Discarding is safe for the reason that reusing is: a buffer is the rank's again once its op is done, and a line is read under its version.
What went wrong was coming back, and waking up: [the cache stayed empty](bugs/refused_allocation_ends_cache.md), [a polling lane missed the flag](bugs/polling_lane_misses_recall.md),
[an empty agent was refused](bugs/empty_agent_needs_ranks_memory.md), and [a large pool refused its first op](bugs/cramped_large_pool_refuses_first_op.md).

We guessed that a copy which never fits would stop all borrowing for good. It does not: an unprotected shard is not at risk, so the flag is cleared.

These were left, and come from reading:

- The start of 64 × 16 is slower because it takes 1.5 GiB in small pages, which is the rule itself. A machine with one node of 16 ranks takes 24 MiB.
- An op that is done holds its buffer until its rank next calls the library. A rank that computes right after a put keeps its further buffers that long.
- An allocation waits 200 ms for the surplus of other nodes of its machine, and a group's allocation does not recall that of nodes outside the group.
