# A get waited behind a write to other bytes that was under way at a pause

**How it showed.** K33, as [gets_wait_behind_held_write](gets_wait_behind_held_write.md). One node of two was paused, and 50 ms later
a rank of the other made one put. Its neighbour never wrote, but its gets of other bytes of that part timed out for the whole pause.

**Cause.** The put was applied before the silence was noticed, so it was in the primary's tail, and the dormant copy might lack it. A get may
show only what both copies have, and the primary refused every get while it had a tail.

**Fix.** A primary that begins to serve beside a dormant copy lists the bytes that its tail touches, and refuses only gets of those
(`core/replication/tail_bytes.h`). All other bytes are the same in both copies, which is also what a rejoin relies on. An allocation or a free
in the tail counts for its whole segment, and any write for the tallies. Beyond 4,096 rows, a strided write counts from its first byte to its last.

The gets that now pass would have restarted the timeout of one that is refused, as in [neighbours_gets_stop_the_clock](neighbours_gets_stop_the_clock.md).
So beside a dormant copy an answer is progress only if no older request waits.

A get of the written bytes still waits, since either answer could be taken back. So do
[all gets once a rank has failed](gets_wait_after_failure_in_pause.md).

**Test.** `Pause.OfOneOfTwoNodesHoldsUpOnlyTheGetsOfUnconfirmedBytes`, in `faults`. In the simulator,
`Service.AGetWaitsOnlyForTheUnconfirmedWritesToItsBytes`, `Service.AGetThatPassesOneOfUnconfirmedBytesIsNoProgressForIt` and `TailBytes.*`.
With no get refused at all, the simulator's random jobs lost a write that had been seen, within 600 seeds.

**Cost.** One pass over the tail at the failover, and a search for each get while the copy is dormant. Speed not measured.

**Attack.** A reviewer who did not write it ran 70 random jobs on two nodes, one of them paused. Contiguous, strided and vector puts and sums,
fills and atomics were under way, beside gets of the same shapes and read accesses. Half ended with a crash of the other node. No get showed an
unconfirmed write. The simulator's mixed operations found that [a get could pass a write to the same word](get_passes_write_to_its_word.md),
so the ranges are now whole words.
