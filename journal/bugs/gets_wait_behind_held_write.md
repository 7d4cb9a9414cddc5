# Gets waited behind another rank's held write

**How it showed.** K33. One node of two was paused. A rank of the other put into its own memory, and from then on its neighbour could not
read its own, which nobody had written.

**Cause.** The write waited for its second copy, and a node's gets of a shard followed all of its writes to that shard.

**Fix.** While a shard holds back writes, a get follows only those of its own rank (`Stream::let_gets_pass`). Nothing promises more, and a
rank's own socket has always passed its neighbours' writes. A rank's get still waits for its own write to other bytes. If it did not, two
ranks could each write a flag in one part, and each then read that the other's is not set.

**Test.** `Service.AGetPassesTheHeldWritesOfOtherRanks` and `Service.AGetThatCameBeforeTheWritesWereHeldPassesThemToo`.

**Cost.** While writes are held, each new request looks through those that wait. Speed not measured.

**Attack.** A reviewer who did not write it read `let_gets_pass` against merged, gathering and local writes, and found no get that passes a write of its own rank.
But [a get could wait again after a reset](throttle_stays_shut_behind_held_writes.md), and [one that passed kept the writer from timing out](neighbours_gets_stop_the_clock.md).
