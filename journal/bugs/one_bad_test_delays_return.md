# One bad speed test kept a mended node idle for twice as long

**How it showed.** With two jobs on two loaded cores, `faults.shedding.slow_and_mended` failed once in 85 runs: the mended node was not back
after 22 s. In seven more it was back only after 18 to 22 s, where 11 are usual.

**Cause.** A node that has shed gets about 70% of its link in a test, since its probes compete with those of its references. Of 220 traced tests, 8 gave
under half. One such result began a rest of 16 leases, and another one of 32.

**Fix.** After a bad result the series begins again a lease later. Only the third begins a rest. It still takes three good results in a row
to return.

**What was left.** Late returns became rarer, but the fault test still failed in 1 run of 48. That had [two other causes](mended_node_tests_badly.md).

**Test.** The simulator's `Shedding.OneBadTestDoesNotPutOffAReturn`. The fault test is unchanged.

**Cost.** A node whose link stays slow makes three speed tests for each rest, where it made one. Speed was not measured.

**Attack.** A reviewer who did not write it traced about 60 runs. The new tries came too soon for losses to be read anew, so one old reading
spoilt all three. With that mended, links left at 40, 60 and 70 Mbit/s of 240 ran for a minute each, with all their tries. None came back, and no
test gave more than 83 Mbit/s, where about 115 are needed three times in a row.
