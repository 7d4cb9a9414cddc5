# A rank that never started ended a wait

**Who found it.** An independent test of [the news of failures](../news-of-failures.md), which brought it. No release has it.

**How it showed.** A job began on three of four machines. Before the first entry point, a wait for any sender raised `DeadRank`, though rank 0's signal was on
its way. A barrier then gave `FERRY_OK`, and the next wait raised again.

**Cause.** Missing ranks were made news for saves, and waits asked the same record. But barriers do not report such ranks, so the documented way out of a
wait led nowhere.

**Fix.** Waits count only the failures since their process was admitted. Saves and entry points still tell of missing ranks. Having the barrier report them
lost, since right programs would still have ended at the wait.

**Test.** `tests/stories/short_start_ends_wait.sh`.

**Cost.** A wait for a missing rank's signal must name its sender, as it always had to.
