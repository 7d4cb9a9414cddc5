# Slow ranks rest

**The problem.** Sixteen ranks behind a slow link each hold a task that takes sixteen times as long as it would alone. The pool ends when the last of them does. Their gets also
fill the link that the others' sums must cross, and the slow node then gets a full share of the fold.

## What is usual, and whose fault it is

| Question | Chosen | What lost, and why |
|---|---|---|
| How long does a claim usually take? | The counter says so. Between two claims of a thread it advances by the number of threads in the job, times how much slower than they that thread is. | The model's fixed 0.5 s: on the rig every claim takes 0.9 s. Figures in the pongs: more messages, and only from partners. |
| Is the task long, or the node slow? | The share of the claim that went in waits of 10 ms or more for a transfer | Processor time: a task that waits for a disk or a GPU would pass for slow. All waits: so would a large task on a healthy link. |
| Who rests? | Whoever finishes a task while enough others of its node are at work | The ranks with the highest numbers: none would work if the lowest had died, stopped or left the loop. |
| How many? | At once as many as the excess calls for, and one fewer for each quick claim | One more for each slow claim, as in the model. The first slow claims all end together, after many seconds. Not tried. |
| Where does a rank rest? | Before it is given a cell, holding none | With its finished task in the cell: its death would have that run again. |

A starved processor shows in the same way, since the node's agent is starved too. If the tasks compute, fewer ranks would only do less, so nobody rests.

Resting is advice. A rank that wakes always claims again before it attends a meeting, so no state in shared memory can leave a task undone. And a rest ends once the node has made no claim for eight
times as long as its last took, which covers a rank at work that is paused or has left the loop. It was four until [sums stopped waiting for their slots](round-trips-of-a-claim.md), which made some claims far shorter than others.
A simulated story then failed by one seed. Over 60 seeds, a rest of the slow node lapsed ten times with four, four times if the time was never shortened, and never with eight.

**A quick claim** takes at most 1.5 times the usual. At first it was any that was not slow, so a node with a tenth of a link crept back to between six and nine ranks, whose claims the end then waited for, some 2 s.
That change was measured only together with [another](uneven-machines.md#the-second-round), and has no test of its own.

**One stall must not count.** All ranks of a node meet a stall together, which makes three slow claims in a row. That costs little where tasks are short. Where they compute for over half a second,
a claim counts only if the same thread's last one was slow too.

**The fold.** Its first round has a flag for "some node is slow", and only then does another round say which. Only their sets are dealt out again, since the others' twins lie on the nodes that fold them.
A slow node's partial sums must still be read, and some twins still lie there.

**Halcyon's clock.** Halcyon looked at `--seconds` only between claims, which a resting rank cannot do. Each would have run one more claim over the slow link. So a thread now calls `ferry_tasks_stop`
at the deadline. The tasks are the same, and no rank claims after the deadline, as before.

## What it gains

Halcyon for 8 s on the rig, with 8 machines of 16 ranks at 200 Mbit/s, on three cores of a busy host. Fences park, and the slow machine keeps its shards. One build took turns with resting on and off, and every run verified.

| | Operations/s without | With | The fold without, ms | With |
|---|---|---|---|---|
| One link has 60 Mbit/s | 2,612; 2,665 | **2,948; 2,810** | 548; 588 | 349; 364 |
| Even links | 6,276; 6,135 | 6,231; 6,179 | 649; 742 | 762; 735 |

Half of each uneven run is the wait for the sums that the slow machine must still take in, which only a move of its shards can end. A starved machine, and pools of long tasks, were not measured on the rig.

## Tests

`SlowNodeInAPool` runs the library in the simulator: a node rests, recovers, loses the rank at work, computes for long, and meets one stall. Its fold test first passed with the slow node's sets left out,
since the simulator healed the links before the pool ended. For one trial half of all nodes were called slow in 1,500 random pools with faults, and every sum was right.

## The review

Somebody who had not written it found no hang, no task left undone and no set folded twice or never.

- **Rests by lot.** In a trial build two claims of three left one rank of their node at work, for one to five leases, and each rank called its node slow at the fold by a lot of its own. 3,700 random jobs with threads, faults
  and running ahead then had some 30,000 rests, and every sum was right. Those pools have no newcomers. By the code, one only resets the advice, and rests only once it has run what it inherited.
- **The fold.** A rank reads its node's state once, and the shares follow from the union that a round has agreed on. So ranks of one node may disagree, and a node may recover between rounds.
- **Tasks that wait for each other** can lose the time of one rest, since only claims prolong it. That was read, and not tried.
- **One defect.** A resting rank did not [keep MPI moving](bugs/mpi_send_hangs_in_ferry_barrier.md), so a rank that waited for its message stood still for the whole rest. Both of a pool's waits now share one nap,
  which probes without the pool's lock. `KeepsTheMessagesOfRestingRanksMoving` fails without that.
- **Halcyon's thread** is joined before the pool ends, and `ferry_tasks_stop` takes the pool's lock. It only takes claims away, so it can flatter no count of tasks. It does shorten the tail of an uneven run,
  as the figures above intend: a program that looks at its clock between tasks gains less.
