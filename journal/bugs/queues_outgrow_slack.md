# The queues of many agents outgrew the slack

**How it showed.** A review of tests that had been loosened. On a full control group of 1 GiB, 24 nodes of 8 lanes grew by 119 MiB in a pause, and the slack was 96.

**Cause.** Two. The start checked that the agents' least queues fit, but later segments could take that room, since the slack does not grow with the nodes. And each lane's
pool for large writes keeps the most that it has ever held, of each size.

**Fix.** Segments and surplus leave free whatever the least queues and the encrypted connections of the machine's agents need beyond half of the slack. On a full machine lanes
do without their pools, and use the heap that they share.

**What lost.** Taking the pages at the start: `malloc` cannot use them, so they would have to be given back just before they are needed, and a poll is too late for that.
It would also cost 1,024 nodes on one machine 14 GiB at every start. Keeping all that an agent needs under a ulimit, twice as much, refused the job of
`TheLeastBuffersOfManyRanksLeaveRoomForRepairs`. So the worst case, in which every rank's bounce buffers are copied twice, still draws on the slack's other half.

**Test.** `stories.queues_outgrow_slack`. It is shown a control group's files; no real one was tried. It measures shared memory, and not the agents' heaps.

**Cost.** Machines of many nodes hold less. Large writes take one more copy on a full machine. The 48 KiB of a connection are 14 measured and two records.
Repairs may still take that room, and so may any other program.

**Attack.** An independent test compared the largest allocation before and after. With 2 and 4 nodes in 256 MiB it was the same. With 8 nodes in 512 MiB it fell from 115 to 103 MiB,
and with 16 in 1 GiB from 213 to 173. So a job that only just fitted can now be refused.
