# A speed test that measured nothing kept a mended node idle

**How it showed.** `faults.shedding.slow_and_mended` failed once on a crowded machine: the node was still called slow when the test ended.
Three more runs saw it return after 10 to 12 of the 22 s. That this was the cause is inferred, since the failed run left no record.

**Cause.** A speed test is thrown away if the agent looks at it a quarter of a lease late. A node that had shed its memory took that like a
bad result. It forgot its good ones and doubled its rest, to 16 leases and then 32. In that test, one or two of those use up the time.

**Fix.** Such a node keeps its results, and tries again a lease later, up to four times in a row.

**Test.** `Shedding.ATestThatMeasuredNothingDoesNotPutOffAReturn`, in the simulator.

**Cost.** Up to four more speed tests while other nodes do not answer. Speed was not measured.

**Attack.** A reviewer who did not write it only read the change. An inquiry that measured nothing adds no verdict, so it cannot bring a slow node
back, and the extra tests are bounded.
