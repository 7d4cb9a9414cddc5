# Bounce buffers overfilled a machine that segments had filled

**How it showed.** Four nodes of eight ranks were shown a control group of 1 GiB, with their true use of memory. They took segments until one was
refused, and wrote to each other while a node was paused. Their use rose from 926 MiB to 1,189. In a real group the kernel would have killed.

**Cause.** A rank's bounce buffers take memory only as they are used, and a pause has it use them all. Segments left 64 MiB for that, however
many ranks the machine had.

**Fix.** They leave `FERRY_STAGING` and 3 MiB for each rank of the machine (`NodeMemory::spare`). That is never less than before, and at most a third
of the machine or group, so that a crowded one can still allocate. Beyond that, [a rank is killed and not its agent](kernel_kills_agent_first.md).

**Test.** `InAControlGroup.SegmentsLeaveRoomForBounceBuffers`, in `limits`.

**Cost.** From six ranks on a machine, segments get 11 MiB less for each, less what [its buffers have taken](bounce_buffers_counted_twice.md).

**Attack.** A reviewer who did not write it found that [buffers in use were counted twice](bounce_buffers_counted_twice.md). Halcyon ran on 32 nodes of
eight ranks through a drain, a pause and a crash, shown as much memory for each rank as 4,096 ranks have on a machine of 125 GiB. The full size was
not run. There segments have to leave up to 45 GiB. A second reviewer found that [repairs and pools had to as well](room_for_buffers_refuses_repairs.md).
