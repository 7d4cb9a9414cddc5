# A group of newcomers saved half-done work

**Who found it.** An independent test of [the news of failures](../news-of-failures.md).

**How it showed.** In Python, each rank kept a save of its own. One was killed halfway through a step, and `tasks(admit=)` carried on and let its newcomer in.
The others' next saves raised `NotSaved`. The newcomer's replaced a whole save with half a step.

**Cause.** What `ferry_refuse_next_save` asks for lived only in the processes that had asked. A save of the whole job always has such a rank, or else a newer
death. A group may have only newcomers, for whom earlier deaths are no news.

**Fix.** The entry point's record says whether its writer owes a refusal, and a newcomer then owes one too. Refusing every newcomer's first save lost: it would
also refuse the saves of programs that have been told of every death.

**Test.** `tests/stories/newcomers_group_saves_half_done_work.sh`.

**Cost.** Until a save of the whole job has been refused, a group that has had its refusal has another for each newcomer.
