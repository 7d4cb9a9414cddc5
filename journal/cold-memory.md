# Allocating on cold memory

**Problem.** On a fresh virtual machine the host must find each page when it is first touched. Allocating 16 GiB a node took
19 to 29 s on machines of 8 cores. One process touched that much in 47 s, and eight in 8.5. So the cost is per thread, and ferry
used two: its lanes, 4 MiB at a step.

## Options

| Who takes the pages | What it would need | |
|---|---|---|
| The ranks, which are idle meanwhile | Another round, so that they know where the mirrors lie. Mappings of memory that they never use. A guard against a paused rank that touches a place which has been given away since. A node with one rank would gain nothing | not built |
| Threads that run ahead of the lanes | A queue, a way to cancel when the segment is dropped, and a second place that checks for shortage | not built |
| Threads to which a lane hands the step, and goes on | A write that is neither done nor refused, in the primary and in the mirror's log | not built |
| **Threads that share one larger step with the lane** | One function, `reserve_pages_in_parallel` | chosen |

A small program tried the last one, with the same system calls. It took 2 GiB of a memory file on 8 cores of a busy virtual machine
whose free huge pages were cold. Seconds, in two runs:

| Design | |
|---|--:|
| Two lanes, as it was | 4.48, 4.18 |
| Eight threads that never wait for each other, which the first three options could at best reach | 2.06, 1.94 |
| Two lanes, each with steps of 16 MiB on 4 threads | 2.28, 2.46 |
| **The same, with one `MADV_COLLAPSE` for each thread's 4 MiB, and not for each huge page** | **2.04, 2.11** |
| Steps of 16 MiB on 8 threads | 2.63, 2.88 |
| Steps of 32 MiB on 8 threads, with one collapse each | 1.95, 2.32 |

So waiting for the slowest thread of a step costs next to nothing, and the simplest design loses nothing to the others.

## The choice

- A step is 4 MiB for each core that falls to a lane, up to 64 MiB. The lane takes one share itself. **It still waits for the step,**
  but no longer than for one share, as long as the cores are free. Nodes that share a machine divide its cores.
- The threads end with the step, so there is no pool. A reservation of up to 4 MiB starts none, and if none can be started the lane
  does it all.
- Shortage is found where it was, and is still the result of the write. The check now also counts what other lanes are about to take.

On the same machine, with 16 ranks and 8 cores a node, `ferry_alloc` took these seconds in three alternating runs. The pages were
probably warm, except in the first.

| | `d9f0e9b` | Now |
|---|--:|--:|
| Two nodes, 2 GiB each with the mirrors | 4.57, 1.24, 1.24 | 0.87, 0.67, 0.81 |
| One node, 2 GiB | 0.43, 0.42, 0.51 | 0.26, 0.25, 0.28 |

## Wrong guesses, and what is left

- We expected more threads than cores to hide the slow ones. With a huge page each they were slower.
- Eight threads that touched private memory took only 0.3 to 0.4 s in that program. Probably they were given small pages that had
  been used before, while whole huge pages had gone back to the host. On a machine that is only partly cold, ferry may therefore
  stay well behind such processes.
- The cache, as it grows, still takes its pages on one thread. A repair [no longer does](leaving.md#on-real-machines).

## On real machines

On 32 fresh machines an allocation took 1.65 times as long as eight processes took on 32 others, where the goal is 1.3. So we tried the designs again on
two such machines, each taking 8 GiB after 16 s of rest, in which the host takes free pages back.

| Seconds | One machine | The other |
|---|---|---|
| Eight processes touch private memory | 4.06 (first), 2.89 | 3.15, 2.85 |
| `ferry_alloc`, one node, so without mirrors | 3.46, 3.03 | 4.32 (first), 2.77 |
| Eight threads, in steps of 32 MiB | 3.00 | 2.96, 2.75 |
| In steps of 128 MiB | 3.02 | 2.43 |
| Eight threads that never wait for each other | 1.81, 1.99 | 2.38 |

So one node alone is level with the eight processes. Waiting for a step's slowest thread does cost a third here, against what we found above, and larger steps
hardly help. In a job, each step also waits for its mirror's, and the allocation ends with the slowest machine, while we compared it with the median one.
Threads that run ahead would win back that third, at the price of the queue and the cancelling named above. They were not built into the agent.
