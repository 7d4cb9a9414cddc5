# Open: a busy node with little memory is never drained

**How it showed.** With `FERRY_MEMORY=64MiB`, fifteen ranks put to one part as fast as they could. Its node was not drained in 12 s, and without
that setting it was. Both copies stay whole, but a machine that has been warned may go before its memory has moved.

**Cause.** The writes that a third copy lacks are queued for it, and no writer waits for that, since a paused node must not stop healthy memory.
At `LaneLimits::third_copy_backlog` the move is given up and begun again. Under a small limit that is only a few MiB, less than a stream of
writes has under way.

**Fix.** None was tried, for want of time. Writers should be refused while the queue is half full and the third copy is still answering. That would
also let this bound [shrink with the machine](agent_memory_is_not_counted.md).

**Test.** [`open.busy_small_node_is_never_drained`](../../tests/open/busy_small_node_is_never_drained.sh), which is expected to fail.
