# With almost no memory left, one paused mirror held up transfers to healthy nodes

**How it showed.** Six nodes were shown a control group of 1 GiB with 24 MiB left. One was paused, and a rank put to everybody's mirrored memory. Its large
gets from the unmirrored memory of a healthy node then gave `FERRY_ERR_UNREACHABLE`. Nothing is done by such a call, and nothing is lost.

**Cause.** The stuck puts hold the few [buffers that a rank has on a full machine](bounce_buffers_overfill_machine.md). It
[takes more for a node that answers](cramped_buffers_block_healthy_nodes.md), but only while half of the slack stays free. Segments leave all of the slack, so
something else must have used it.

**Fix.** A rank has its least buffers from the start, and [keeps the last two](../memory-account.md#few-buffers-and-a-paused-node) for ops that are unlikely
to wait for the paused node. That needs no memory. Two paused nodes can still hold them all, until a failover.

**Test.** `InAControlGroup.WithoutSlackAPausedMirrorLeavesBuffersForHealthyNodes`, in `limits`. No real group was tried.

**Still open.** `open.two_pauses_hold_all_buffers` shows the case of two nodes. Writes to their own memory take the ordinary buffers, and one write behind each silent mirror takes the last two.
To keep a third would only move the bound to three nodes.
