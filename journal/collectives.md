# Collectives at MPI's speed

**Problem.** [The table of calls](call-times.md) had a barrier at 3 to 5 times MPI's time, a large allreduce at 3 to 5, and making and freeing 1 MiB a rank
at 25. Programs built broadcasts and allgathers from reductions, and groups had no collectives but allocation. In `libarmci` each array of a group was a
segment, so a job ended at the 4,096th.

## Figures

A quiet virtual machine of 32 cores (AMD EPYC), 4 nodes of 4 ranks, `ferry bench calls` against Open MPI 4.1.4. Microseconds: the median of three runs,
and the worst. "Large" is 1.1 MiB. Commit `31f05daf` has the switches that leave out each change, and the script `trials`. "Before" is `9243b656`, run by turns with it.

| | Before | All three changes | Without polling | Without slices and warm blocks | MPI |
|---|--:|--:|--:|--:|--:|
| Barrier | 155 (187) | 60 (70) | 134 (154) | | 53 |
| Allreduce, small | 167 (178) | 62 (65) | 161 (179) | 65 (69) | 55 |
| Allreduce, large | 6,180 (6,680) | 4,580 (4,750) | 5,690 (6,100) | 4,280 (4,960) | 2,230 |
| Broadcast, large | | 2,210 (2,280) | | 3,390 (3,580) | 1,420 |
| Allgather, large | | 1,000 (1,450) | | 3,340 (3,840) | 1,090 |
| Allocate and free, small | 2,860 (3,310) | 464 (471) | 1,280 (1,870) | 2,700 (2,900) | 373 |
| Allocate and free, large | 13,000 (13,800) | 2,120 (2,160) | 2,860 (2,940) | 11,900 (12,400) | 506 |

A second run, of `fda00406`, which has the last changes to slices:

| | Small | MPI | Large | MPI | Large, `FERRY_SPIN=8ms` | `--large-kib 8192` | MPI |
|---|--:|--:|--:|--:|--:|--:|--:|
| Barrier | 67 (67) | 61 | | | | | |
| Allreduce | 69 (72) | 61 | 4,170 (5,140) | 2,210 | 3,520 (3,570) | 30,500 (30,800) | 18,400 |
| Broadcast | 68 (75) | 34 | 4,630 (4,680) | 1,650 | 1,890 (2,290) | 20,600 (22,000) | 11,100 |
| Allgather | 67 (73) | 62 | 2,650 (2,870) | 1,240 | 880 (1,120) | 9,300 (9,540) | 8,960 |
| Allocate and free | 470 (526) | 411 | 2,210 (2,490) | 549 | 1,130 (1,180) | | |
| In halves: barrier | 91 (92) | 53 | | | | | |
| Allreduce | 84 (91) | 55 | 4,100 (4,160) | 2,270 | | | |
| Broadcast | 84 (91) | 28 | 3,310 (3,570) | 2,930 | | | |
| Allgather | 89 (91) | 55 | 2,340 (2,390) | 1,070 | | | |
| Allocate and free | 626 (654) | 368 | 1,960 (2,390) | 451 | | | |

The goal was 1.5 times MPI. Small calls of the whole job meet it, but for the broadcast. **Most large calls, and most of groups, miss it.** The large rows have two states:
the allgather took 956 µs in one of these runs, as in the first table. With longer polling they stay in the quick one. Our guess, not confirmed, is that long waits make
[the crew](crew.md) stop polling and share one thread, which keeps the waits long. That is the next thing to mend.

An empty phase still takes 2.2 ms, and a pool of 7 tasks 11 ms. Neither was profiled. Python's `a + b` on small arrays took 1.1 ms.

## A round

**The floor** is two messages in a row, up and down. The root sends three, and a child answers before it arrives again. At 8 µs a packet that comes to
about 50 µs. The rest was wake-ups: of the conductor by a rank, of the root, of the child, and of the root again.

So the conductor polls for `FERRY_SPIN` after a rank has brought it a collective, by [the rule of ranks and lanes](polling-by-measure.md). It does not poll between machines
that are far apart, or where waits have been long. [An earlier trial](armci.md) had dropped this, since allocation gained nothing. Page faults had hidden the gain.

