# Open: a child in a new PID namespace crashes if it forks

**How it showed.** The tester who attacked [the fix for children that fork](fork_in_new_child_crashes.md) found it. A rank that is process 1 and has a buffer cloned a child into a new
PID namespace, without the fork handlers. That child crashed when it forked. The rank and its bytes were unharmed. Before children had [buffers of their own](buffer_is_shared_with_child.md), this worked.

**Cause.** The owner of the buffers is known by its process id, and both have the id 1.

**Fix.** None was tried. A page that is wiped at a fork could mark the owner.

**Test.** [`open.fork_in_new_pid_namespace_crashes`](../../tests/open/fork_in_new_pid_namespace_crashes.sh), which is expected to fail.
