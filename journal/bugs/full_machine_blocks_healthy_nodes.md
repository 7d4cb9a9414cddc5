# Open: with almost no memory left, one paused mirror holds up transfers to healthy nodes

**How it showed.** Six nodes were shown a control group of 1 GiB with 24 MiB left. One was paused, and a rank put to everybody's mirrored memory. Its large
gets from the unmirrored memory of a healthy node then gave `FERRY_ERR_UNREACHABLE`. Nothing is done by such a call, and nothing is lost.

**Cause.** The stuck puts hold the few [buffers that a rank has on a full machine](bounce_buffers_overfill_machine.md). It
[takes more for a node that answers](cramped_buffers_block_healthy_nodes.md), but only while half of the slack stays free. Segments leave all of the slack, so
something else must have used it.

**Fix.** None was tried. Buffers that grew without asking did not block, but could have the kernel kill a rank. Smaller pieces would only put the
refusal off, since writes to memory whose mirror is paused get stuck at any size.

**Test.** [`open.full_machine_blocks_healthy_nodes`](../../tests/open/full_machine_blocks_healthy_nodes.sh), which is expected to fail.
