# A job that began short saved half-done work

**Who found it.** An independent test of the saves.

**How it showed.** A job of four machines was started again on three. The missing rank's share was undone, yet the barrier and the save gave `FERRY_OK`, and
the save replaced a whole one.

**Cause.** A save took the failures before its rank's admission for known. That suits a newcomer. For a job that began short they are the missing ranks, of
which only the first entry point told.

**Fix.** To a rank of the first day, a rank that never started is a failure like any other, until a status has named it. So the first save of the job, or of a
group that lacks a member, is refused. Ending waits for any sender too [was a mistake](short_start_ends_wait.md).
[The news of failures](../news-of-failures.md) has the rule, and the options that lost.

**Test.** `tests/stories/short_start_saves_half_done_work.sh`.

**Cost.** One refused save.
