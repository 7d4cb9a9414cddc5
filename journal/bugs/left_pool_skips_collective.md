# A Python collective was skipped after a pool that was left

**How it showed.** One rank leaves a pool's loop by `break`, and the pool meets lost memory. The other ranks get `Lost` from their loops, catch it, and
go on to a collective. On the first rank that raised `Lost` too, which says that it was carried out. It was not, so this rank was one call behind:
its next allreduce was combined with the others' previous one, and the job ended with `ArgumentError`.

**Cause.** A pool that was left is ended by the next collective. If that end gave `Lost`, the exception took the place of the collective.

**Fix.** The loss is postponed, as an inexact sum is, and so is raised once the collective is done. A save is refused on every rank, and raises the loss on this one.

**Test.** `Bindings.PythonLossInALeftPool`. `Bindings.PythonLossInALeftPoolBeforeASave` shows that the postponed loss lets no save through.

**Cost.** One more save may be refused. If the next collective begins a pool, the loss is raised at the end of that.

**Attack.** A reviewer who did not write it had one rank leave the pool and another run it out, with a lost put or a lost output. Each of 18 calls came next, among them
allocations, fills, saves, loads, a second pool and `finalize`. Both ranks heard of the loss once and stayed in step, and no save got through before that.
