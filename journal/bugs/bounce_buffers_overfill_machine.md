# Bounce buffers overfilled a machine that segments had filled

**How it showed.** Four nodes of eight ranks were shown a control group of 1 GiB, with their true use of memory. They took segments until one was
refused, and wrote to each other while a node was paused. Their use rose from 926 MiB to 1,189. In a real group the kernel would have killed.

**Cause.** A rank's bounce buffers take memory only as they are used, and a pause has it use them all. Segments left 64 MiB for that, however
many ranks the machine had.

**Fix.** They leave `FERRY_STAGING` and 3 MiB for each rank of the machine (`NodeMemory::spare`). That is never less than before, and at most a third
of the machine or group, so that a crowded one can still allocate. Beyond that, [a rank is killed and not its agent](kernel_kills_agent_first.md).

**Test.** `InAControlGroup.SegmentsLeaveRoomForBounceBuffers`, in `limits`.

**Cost.** From six ranks on a machine, segments get 11 MiB less for each. Buffers that are in use already are counted twice.
