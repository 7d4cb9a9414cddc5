# A starved job nearly stopped

**How it showed.** Perhaps K40. A job without any fault was so short of cores that a node waited longer than a lease for its turn: 32 nodes
on one core, with a lease of 20 ms. It did not end, though with a long lease it takes two seconds.

**Cause.** Nobody was silent, and no shard moved. But a lease counts from its ping, so every one had run out by the time that it arrived.
A primary without a lease refused all gets, and they were repeated for ever.

**Fix.** A primary without a lease reads the bytes, appends an entry to its log, and answers once the mirror has acknowledged that. The
mirror had not taken over by then, which is all that a write relies on too. `FERRY_TRUST_CLOCK` had brought that path already.

**Test.** `Overload.GetsAreAnsweredWhileEveryLeaseComesTooLate` in `sim.scenarios`.

**Cost.** Such a get takes a round trip to the mirror. Pings still take much of a starved job's time, since their rate is fixed by the lease.

**Attack.** A reviewer who did not write it read the answer without a lease against takeovers, moves, third copies and ranks' own sockets, and found no stale read.
The independent check, on two cores beside the old code, made about as many calls a second and saw no violation. The test still fails on the old code, in 10 of its 20 runs.
