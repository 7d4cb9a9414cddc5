# A fence gave `FERRY_OK` while its data had one whole copy

**How it showed.** K1. A mirror crashed, a put was fenced during the repair, and one more crash lost it.

**Cause.** A shard served while it was copied. The new mirror acknowledged writes to blocks that it did not have yet.

**Fix.** A shard serves nothing until its new mirror is whole. It goes on alone with a warning only if no live node, silent or not, may
have room; otherwise it holds writes back. A fence whose writes were confirmed before the crash waits too: it sends a write that
changes nothing. Repair in the background, merges and sending blocks ahead had no job left, and are gone with `model/filling.pml`.
fb4f3ef is the last commit that had them.

**Test.** `Background.NothingIsConfirmedUntilThereAreTwoWholeCopies`, `Holders.AfterACrashAWriteWaitsForASilentNodeThatHasRoom` and
`Repair.NoFenceSucceedsOrWarnsWhileASecondCopyIsToCome`. In every run of the simulator, `LastCopies` now demands that no write is
confirmed without a live holder of a whole copy.

**Cost.** Gets and writes wait for the whole repair. An earlier measurement of waiting, with 8×4 ranks of 512 MiB on one machine, took
a silent node's stall from about 1 s to about 3 s; it was not repeated. Three kinds of event and three fields of messages are gone.

**Attack.** A reviewer who did not write it tried crashes while the only spare room was held by a move, or short for a moment. Both
confirmed writes with one copy, though waiting would have done: see
[passing_lack_of_room_unprotects](passing_lack_of_room_unprotects.md). The reviewer also read every test that was deleted or replaced.
The deleted ones needed merges or serving during a repair. But nothing caught the planted bug `serve_past_a_failure` any more, so
`Holders.NoGetPassesOverAFailedNodesWriteThatADormantCopyMayHave` was added, which does.
