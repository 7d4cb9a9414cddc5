# A slow link was cleared by what it had carried before it slowed

**How it showed.** With three jobs on two cores, `faults.shedding.slow_and_mended` failed now and then: the node was not called slow in the 6 s for
which it is. Of 79 traced runs, one never called it so, and three did only after 6.1 s.

**Cause.** A bad speed test is ignored if the job itself was fast just before, and a rest follows. But no reading of the job's traffic is taken during a test.
A node that had been a reference, or whose inquiry began just as its link slowed, still had the reading from the fast link. The rest cost about 2 s,
and doubled the next one. A lucky first test after a bad one as a reference did the same.

**Fix.** The job's rate is taken to be no more than that of a test since. After a first bad test, a job that had been fast gets a lease in which to be
fast again, and only then is there a rest. A bad test as a reference counts toward the mean of the series that it begins. It still takes four bad
verdicts to shed.

**Test.** The simulator's `Shedding.TrafficFromBeforeABadTestDoesNotClearALink`, `TrafficFromBeforeAnInquiryDoesNotBeginARest` and
`ALuckyFirstTestDoesNotClearAReferenceThatDidFarWorse`. The fault test is unchanged.
With three jobs on two cores it then passed all 54 runs. Two at a time on two cores, `half_as_fast` passed all 38 runs, and `lossy` all 30.

**Cost.** A healthy node that has one very bad test is tested once or twice more. Speed was not measured.

**Attack.** A reviewer who did not write it gave healthy nodes slow spells of one to six leases, and random noise, in 96 simulated runs with the
fix and without. As many shed either way: none for noise, or for a spell of under four leases. The three fault tests passed four times each on two cores.
