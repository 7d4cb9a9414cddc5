# An open read access let a dead rank's stores stay

**How it showed.** In an independent test of `799c1f83`, a rank with 32 MiB open for reading opened 1 MiB for writing, stored, accumulated and died. The store stayed, though there was ample room for a copy.

**Cause.** That commit counts a rank's open copies against the room, four times over for each rank of the machine. It also counted those of readers, which have no choice.

**Fix.** Only the copies of writers count.

**Test.** `stories.read_access_lets_dead_ranks_stores_stay`.

**Cost.** None.
