# A thread that waited behind another watched the wrong shard

**How it showed.** In the check's seed 253, on a node with a stuck lane. An accumulate had waited for 9.3 s, with a timeout of 6 s, when the node
was expelled. The record shows an earlier accumulate to the same rank, of which a part was deferred behind a stuck write to a partial sum elsewhere.

**Cause.** One thread at a time issues a deferred write, and the others wait for it. They took any answer from the write's destination for
progress, though the thread was waiting for another shard. So a neighbour's traffic kept their clocks at zero, and each had a whole timeout
when its turn came.

**Fix.** The thread shows which shard it waits for, and the others watch that one (`DeferredWrites::issue`). One that takes over a piece on
which another has given up keeps the silence that it has sat through.

**Test.** `OneClock.ForAThreadBehindAWriteThatWaitsForAnotherShard`. It took 7.8 s before, with a timeout of 4 s.

**Cost.** None is known. Speed was not measured.

**Attack.** A reviewer who did not write it put eight threads behind the write, 0.4 s apart, with puts, gets and flushes. Each returned within
4.1 s, with a timeout of 4 s. One case was only read. If the awaited shard changes, a waiter compares the news of two shards, and may take the
difference for progress. It still keeps its longest silence when it takes the piece over.
