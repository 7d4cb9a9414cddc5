# An heir missed fenced sums of a segment that the entry point had not named

**How it showed.** A program kept a handle in its state. Three ranks added 3,000 in a phase, fenced, and were killed. An heir's get and its access both gave 1,002, with `FERRY_OK`.

**Cause.** The record has every segment of the job, but was written again for a phase only if that segment was named. So the heir knew of no partial sums.

**Fix.** The exception is deleted. To give heirs only the named segments would have cost nothing, but would have taken from them data that they could read, and that may be the last copy.

**Cost.** In a program with entry points, every phase with partial sums takes one round and one put of the record more at each end, as those of named segments did. That was not timed.

**Test.** `stories.heir_reads_sums_of_unnamed_segment`.

**Attack.** An independent reading found no path on which a segment of the whole job gets partial sums and the record stays as it was. The story demands the sum, where the first script also took an error. No new variant was run.
