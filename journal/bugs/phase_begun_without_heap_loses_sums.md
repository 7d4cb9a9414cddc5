# A phase that one rank began without heap lost sums

**How it showed.** One `malloc` failed in `ferry_accumulate_begin`, and that rank called again. All had `FERRY_OK` from the beginning
and from the end, and fenced accumulates were missing.

**Cause.** The rank had marked the phase as begun before it allocated. Its second call was only a barrier, which passed for the others'
last round. So it had no partial sums, and took no part in the fold.

**Fix.** The rank takes its memory before the round in which the hidden segment is made, and refuses there without it. The phase then
goes ahead on all ranks without partial sums. [Each round has its own signature](no_heap_between_rounds.md).

**Test.** `AFailedAllocation.SpoilsNoPhase`.

**Cost.** None known; not measured.

**Attack.** A reviewer who did not write it read the beginning of a phase and of a pool, and reran the sweeps. Nothing came of it.
