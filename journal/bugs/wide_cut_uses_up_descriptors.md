# A wide cut used up the descriptors of a large job

**How it showed.** A job of 256 nodes on four machines ran under the least limit on open files that the launcher accepted, 1,129. Three machines
were cut off from the fourth for 16 s. Afterwards agents stood at that limit, and 64 ranks got an error for puts to all others and a fence.

**Cause.** The launcher counted the lanes' connections, but not the conductors'. Those are few in a healthy job, and fitted in the room that is kept for
strangers. But a conductor watches every node of a silent partner's machine, and keeps those connections.

**Fix.** The limit must also allow a conductor three descriptors for each node: its call, a scout, and the other's call.

**Test.** `Run.LeavesRoomForTheDescriptorsOfAWideCut`. Under the new least limit, 1,474, no agent of the same job ended with more than 1,193, and no call failed.

**What is left.** A wide cut and a flood of strangers share their room, so a job that meets both under the least limit could still run short. That was not tried.

**Cost.** A large job with one or two lanes may be refused under a hard limit that was accepted before. For 256 nodes it needs up to a third more.

**Attack.** A reviewer who did not write it looked for ordinary jobs that are now refused, and found none. By the formula nothing changes below 65 nodes,
or below 2,000 with four lanes or more, so no older test or reproducer that sets a limit meets the change. With one lane, a hard limit of 1,024 now admits 166 nodes of one rank,
and one of 4,096 admits 780; on one machine it was 191 and 831. Jobs of 32 and 64 ranks started under 1,024, and those of 167 and 781 nodes were refused with
the number that they need. A job without a launcher [got the same count later](mpi_job_outgrows_descriptors.md).
