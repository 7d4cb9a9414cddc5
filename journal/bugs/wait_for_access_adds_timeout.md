# A wait for another thread's access could be followed by a whole timeout

**How it showed.** In storm 61010 of the check, an accumulate was refused after 11.9 s, with a timeout of 6 s. Its status was true.
Another thread was ending an access to the same mirrored bytes, behind the rank's stuck writes to unmirrored memory of a silent node.
The author of the fix found the reverse too: an access that began behind another thread's stuck write.

**Cause.** While a call waited for that thread, it took answers to other ranks' writes to that part for progress.
Its own wait behind the stuck writes then began with a whole timeout.

**Fix.** If any thread of the rank times out during such a wait, all of the wait counts as a silence (`WaitForThread`).
So the call's later waits have only what is left of its timeout, unless they are for the shard that has answered.

**Test.** `PausedNodes.ACallBehindAThreadsStuckAccessHasOneTimeout` and `PausedNodes.AnAccessBehindAThreadsStuckWriteHasOneTimeout`.

**Cost.** The thread that timed out may have been waiting for another target. A later wait then has less time than before, but at least
an eighth of the timeout, and the call as a whole has all of it. That eighth also adds up over threads that queue for the same bytes.

**Attack.** A tester who did not write it ran the script that had shown it: with a timeout of 4 s the call came back after 4 or 5 s, and after 8 s on the old
code. Both tests fail without the fix, and held three times on two cores of a busy machine. Longer queues of threads were not tried.
