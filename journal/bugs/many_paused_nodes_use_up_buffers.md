# Many paused nodes used up a rank's buffers

**How it showed.** Twelve nodes of fourteen are paused, and a rank has puts of 132 KiB stuck at each. Every get of 256 KiB from the healthy node
then gave `FERRY_ERR_UNREACHABLE`.

**Cause.** The end of the pool is kept for nodes with nothing under way. But each silent node was such a node once, and took a whole buffer of it.

**Fix.** The last large buffers go only to a shard that has answered during the call. A call that finds no room sends its shard one small get,
so each further silent node costs only one op.

The pool is still finite. By its arithmetic the default one now lasts for about 70 silent shards that the rank tries. With the least `FERRY_STAGING` it is far fewer.

**Test.** `PausedNodes.LeaveBuffersForAHealthyOne`, in its job of 14 nodes.

**Cost.** A rank that keeps dozens of nodes busy has about a tenth fewer large pieces under way. Speed was not measured.

**Attack.** A reviewer who did not write it filled the least pool with puts to three paused nodes of three ranks each. A large get from a healthy node
was then refused, as the limit above says. Beside another thread's small gets it did not even time out: see [wait_for_room_never_ends](wait_for_room_never_ends.md).
