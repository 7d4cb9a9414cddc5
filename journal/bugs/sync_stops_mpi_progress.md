# A barrier of `libarmci` stopped MPI's progress

**How it showed.** A rank waited in `ga_sync` with a receive posted, and a short note unread. The sender of the block never got to the barrier.

**Cause.** The wait probed the job's own communicator. Both MPIs make progress in a probe only if nothing matches, and the note always did.

**Fix.** It probes a communicator of its own, which has all ranks and no messages.

**Test.** `Armci.MpiMakesProgressThoughAMessageWaitsUnread`, and `Armci.MpiMakesProgressWhileAMutexIsAwaited` in `mpich.armci.progress_alone`.

**Cost.** One more communicator.

**Attack.** A reviewer who did not write it broke the first fix, which probed the domain's communicator. With one rank on a node, or
uneven nodes, that has one member, and MPICH makes no progress in a probe of it. So a rank that waited for a mutex starved the holder's
send, and the job hung. The reviewer wrote the present fix.

A second reviewer read when the new communicator is made, used and freed, ran the tests under MPICH on two cores, and found nothing.
