# On one node, a stopped rank got a task's other accumulates refused

**How it showed.** In a job of one node, a rank was stopped in the middle of a write. Another rank's task added to the same word, which timed out.
Its next accumulate, into its own rank's memory, gave `FERRY_ERR_UNREACHABLE`. Outside a pool that one succeeds. No sum was wrong.

**Cause.** With one node nothing is logged, and one mark said how far a task had come (`memory/shard/unlogged_tasks.h`). So its parts had to apply in
order, and each accumulate waited for all of the rank's earlier writes, whatever their targets.

**Fix.** A task has a mark for each of its targets, as [it has a tally with several nodes](task_refused_for_another_target.md). The wait is gone.
An accumulate behind a stuck one is deferred, as on several nodes.

**Test.** `TaskBehindAStoppedRank.AddsToOtherTargetsAndCountsOnceIfItsRankDies`. `TaskBehindAStoppedRank.LosesNoneOfTwoEqualAccumulates` expected
its second accumulate to be refused, and the task to be run again. It now expects the same sum from one run.

**Cost.** A rank's 256 marks now serve as many pairs of a thread and a target, not as many threads. Further pairs go through the agent. Speed was
not measured.

**Attack.** A reviewer who did not write it ran about 300 random jobs of one node, each with three pools, and compared every element with a model.
They had up to 8 ranks and 70 threads, more than 256 pairs, timeouts of 10 ms, tasks given back, and stops and kills at random moments, also
in repeated runs. Twenty ran under ThreadSanitizer. No sum was wrong, though the same jobs caught a mark that was made to vouch for other targets.
In these and 61 jobs that gave tasks back without limit, `FERRY_ERR_TASK` came only for a task that had been begun three times.
The changed test no longer had a refused accumulate, which was its point. `ATaskWithoutMemory.LosesNoneOfTwoEqualAccumulates` has one again,
and fails if the refusal does not spoil the run. With 512 pairs a rank, a job on a busy machine took no longer than before.
Another reviewer found that test as strict as the old one, and saw it pass 30 times on a busy machine, half of them on two cores.
