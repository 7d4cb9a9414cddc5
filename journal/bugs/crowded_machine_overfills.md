# Open: the least bounce buffers of many ranks overfill a small machine

**How it showed.** 96 ranks were shown a full control group of 1 GiB, and wrote to each other during a pause. Their nodes grew by about 135 MiB, and
segments leave only 96. With 64 ranks that had filled such a group with segments, the job's true use peaked at 1,048 MiB. With 32 it stayed below the limit.
The kernel [would kill a rank](kernel_kills_agent_first.md), which loses nothing that was fenced.

**Cause.** A rank uses 1.25 MiB of buffers [without asking the kernel](bounce_buffers_overfill_machine.md), and 1 MiB more while a silent node keeps
its first ones. The slack does not grow with the number of ranks. It is enough where each has about 150 MiB of the machine, by arithmetic.

**Fix.** None yet. Keeping room for each rank was tried, and undone since it [could lose memory](silent_node_keeps_room_from_repairs.md). To give those
buffers their memory at the start would cost every job as much, and has not been tried.

**Test.** [`open.crowded_machine_overfills`](../../tests/open/crowded_machine_overfills.sh), which is expected to fail.
