# `--rejoin` threw out a slow machine that was working

**Found by** an independent test of b208ffd2. `a449618c` refused it.

**How it showed.** A machine behind a queue of a third of a second had shed its shards. `--rejoin` with its number reported its agent as exited, and its rank failed.

**Cause.** A node without roles passed for one that had been failed over, and got a quarter of a lease to accept a call. Nodes that shed were spared as long as
slowness was a kind of vacancy. When it became a flag of its own, this rule was missed.

**Fix.** A slow node is spared as a drained one is, even while it leaves.

**Test.** `ALauncherDoesNotTakeAPredecessorThatHasShedItsShardsForDead`, in `tests/sim/returns_test.cpp`. The independent test's scene, with a real queue, passes too.

**Cost.** A slow machine that then loses power is replaced at another address only once it is expelled.
