# Open: heirs, and ranks that gave up, cannot read partial sums or save

**Found** while [those reads](given_up_wait_loses_fenced_data.md) were being allowed.

**How it shows.** A get of a segment in a phase or a pool gives a rank that has given up `FERRY_ERR_STATE`. An heir gets that if the phase had partial sums. `ferry_save` ends an heir, and gives the other `FERRY_ERR_EXPELLED`.

**Cause.** Fenced terms may lie in the slots of any node. Only the fold brings them home, and it is a collective that writes.

**An attempt.** An heir kept the hidden segment, and its get added each block's ready slots to the block. The script passed. Then both ranks were killed at 60 moments of `ferry_accumulate_end`, with a true sum of 42:

| The heir got | Times | Why |
|---|---|---|
| 42 | 48 | |
| 62, with `FERRY_OK` | 6 | The total had gone home, so the slot counted twice |
| `FERRY_ERR_BOUNDS` | 6 | The slots had been freed |

That traded a refusal for a wrong answer, and was dropped. Nothing that lasts says whether a block has been committed. The fold would have to record that before its first commit, at one more round for each output,
and a reader would then take the twins. Gathers and accesses would need the same, and so would a set that has lost a node. That is left to try.

**The save cannot be allowed.** Nobody knows how much of the step is done, and half-done work must never replace a save. Nor can a rank that has left the job take part in a collective. Both can copy by gets to a file of their own.

**Tests.** `open.heir_cannot_read_partial_sums` and `open.rank_that_gave_up_cannot_save`.
