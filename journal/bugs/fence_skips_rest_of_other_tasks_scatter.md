# Another thread's fence, or one after a give-back, passed the rest of a scatter

**Found by** reading, after [the same with an unlock](unlock_skips_rest_of_tasks_scatter.md). An independent test then showed both. No release has them.

**How it showed.** Heirs read 86, 86 and 85 with `FERRY_OK`, where 86 had been fenced.

**Cause.** A fence covers its rank, but the rest belonged to one thread, and went with its task.

**Fix.** In a program with entry points, the rest belongs to the rank. Any thread takes it and adds it before a write or a flush, one thread at a time.
A task that is given back, or whose thread exits, keeps its worker until then. The rank adds such a rest before it takes another task or meets the others.
Without entry points nobody can read the output meanwhile, so nothing has changed there.

| Option, on paper | Why not |
|---|---|
| Other threads wait for the owner | An owner that joins the fencing thread never comes. |
| Drop the rest, and refuse heirs by a bit in the cell | A give-back waits only briefly, so the next fence would have to make that bit durable. That is as much code, for less. |

**Cost.** While a rest is stuck in such a program, all of its rank's flushes time out, and its writes outside outputs are refused, whatever their target. Before, that held for one thread.
Each write reads a shared counter in place of a thread-local word.

**Test.** `stories.fence_skips_rest_of_other_tasks_scatter`.

**Also open, by reading.** If a target is lost in the middle of a rest, the remaining shares are dropped, and only the pool's end says so. An heir might then lack those on healthy targets.
