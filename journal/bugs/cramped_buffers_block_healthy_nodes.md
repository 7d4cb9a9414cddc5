# On a full machine, one paused mirror held up transfers to healthy nodes

**How it showed.** In a review of [buffers that stop growing](bounce_buffers_overfill_machine.md), before that change was released. Six nodes were shown
a full control group. One was paused, and a rank put to everybody's mirrored memory. Its large gets and puts to the unmirrored memory of all four
healthy nodes then gave `FERRY_ERR_UNREACHABLE`. So did those of a rank with puts stuck at five paused nodes.

**Cause.** The rank had only five large buffers. A paused node holds up the writes to every node that it mirrors, and each of those took one.

**Fix.** If a shard answers, has nothing under way, and is refused eight times in a row, the pool grows by 256 KiB all the same. So it does for a sealed
get. That memory comes out of the machine's slack, and the kernel is asked first: half of the slack stays free.

**Test.** `InAControlGroup.ThatIsFullAPausedMirrorLeavesBuffersForHealthyNodes`, in `limits`. No real group was tried.

**Cost.** Such a call waits about 8 ms for each step. Once half of the slack is gone too,
[a few stuck writes can still hold all buffers](full_machine_blocks_healthy_nodes.md), which is open. Speed was not measured.

**Attack.** A reviewer who did not write it found that the test passed without the fix: each node had one mirror, so too few writes got stuck. It now has the
default width, and fails without the fix. Six nodes with three threads each also read back their puts through eight pauses, in a group whose use kept changing.
No byte was wrong with the least, the default or the largest `FERRY_STAGING`. `limits` is not built with sanitizers, so the five scenes of a full group were run
under them by hand.
A second reviewer checked the changed test: it failed three times of three without the stretch, and passed six of six with it, on two cores.
