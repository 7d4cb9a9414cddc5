# A machine that was full for a moment left writes with one copy

**How it showed.** By reading, as the rest of [a passing lack of room](passing_lack_of_room_unprotects.md). A node declined a new mirror because
its machine had no memory to spare. Writes were confirmed with one copy at once, though that memory may belong to a neighbour that has just
died, or to a neighbour's third copy, and be back in a moment.

**Cause.** Only a decline that the node's room did not explain counted as passing.

**Fix.** A decline says if the machine was the reason (`kMachineIsFull`). Writes then wait for the node's next offer, which comes after five
leases. A longer shortage [still ends in the warning](fence_returns_with_one_copy.md).

**Test.** `Room.WritesWaitForAMachineThatIsFullForAWhile`, and `Room.WritesDoNotWaitForEverForAMachineThatStaysFull`.

**Cost.** On a full machine, writes stop for five leases, at most twice for each node after a failure. A decline has a new status.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
