# Two hot blocks that shared a counter never got partial sums

**Found by** `faults.Phase.ATaskThatPassesOverAMutexInASpoiltBlockFailsItsPool`, which failed once in a full run, and once in 930 more. Its block had had no partial sum, so the loss of a node did not spoil it. No sum was wrong.

**Cause.** A node counts sightings of blocks in 4,096 entries, by a hash that depends on the segment's id, and so differs from job to job. Two blocks with one entry that came by turns each replaced the other, and neither ever looked hot.
With a table of 128 entries the test failed 10 times in 150.

**Fix.** A block has two entries to choose from: the one with its tag, or else the one with the lower count. With 128 entries the test then passed 150 times in 150. The test is unchanged.

**What is left.** Somebody else read the change, and ran its rule in a model of the table. An entry never becomes empty again, and a tie goes to the first. So two blocks that share their first entry part only while the second of one is unused.
Of 1,000 such pairs that came strictly by turns, these never looked hot. Without the change, all 1,000 did not.

| Other blocks sighted before | 0 | 1,000 | 4,096 | 20,000 |
|---|--:|--:|--:|--:|
| Pairs | 0 | 70 | 541 | 999 |

That costs only speed, takes one pair in 4,096, and ends when a block comes twice in a row. Breaking ties by lot might mend it, and was not tried.
