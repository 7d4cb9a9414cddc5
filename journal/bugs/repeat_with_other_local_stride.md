# A repeat with another local stride failed its pool

**How it showed.** K48. A task is run again, and adds the same terms to the same places, but from a buffer with another stride. The pool
ends with FERRY_ERR_TASK. Only a task that adds to other places should.

**Cause.** receipt_after (lib/tasks/attempt.cpp) hashes the pieces, and Patch joins rows only if both sides are dense.

**Fix.** In a pool, rows that are dense only on the remote side are first packed into a copy. So the remote side alone decides how a call is cut.

**Test.** `ARepeatedTask.MayAddFromRowsWithAnotherStride`.

**Cost.** Such an accumulate takes one more copy, and the memory for it while the call lasts. Speed was not measured.

**Attack.** A reviewer who did not write it read how a patch is cut, and found no other way for the local side to change the pieces. No new scene was run.
