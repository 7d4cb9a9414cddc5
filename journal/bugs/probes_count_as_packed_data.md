# A test of packing failed now and then

**How it showed.** `WithPacking.SumsShrinkOnTheirWayToThePrimaryAndTheMirror` counted 0.32 or 0.34 of the plain bytes where 0.3 is allowed, in 4
runs of 60. At `fb4f3ef` it did so in 1 of 60.

**Cause.** The excess was a multiple of 128 KiB. Once in a lease, a collective with data has its paths probed, with 64 KiB and an echo. Traces
showed such probes during the test, probably for its own allocation. So it sometimes counted them as data.

**Fix.** These tests have jobs of their own, with a lease of an hour. The limit and the data are as before.

**Test.** The same, which then passed 180 runs of 180.

**Cost.** None.

**Attack.** A reviewer who did not write it read the change, and found the test as strict as before.
