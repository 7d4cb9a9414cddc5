# A move that landed just after a death cost the healthy mirror

**How it showed.** What was left of K5. The view store began to hang just as the proposal of a move reached it. The node with the third
copy died unreported, the move landed, and the healthy mirror dropped its copy. A second crash then lost fenced data, which without
the drain would have survived both.

**Cause.** The view forgot the old mirror at `move`, however old that proposal was. Any other event could land just as late.

**Fix.** No event gives that copy up. The old mirror stays in the view as `retiring`. In the new epoch the primary first waits for an
answer from the new mirror. It then releases the old one by a direct message, and serves once that is acknowledged. So a retiring mirror
that has not been released has every confirmed write, and knows it. If both holders fail, it says so (`stand_in`) and takes over. One
that has been released says that instead (`retire`). If it is silent for a lease, the primary says it. Nothing here waits for the store.

**Test.** `Moves.NoMirrorIsGivenUpByAProposalThatHasOutlastedTheNewOne`, which used to be expected to fail, and
`Moves.AnOldMirrorStandsInOnlyIfItHasNotBeenReleased`. `Moves.AShardDoesNotWaitLongForAnOldMirrorThatIsPaused` bounds the new wait.
`model/handover.pml` has the release too, and fails without each of its three safeguards.

**Cost.** Such a move stops its shard for two more round trips. If the old mirror falls silent just then, the shard waits for a lease and
for the store, as for any mirror. The log has two new kinds of event. Speed not measured.

**Attack.** A reviewer who did not write it read the release for late events and silent mirrors. It ran 20,000 new seeds in each of
four modes of the simulator, and 10,000 of pools, and the scenarios of moves under AddressSanitizer. Nothing showed.
