# A rank's own write landed on top of its later stores

**How it showed.** A rank filled some bytes under its own write access, and then stored there. The stores were gone from both
copies.

**Cause.** Such a write goes through the agent, and the call returned before the lane had applied it.

**Fix.** The rank stores the outcome of such a write itself, and the primary leaves those bytes alone. A first fix waited for the lane
instead: see [write_under_access_never_times_out](write_under_access_never_times_out.md).

**Test.** `OnEveryPath.RandomNestingsOfAccessesAndTransfersFollowTheModel` and
`Pause.AccessesOnAnOldCopyKeepTheirBytesAndShowTheRanksOwnWrites`.

**Cost.** Such a write is worked out in a temporary copy. Not measured.

**Attack.** A reviewer who did not write it found that the first fix never timed out, and replaced it. The same reviewer then ran random
puts, sums, fills, atomics, stores and inner accesses under a write access against a model, 25 times, while the primary and the mirror were
paused, and then crashed the primary. Nothing differed. Another reviewer attacked the replacement, as its own file says.
