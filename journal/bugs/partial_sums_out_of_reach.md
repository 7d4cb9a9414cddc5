# Partly open: heirs, and ranks that gave up, cannot read partial sums or save

**Found** while [those reads](given_up_wait_loses_fenced_data.md) were being allowed.

**How it shows.** A get of a segment in a phase or a pool gives a rank that has given up `FERRY_ERR_STATE`. An heir gets that if the phase had partial sums. `ferry_save` ends an heir, and gives the other `FERRY_ERR_EXPELLED`.

**Cause.** Fenced terms may lie in the slots of any node. Only the fold brings them home, and it is a collective that writes.

**An attempt.** An heir kept the hidden segment, and its get added each block's ready slots to the block. The script passed. Then both ranks were killed at 60 moments of `ferry_accumulate_end`, with a true sum of 42:

| The heir got | Times | Why |
|---|---|---|
| 42 | 48 | |
| 62, with `FERRY_OK` | 6 | The total had gone home, so the slot counted twice |
| `FERRY_ERR_BOUNDS` | 6 | The slots had been freed |

That traded a refusal for a wrong answer, and was dropped. Nothing that lasted said whether a block had been committed.

**Fix, for an heir's gets.** The fold marks a slot's key as `staged` just after it has put the total in the twin. Both go to one target, so they apply in order, and every stage is fenced before the first commit.
So an heir takes the twin if it finds such a key, and otherwise the home and the ready slots. If it cannot read some node's keys, it refuses as before. That needs no further round.
The twin alone would not do as the mark, since one of zeros looks like one that was never written.

All ranks of three nodes were killed at 180 moments of the end of a phase or a pool, with plain and exact sums, and totals of 0. In 103 jobs the heirs read the right sums, in 77 they were refused, and in none were they wrong.
That showed little: an independent test found that the story's sums never collected in slots, and that it passed with the reading of totals deleted. It now uses relaxed sums and `FERRY_PHASE_EXACT=on`, and fails then.

**Cost.** The fold makes one more put, of 8 bytes, for each block that has slots. An heir reads every node's keys for each block, one after another.

**What is left.** Gathers, accesses, pointers and waits still refuse. So do gets from when the fold frees the slots until it has written the record, which is much of the end's time:
writing the record first would need its room while the slots may hold all of that. A rank that has given up still cannot read, since the others may be folding.

**The save cannot be allowed.** Nobody knows how much of the step is done, and half-done work must never replace a save. Nor can a rank that has left the job take part in a collective. Both can copy by gets to a file of their own.

**Tests.** `stories.heir_cannot_read_partial_sums`, `stories.heir_reads_amid_fold`, `open.heir_cannot_access_partial_sums` and `open.rank_that_gave_up_cannot_save`.

**Attack.** An independent test checked heirs' gets against its own record of the accumulates in about 1,650 jobs, and found no wrong sum. It killed all ranks before, in and after folds, alone or with a node, two nodes, a machine or a paused agent, with all types, several outputs, little memory, and odd, strided and vector gets; Python's arrays and groups were tried too. It found that `stories.heir_reads_amid_fold`, as first written, used no partial sums. It also found that an heir got [a rounded sum without a warning](heir_gets_rounded_sum.md).
