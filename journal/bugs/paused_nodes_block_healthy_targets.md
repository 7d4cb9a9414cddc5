# Paused nodes blocked healthy targets

**How it showed.** Two nodes are paused, as when their machine is. A rank has puts of 132 KiB under way to their unmirrored memory, as many
as it may. Its gets and puts of 128 KiB to a healthy node then fail with FERRY_ERR_UNREACHABLE, which blames that node, until the paused
ones are back or expelled.

**Cause.** OpPool (src/lib/node/op_pool.cpp) counts shares in pages, but a buffer must lie within one of 40 words of 64 pages. Each stuck
buffer of 33 pages spoils a word, so a third of the pool is free and none of it fits. Shares of "what is left" also shrink towards nothing
with more nodes.

**Fix.** A buffer is rounded up to a power of two of pages, and aligned to that. A quarter of the pool is kept for shards that have nothing under
way. Half of that, and the last word of pages, is only for nodes that have nothing under way.

That left the same bug for about seven silent nodes: see [many_paused_nodes_use_up_buffers](many_paused_nodes_use_up_buffers.md).

**Test.** `PausedNodes.LeaveBuffersForAHealthyOne`.

**Cost.** A rank has up to half as many pieces of an odd size under way, and a quarter less when it keeps many nodes busy. Speed was not measured.

**Attack.** A reviewer who did not write it read the change, ran its test, and ran pools through pauses with the least staging memory. Nothing broke.
