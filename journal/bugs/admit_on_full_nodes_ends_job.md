# On full nodes, the death of rank 0 failed every entry point

**How it showed.** An independent check of recorded histories, with 1 MiB of state and less than that left on each node. Every `ferry_admit`
gave `FERRY_ERR_NO_MEMORY`.

**Cause.** The record moved to its writer's part, which gave up the room that it had and needed new room elsewhere.

**Fix.** The first survivor writes it where it is. It moves only if that part is lost or cannot grow. A part is dropped before it is made
anew. After the first entry point, a lack of room keeps the door shut, as it does for a pool, and is no error.

**What lost.** To tell all ranks the part's size, so that a new writer need not make it anew. A writer that dies while it grows the part
would leave that wrong.

**Test.** `tests/stories/admit_on_full_nodes_ends_job.sh`.

**Cost.** A job whose state outgrows its full nodes goes on short of a rank, with no status to say why.

**Attack.** An independent test killed ranks and nodes at random while the state grew and shrank between 4 bytes and 3 MB, on nodes with
room. In 4,155 steps with 108 returns and 14 crashed nodes, every state, sum and segment of a group was right.
