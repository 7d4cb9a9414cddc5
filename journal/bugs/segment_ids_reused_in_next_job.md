# A handle of an earlier job named a segment of the next

**How it showed.** A process ran a second job, as a notebook does. An array of the first then read and overwrote one of the second,
with `FERRY_OK`. The same held for a `ferry_segment` and a `ferry_tasks` in C and Fortran.

**Cause.** An id was made of a round's number and a slot, and every job counted both from 0.

**Fix.** Each job counts from a start of its own: 46 bits of a number that is drawn for each run. A process's later jobs
always have a new random secret. Ids of groups mix in the same number, and a pool has the id of its hidden segment.

**Test.** `Lifetime.AHandleOfAnEarlierJobNamesNothing`.

**Cost.** None. A stale handle still matches if two starts lie within a job's rounds of each other, and the round and the slot fit too.
That is about one chance in 2^46 for each live segment.

**Attack.** A reviewer who did not write it read, filled, opened and freed arrays and segments of an earlier job, after the next job had
made its own. All were refused.
