# The least bounce buffers of many ranks overfilled a small machine

**How it showed.** The review of [an earlier fix](bounce_buffers_overfill_machine.md) found it.
96 ranks were shown a full control group of 1 GiB, and wrote to each other during a pause. Their nodes grew by about 135 MiB, and
segments leave only 96. With 64 ranks that had filled such a group with segments, the job's true use peaked at 1,048 MiB. With 32 it stayed below the limit.
The kernel [would kill a rank](kernel_kills_agent_first.md), which loses nothing that was fenced.

**Cause.** A rank uses 1.25 MiB of buffers [without asking the kernel](bounce_buffers_overfill_machine.md), and 1 MiB more while a silent node keeps
its first ones. The slack does not grow with the number of ranks. It is enough where each has about 150 MiB of the machine, by arithmetic.

**A first fix,** since deleted. Only for a machine that segments fill. The program's segments now leave what those buffers need beyond their half of the slack
(`room_for_buffers`). With 96 ranks in 1 GiB, the true use peaked at 890 MiB instead of 1,081. New mirrors and pools may still take that room, since keeping it
from them [could lose memory](silent_node_keeps_room_from_repairs.md). So the bug stays where they have filled the machine, or the program's private memory has.

Giving those buffers their memory when a rank joins was built too, and dropped. The script then passed, but that memory is kept from repairs just as well.
With 96 ranks and 528 MiB of segments in 1 GiB, one node of four fell silent, and then a second crashed. That lost the memory of 13 ranks.
Without it, and with the fix above, nothing was lost.

Halcyon on 256 nodes of 16 ranks still starts, and outlives a crash and a pause, on a machine of 125 GiB.

**Fix.** [The least buffers are taken at the start](../memory-account.md) after all. They are smaller, and the slack stands in for them in a repair.
The agents' queues still grow in a pause, by about 0.4 MiB for each rank, so the slack covers about 200 ranks in 1 GiB.

**Test.** `InAControlGroup.ThatIsFullManyRanksStayWithinTheSlackInAPause`, in `limits`, and `TheLeastBuffersOfManyRanksLeaveRoomForRepairs` for the schedule above.
No real group was tried.

**The cost of the first fix.** None where each rank has 150 MiB of the machine. Elsewhere segments get less: 624 MiB instead of 816 for those 96 ranks, and by arithmetic 7 GiB less
for 4,096 ranks in 125 GiB. Buffers that are in use already count twice for them. A small segment there takes as many rounds as a large one:
237 ms among 912 ranks, against 109 ms among 896, in one run on a busy machine.

**The attack on the first fix.** A tester who did not write the fix showed 48 ranks a group with only the buffers' room left. A small segment, one with a single part, a group's and
a restore were all refused, while an empty segment, a phase, a pool and a save worked. The test fails without the fix, and holds on two cores. Again no real
group was tried.