We expected to have to remove the root's wait for a second holder, or to let the top nodes exchange directly. Neither was built: in a loop the
acknowledgement overlaps the next arrival, and an exchange needs a second hop too before two nodes hold an outcome. So the protocol, and its Spin model, are as they were.

## Broadcast and allgather

One new way to combine serves both: a round *joins* parcels, each of which names its offset. An or of zeros would have needed no change to the agent, but every node would have
sent the whole result up the tree.

- **A dead root gives `FERRY_ERR_LOST`.** `FERRY_ERR_RANKS_FAILED` says that results are valid, and programs pass over it. They would have computed on their old buffers.
- **A dead member's block is zeros,** even if some rounds had carried parts of it. That matches a reduction, and needs no second try.
- **A group is a list, not a handle,** as in `ferry_alloc_group`. A newcomer then has nothing to take over.
- **A small broadcast costs a barrier.** MPI's root does not wait, so its broadcasts overlap, and take half as long. One outcome for all survivors, and an error on every rank
  for one rank's mistake, both need the way up.

## Long vectors

In the tree a conductor adds, copies and sends everything in one thread, and a parent's link carries the vector eight times each way. Instead, ranks lay
their vectors out in unmirrored memory, and fetch and reduce *slices* of them with ordinary gets: within a node, then among 8 nodes, 64, and so on, and down
again. A link carries about twice the vector, which a test checks at 16 nodes, and a rank asks some 16 others at each level. Empty rounds between the steps decide everything. At any
trouble all ranks give up, and use the tree. The order of a sum then differs, and so may its last bits.

**The floor** for the large allreduce is 6.6 MiB through TCP, which at 0.3 µs a KiB is 0.13 ms for each of 16 ranks, five rounds of 0.06 ms, and five passes over each rank's
vector. We guessed 0.9 ms in all. That was far out: the passes are 90 MiB in all, which no cache holds, and most read what another core has just written.

**The first version gained nothing on the allreduce at 4×4,** as the table shows. It took its copies from `malloc` in each call, and GCC 12 had made a loop of 16 bytes
of one `std::ranges::copy`, which took longer than all the adding. With both mended it went from 4,580 to 4,170 µs, which is within the spread of the runs.

**Where slices lose.** They take five to seven rounds, however short the vector. On 32 cores at a load of 109, where any round took milliseconds, 300 KB on 16×4 took 52 ms against the
tree's 15, and 1.1 MiB 76 against 54. We kept them, since on a network the tree's eight copies on one link cost more. That was not measured on real links.

They also take 4 MiB of shared memory a rank, only while sixteen times that is free, and give it up when an allocation is refused or leaves less than half as much. A rank keeps up to 6 MiB of private buffers.

## Allocation

Nearly all the time went to the kernel: punching out small pages, which interrupts every process that has them mapped, and faulting them in again. Blocks of under 2 MiB now stay on the heap's
shelf, up to 8 MiB a rank, and are zeroed for the next allocation of their size. The shelf already gives way to allocations and repairs. A cache of whole segments in the library
would have saved two more messages, but each rank would have had to agree on it, and newcomers to inherit it.

Populating pages that are there took three times as long as zeroing them (29% of the profile against 9%), so `mincore` is asked first.

What is left at 1.1 MiB is zeroing. ferry clears two copies, 36 MiB in all, the mirror's after the primary's, in the agents' threads. A profile on a busy machine found all of a node's on one thread.
MPI's ranks each clear their own one copy, in their own cache. A group's allocation also has one more round, to agree on a slot.

## `libarmci`

**Its collectives stay on MPI.** Short ones are level with MPI as they are (a barrier takes 55 µs), and MPI must make progress during them. For long ones we tried a meeting and then ferry's
call (`4b27968c`). A large reduction took 4,580 µs against 3,940, and a broadcast 4,460 against 1,600. That was with the first version of slices, and probably in their slow state.

**Groups have slabs too.** Raising ferry's own limit to Global Arrays' 32,768 would have made each gate 1.5 MiB, and still have cost a page and three rounds an array.
Each set of members now has its own [slabs](slabs.md). A group keeps no empty one, since it may never meet again. Once a set has 1,024 arrays outside slabs, the slabs may outgrow their
share of the memory, so that the world's arrays cannot reach the limit either.
