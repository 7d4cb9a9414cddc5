# A barrier of `libarmci` stopped MPI's progress

**How it showed.** A rank waited in `ga_sync` with a receive posted, and a short note unread. The sender of the block never got to the barrier.

**Cause.** The wait probed the job's own communicator. Both MPIs make progress in a probe only if nothing matches, and the note always did.

**Fix.** It probes the domain's communicator, which has only collectives.

**Test.** `Armci.MpiMakesProgressThoughAMessageWaitsUnread`.

**Cost.** None.
