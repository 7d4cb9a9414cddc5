# Partly open: ranks that all died in `ferry_admit` left their heirs nothing

**How it showed.** An independent test of the operator's side killed all ranks during a `ferry_admit` with a large state. The heirs exited inside `ferry_catch_up`, and the fenced memory went with the job.

**Cause.** The only record of the segments was dropped before a larger one was made, or by a rank that took over as its writer. That was enough while some rank had to live for anybody to read it.

**A wrong guess.** We first blamed the overwriting, and kept two bodies in one part. A test that kills at the first traffic showed that this mended a case which did not fail, and left the one that did.

**Fix.** Unless one piece replaces the old record, the writer first puts a spare in the next rank's part, and drops it afterwards. Heirs searched every part already.

**What is left.** There is no spare in a job of one rank, or without room. If the state itself has no room there is no record at all. The old one cannot stay,
since it would not tell of partial sums that come later, and an heir would misread those. A record of the segments without the state might do.

**Test.** `stories.death_in_admit_leaves_heirs_nothing` and `open.state_without_room_leaves_heirs_nothing`.

**Cost.** A large or growing record is written twice.

**Attack, by an independent test.** 33 jobs of four nodes looped on ferry_admit with 0.8 to 1.6 MB of state, most with a killed rank or a crashed or paused node, before all ranks were killed. Heirs had the right step, even with 7900 KiB mirrored parts in 17 MiB. With 8100 KiB or more they mostly find nothing, as before the fix (known).
