# A fence that had timed out held up its rank's gets

**How it showed.** One node of two is paused. A rank of the other has a write that is in both copies, but that no flush has covered. Its fence
times out, as it should. From then on the rank's gets of that part timed out too, until the node was back.

**Cause.** Such a fence asks for two copies with a write that changes nothing. That stays held, and a rank's gets follow its writes.

**Fix.** While a shard holds back writes, gets pass that one (`Stream::let_gets_pass`).

**Test.** `Fence.ThatHasTimedOutHoldsUpNoGet`.

**Cost.** None is known.

**Attack.** A reviewer who did not write it checked by reading that only a flush sends such a write, and that a get still follows its rank's real
writes. Its test passed on two cores and under both sanitizers. Nothing came of 30 random jobs with short timeouts, pauses and a crash.
