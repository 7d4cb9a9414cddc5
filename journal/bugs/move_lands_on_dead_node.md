# A move gave up a healthy mirror for a dead node

**How it showed.** K5. A move was proposed to a store that hung. The third copy's node died unreported, the move landed, and the next
crash lost the shard.

**Cause.** The primary trusted the store for a lease after its last answer, and a proposal cannot be taken back.

**Fix.** Once the third copy is whole, the store must answer afresh, and after that the third copy's node. Only then is the move
proposed. A store that begins to hang within those few round trips can still land it late. That equals a move that ended in time, and a
crash just after it: both holders had every confirmed write, so a loss takes two crashes. Keeping the old mirror on record until
`handed_over` would have the same gap at that event, and would stop writes whenever the store is lost in between.

**Test.** `Moves.NoMirrorIsGivenUpForANodeThatHasDiedWhileTheStoreHung`.

**Cost.** Such a move takes up to a quarter of a lease longer. Local ranks go through the lane meanwhile.

**Attack.** A reviewer who did not write it made the store hang just as the proposal reached it, in the simulator and with real
processes. The shard was lost after the two crashes, in a case that has [since been mended](move_lands_just_after_death.md).
The reviewer then built the other fix: the old mirror stays on record, and nothing is served, until `handed_over`.
That mended this case, but lost the shard just the same when the store hung on `handed_over`, on all six seeds. It also stopped the
shard whenever the new mirror lacked the store, which fails `Moves.AShardServesWhoeverLosesTheStoreAtWhicheverStep`. So it was not
kept. Any release that goes through the log can land late.
