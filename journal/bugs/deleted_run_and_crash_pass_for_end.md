# A deleted run and a crash passed for the end of the job

**Found by** an independent test of [the fix for an emptied folder](empty_store_and_crash_pass_for_end.md).

**How it showed.** One of two machines slept, the other's processes were killed, and just the run's files were deleted. The sleeper had a copy of everything, and exited.

**Cause.** It inferred the end from what was missing: the run, and a listener at the other's port.

**Fix.** A machine that could go on alone needs word of the end (rule 5 in `core/canvass/canvass.h`). A launcher that has seen the end sends a signed **last word** to each that has not said that it has ended,
also to those that were replaced (`launcher/sleepers.h`). After an abort, only its author does. The word waits for no greeting, so the kernel of a paused launcher keeps it.
It could be replayed, but it is signed for one run, and a run that has ended stays so.

| Not done | Why |
|---|---|
| Leave a mark of the end in the folder | It would stay for good for each machine that lost power |
| Keep a second file beside the run's folder, and let the end remove it | Whoever deletes the one may delete the other |

**What remains.** Closed ports still pass for the end on a machine that has no node, runs without `--survive`, or has heard from those that exited that they knew more of the log.

**Tests.** `stories.deleted_run_and_crash_pass_for_end`, `stories.sleeper_finds_last_word` and `stories.sleeper_finds_last_word_of_abort`.
`AnEmptyStore` in the simulator's scenarios had demanded the inference. It now demands the wait in those cases, and the end where there is a last word.

**Cost.** A machine that is both paused and cut off through the end gets no word. It waits and says so, as it already did if the others were switched off.
With `--survive`, a launcher exits up to 0.25 s later if some machine is silent.
