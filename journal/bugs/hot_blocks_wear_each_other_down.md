# Two hot blocks that shared a counter never got partial sums

**Found by** `faults.Phase.ATaskThatPassesOverAMutexInASpoiltBlockFailsItsPool`, which failed once in a full run, and once in 930 more. Its block had had no partial sum, so the loss of a node did not spoil it. No sum was wrong.

**Cause.** A node counts sightings of blocks in 4,096 entries, by a hash that depends on the segment's id, and so differs from job to job. Two blocks with one entry that came by turns each replaced the other, and neither ever looked hot.
With a table of 128 entries the test failed 10 times in 150.

**Fix.** A block has two entries to choose from: the one with its tag, or else the one with the lower count. With 128 entries the test then passed 150 times in 150. The test is unchanged.
