# A barrier waited for a stopped rank for good

**How it showed.** N19. A barrier waited for a stopped rank for as long as it was stopped, with no error and no message. So did the other
collectives, saves, and `ferry_tasks_next`.

**Cause.** A collective cannot be left once it is entered, and nobody looked at the ranks that had not come.

**The first fix.** An agent now names a rank of its own that has been stopped for `FERRY_TIMEOUT`, and a neighbour that has been silent for
as long (`agent/absences.h`). A rank that only computes, or whose control group is frozen, is not named; `ferry status` shows who awaits it.

There was still no error, since each way to give one seemed to do more harm than the wait:

- A rank that withdraws must know that the round has not finished without it. The root may be the node that is paused, so that takes as
  long as the wait itself.
- A rank that returns "still in it, call again" needs no answer. But the call is then half made: a segment is neither free nor usable, and a
  save may yet replace the last one. Any other call before the repeat would have to be refused. And a program that does not repeat its
  barriers would go past one, and read what is not yet written. The pause would then cost a right answer.
- Taking the rank for failed loses its work because of a pause.

**Fix.** The third, but only after `FERRY_GIVE_UP`. A paused node loses its ranks far sooner. [The design](../one-deadline.md) also covers nodes that are unreachable.

**Test.** `faults.StoppedRank.IsNamed`, `faults.StoppedNode.IsNamed`, `stories.barrier_waits_for_paused_rank` and `stories.collective_waits_for_unreachable_node`.

**Cost.** An agent reads each rank's state from `/proc` four times in every timeout. Speed was not measured.
