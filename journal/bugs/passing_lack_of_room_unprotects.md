# A passing lack of room left writes with one copy

**How it showed.** In a review of [fence_ok_with_one_copy](fence_ok_with_one_copy.md). After a crash, the only node with room declined the
new mirror, because a move's third copy held that room or because its machine was short for a moment. Writes were then confirmed with one
copy and `FERRY_ERR_UNPROTECTED`, though a short wait would have given them two.

**Cause.** The view took every decline for final until the node offered more.

**Fix.** A node that declines while it is invited, or despite room, `may_regain_room` until its next offer, and writes wait for that. A move
to such a node is given up if a shard lacks a copy. The offer comes within five leases, even if there is no more room. Copies that fail
despite room are waited for twice after each failure of a node, so a lasting shortage still ends in the warning.

**Test.** `Room.WritesWaitForASecondTryOfACopyThatFailedDespiteRoom` and `Room.AMoveGivesItsRoomToAShardThatHasLostACopy`.

**Cost.** Where copies keep failing, the warning comes about six leases later. An offer may now repeat its number. A node that declines
because a neighbour on its machine holds the memory for a while is still taken for full. Speed was not measured.

**Attack.** A reviewer who did not write it only read it, for an offer that never comes and would hold writes for good, and for offers that
cross a decline. Nothing was found.
