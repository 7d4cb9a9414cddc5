# Partly open: ranks that all died in `ferry_admit` left their heirs nothing

**How it showed.** An independent test of the operator's side killed all ranks during a `ferry_admit` with a large state. The heirs exited inside `ferry_catch_up`, and the fenced memory went with the job.

**Cause.** The only record of the segments was dropped before a larger one was made, or by a rank that took over as its writer. That was enough while some rank had to live for anybody to read it.

**A wrong guess.** We first blamed the overwriting, and kept two bodies in one part. A test that kills at the first traffic showed that this mended a case which did not fail, and left the one that did.

**Fix.** Unless one piece replaces the old record, the writer first puts a spare in the next rank's part, and drops it afterwards. Heirs searched every part already.

**Test.** `stories.death_in_admit_leaves_heirs_nothing`.

**Cost.** A large or growing record is written twice.

**Attack, by an independent test.** 33 jobs of four nodes looped on ferry_admit with 0.8 to 1.6 MB of state, most with a killed rank or a crashed or paused node, before all ranks were killed. Heirs had the right step, even with 7900 KiB mirrored parts in 17 MiB. With 8100 KiB or more they mostly find nothing, as before the fix (known).

## Later: without room, and with one rank

There was no spare in a job of one rank, or without room. If the state itself had no room there was no record at all, and heirs exited with no word of why.

**Fix.** Where the whole record does not fit, in its place or as the spare, one without the state goes there. An heir prefers a whole one. With the other, `ferry_catch_up` gives it the segments and
`FERRY_ERR_LOST`. No newcomer is let in on it. A job of one rank keeps its spare in unmirrored memory.

| Option that lost | Why |
|---|---|
| Keep the old record | It would not tell of later partial sums, and its state could be any number of steps older than the segments |
| `FERRY_OK`, with 0 bytes of state | A program would take that for an empty state, and label what it rescues wrongly |
| Refuse the entry point | It would end a job that can go on |

**Tests.** `stories.state_without_room_leaves_heirs_nothing` and `stories.death_in_admit_without_spare`.

**Cost.** Without room, each entry point makes a few more round trips, and the record keeps a page or more. A job of one rank writes a large record twice.

**Attack.** An independent test killed all ranks at random in 122 jobs of one to three nearly full nodes, whose state varied from 8 bytes to 3 MB. In 121 the heirs had the right segments, and the right state or `FERRY_ERR_LOST`; one found nothing. Where the state never had room, 7 of 50 jobs that died in a loop of `ferry_admit` left nothing (12 of 12 before). Without the state, open pools and phases still gave `FERRY_ERR_STATE`, ended ones their sums, and Fortran's `stat` worked.

## Later still: the last try, and Python

**Cause.** If the record did not fit beside the smaller spare, the writer tried once more without any. Where the state never has room it did so at every entry point, and that try drops the only record.
And Python describes its arrays in the state, so a record without the state was of no use to its heirs.

**Fix.** The last try is left out if the try before has left a record without the state. Python puts an outline of its items into the state, which has only the global arrays and segments.
It encloses the values in tabs, which JSON takes for blanks, and the record without the state keeps the text outside them. `ferry.catch_up` still raises `ferry.Lost`, now with that outline as its `result`.

| Option that lost | Why |
|---|---|
| Return the outline as if it were the items | `state.get("step", 0)` would label what is rescued wrongly |
| Pass the outline in a call of its own | It would repeat the descriptions of the arrays, and could belong to an entry point that was refused |

**Tests.** `stories.death_in_admit_without_room_leaves_nothing` and `stories.python_heir_needs_state`.

**Cost.** A state needs room for the smaller spare too, which is a page or more, or it counts as having none. Python walks its items twice at an entry point. Saves are as they were.

**What is left.** If the next rank's nodes have no room even for the smaller spare, the record is still replaced without one, and a death just then leaves none. `open.death_in_admit_on_full_nodes_leaves_nothing` shows that.
Keeping the old record would mislead heirs, and writing only the smaller one would keep newcomers out wherever one node is full.

**Attack.** An independent test killed all ranks at random in `ferry_admit`, in about 290 jobs of two to six nodes, most of them filled until allocations were refused. Every one had heirs, with the right segment and the right state or `FERRY_ERR_LOST`. A job of one rank on such a full node still left nothing in 19 of 150 runs, just as before the fix. Python's heirs and a newcomer got the right arrays under keys with tabs, nulls, NaNs, tuples and surrogates, also after a pool, and saves of `9c759a98` and `fbf075c8` opened.
