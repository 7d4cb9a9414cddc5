# Locking, and local writes to a mirrored shard

**Problem.** Ranks and a lane write to the same memory, the mirror must see their writes in the same order, and any rank
may be stopped or killed at any instruction. ComEx has one semaphore per rank, on which its agent blocks; MPICH has one
mutex per node.

| Option | For | Against |
|---|---|---|
| All mirrored writes go through the lane, and are applied once the mirror has them | No locks, and memory holds only durable data | Reading one's own local write costs a round trip to the buddy (about 65 µs between sleeping threads), and all additions fall on the lanes |
| One lock per shard | The log's order is the lock's | Accumulates to different blocks wait for each other |
| **64 stripes per shard, taken all or none** | Parallel, and no deadlock | Chosen |

Only the third was built; the first was rejected on the round trip alone.

**The log is a stack.** In a ring, a producer claims a slot and then fills it, and one that dies in between blocks all
the rest. A push onto a linked stack is one compare-and-swap, so it has happened or it has not; the lane takes the whole
stack and reverses it. Closing the stack with a sentinel is also how a deposed primary shuts out a rank that was paused
after checking the gate: its push fails, and it relays the same op instead.

**Nobody waits where it matters.** The lane parks a request that meets a lock. A rank that cannot get its stripes in 25 µs
hands the write to the lane. Only writes without a mirror wait, because they should work while the agent is stopped.

**Readers take no lock.** Each stripe counts writes begun and writes made durable. A local get checks the first before and
after its copy, and falls back to the lane if the two differ and the writes are not its own.

**A rank that dies with a stripe or a direct access open** may have changed memory in ways that the log does not describe.
We considered finishing its write from a redo record (an extra copy on every local accumulate) and logging an image of the
range (unbounded, for a direct access). Handing the shard to its mirror needed no new mechanism, since shards go home the
same way.

**A wrong guess:** that a dead rank could hold locks only on a gate in use. The simulator found it holding one on a
gate between two uses, which stopped the next repair for ever.
