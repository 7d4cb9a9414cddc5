# A child in a new PID namespace crashed if it forked

**How it showed.** The tester who attacked [the fix for children that fork](fork_in_new_child_crashes.md) found it. A rank that is process 1 and has a buffer cloned a child into a new
PID namespace, without the fork handlers. That child crashed when it forked. The rank and its bytes were unharmed. Before children had [buffers of their own](buffer_is_shared_with_child.md), this worked.

**Cause.** The owner of the buffers is known by its process id, and both have the id 1.

**Fix.** The id lies in a page with `MADV_WIPEONFORK`, so every child that lacks the shared pages reads 0, whether or not fork handlers ran.

**Test.** [`stories.fork_in_new_pid_namespace`](../../tests/stories/fork_in_new_pid_namespace.sh).

**Cost.** One page for each rank.

**Attack.** An independent reading of the change and its story found no fault. No other scene was tried.
