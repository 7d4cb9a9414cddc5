# A rank's own write landed on top of its later stores

**How it showed.** A rank filled some bytes under its own write access, and then stored there. The stores were gone from both
copies.

**Cause.** Such a write goes through the agent, and the call returned before the lane had applied it.

**Fix.** A write to bytes that are open in place, and the end of an inner access, return only once they are applied. The wait has
no time limit, since the program may store as soon as the call returns. If the copy has been deposed meanwhile, the rank applies
the write to the access itself.

**Test.** `OnEveryPath.RandomNestingsOfAccessesAndTransfersFollowTheModel` and
`Pause.AccessesOnAnOldCopyKeepTheirBytesAndShowTheRanksOwnWrites`.

**Cost.** Such a write waits for the mirror, or for a failover, even beyond `FERRY_TIMEOUT`. Other threads that want those bytes
meanwhile time out as usual. Not measured.
