# One bad speed test kept a mended node idle for twice as long

**How it showed.** With two jobs on two loaded cores, `faults.shedding.slow_and_mended` failed once in 85 runs: the mended node was not back
after 22 s. In seven more it was back only after 18 to 22 s, where 11 are usual.

**Cause.** A node that has shed gets about 70% of its link in a test, since its probes compete with the job. Of 220 traced tests, 8 gave
under half. One such result began a rest of 16 leases, and another one of 32.

**Fix.** After a bad result the series begins again a lease later. Only the third begins a rest. It still takes three good results in a row
to return.

**What is left.** Late returns are rarer, but the fault test can still fail under that load. With a rest after the second bad result, 2 runs of 80 were
late, and one of those failed. As it is now, 1 of 48 failed, and one more took 20 s. No failing run had its tests traced, so that cause is not known. It may be
a stale `LinkGauge::lossy`, which is not read anew within a lease of a test, or a connection that TCP holds back for seconds.

**Test.** The simulator's `Shedding.OneBadTestDoesNotPutOffAReturn`. The fault test is unchanged.

**Cost.** A node whose link stays slow makes three speed tests for each rest, where it made one. Speed was not measured.
