# Bounce buffers overfilled a machine that segments had filled

**How it showed.** Four nodes of eight ranks were shown a control group of 1 GiB, with their true use of memory. They took segments until one was
refused, and wrote to each other while a node was paused. Their use rose from 926 MiB to 1,189. In a real group the kernel would have killed.

**Cause.** A rank's bounce buffers take memory only as they are used, and a pause has it use them all. Segments left 64 MiB for that, however
many ranks the machine had.

**Fix.** A rank asks the kernel before it uses another 256 KiB of buffers, and takes that memory at once. It may do so only while 4 MiB for each rank of
the machine is free beyond the slack, so all can ask at the same time. Otherwise its pool ends 1 MiB beyond what was granted. Targets get their usual
shares of that, and calls wait. The same job peaked at 947 MiB, and at up to 1,012 in runs whose count of memory lagged under load.

A first fix had segments leave 11 MiB for each rank instead. It was undone, since it [counted buffers twice](bounce_buffers_counted_twice.md),
[refused repairs](room_for_buffers_refuses_repairs.md), and [could lose memory](silent_node_keeps_room_from_repairs.md).

What needs no grant must fit into the slack. That is 1.25 MiB for each rank, and 1 MiB more while a silent node keeps its first buffers.
With 64 ranks in 1 GiB [it does not fit](crowded_machine_overfills.md), which is open in part. The first fix did not hold there either.

**Test.** `InAControlGroup.BounceBuffersGrowOnlyWhileThereIsRoom`, in `limits`. No real group was tried.

**Cost.** On a nearly full machine a rank may act as with the least `FERRY_STAGING`: it has fewer pieces under way.
A rank reads the free memory up to 40 times as its buffers grow, and now
and then while it is refused. Speed was not measured.

**Attack.** A reviewer who did not write it found that [one paused mirror could then hold all of a rank's buffers](cramped_buffers_block_healthy_nodes.md).
With that mended and growth forced off, the tests of behaviour, pauses, seals and timeouts were run, and jobs with the least and the largest `FERRY_STAGING`.
