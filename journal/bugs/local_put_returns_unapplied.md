# A put within the node gave `FERRY_OK` before it was applied

**How it showed.** An agent was paused for longer than `FERRY_TIMEOUT` while it held a stripe. A rank's put to its own unmirrored
memory gave `FERRY_OK`, a load through `ferry_pointer` found the old value, and the put later overwrote a newer store.

**Cause.** `PieceWriter::write` left the put to the agent, waited for it, and dropped the status of that wait. A call with a
request would have hidden the timeout in any case.

**Fix.** The call gives `FERRY_ERR_TIMEOUT`, with a request too, and `libarmci` then flushes. The rest of a long write is
deferred. The end of a phase takes that status for what it is, and not for a loss. To find others of the kind, we compiled the
library and `libarmci` with `ferry_status` marked `nodiscard`. The waits whose status is still unused, in allocation and in
restoring, have no time limit. They can fail only by an expulsion, which the round that follows reports.

**Test.** `StoppedHolder.AWriteWithinTheNodeSaysSoIfAPausedAgentHasNotMadeIt`.

**Cost.** A new case of `FERRY_ERR_TIMEOUT`. None in speed.

**Attack.** A reviewer who did not write it ran the reproducer, and the test on two cores. They only read what deferred writes,
the fold and the taking of a slot do with the new status. Nothing broke.
