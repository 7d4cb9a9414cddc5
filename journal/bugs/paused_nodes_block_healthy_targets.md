# Open: paused nodes block healthy targets

**How it showed.** Two nodes are paused, as when their machine is. A rank has puts of 132 KiB under way to their unmirrored memory, as many
as it may. Its gets and puts of 128 KiB to a healthy node then fail with FERRY_ERR_UNREACHABLE, which blames that node, until the paused
ones are back or expelled.

**Cause.** OpPool (src/lib/node/op_pool.cpp) counts shares in pages, but a buffer must lie within one of 40 words of 64 pages. Each stuck
buffer of 33 pages spoils a word, so a third of the pool is free and none of it fits. Shares of "what is left" also shrink towards nothing
with more nodes.

**Fix.** None yet. The script says what is known.

**Test.** [`open.paused_nodes_block_healthy_targets`](../../tests/open/paused_nodes_block_healthy_targets.sh), which is expected to fail.
