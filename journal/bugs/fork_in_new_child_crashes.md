# A child that had no copies yet crashed if it forked

**How it showed.** The tester who attacked [the fix for new children](signal_in_new_child_writes_to_rank.md) found it, and that fix had caused it. A child forked in a signal handler before its own
fork had returned, or after `_Fork`, and crashed. It had touched no buffer.

**Cause.** Its fork tried to copy the buffers, whose pages it had not inherited.

**Fix.** Only the process that owns the buffers copies them.

**Test.** `Lifetime.AChildWithoutCopiesMayFork`.

**Cost.** None.
