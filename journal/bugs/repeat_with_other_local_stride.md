# Open: repeat with other local stride

**How it showed.** K48. A task is run again, and adds the same terms to the same places, but from a buffer with another stride. The pool
ends with FERRY_ERR_TASK. Only a task that adds to other places should.

**Cause.** receipt_after (lib/tasks/attempt.cpp) hashes the pieces, and Patch joins rows only if both sides are dense.

**Fix.** None yet. The script says what is known.

**Test.** [`open.repeat_with_other_local_stride`](../../tests/open/repeat_with_other_local_stride.sh), which is expected to fail.
