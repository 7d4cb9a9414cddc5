# A new child's signal handler wrote to its parent's buffer

**How it showed.** The tester who attacked [the fix for collectors](fork_deadlocks_with_collector.md) found it, and that fix had let it back in. A child got a signal before it had run, and its handler
stored to a buffer. In about 150 forks of 200 that changed the rank's bytes.

**Cause.** The signal is handled before ferry has put the child's copies in place.

**Fix.** A child does not inherit the shared pages at all (`MADV_DONTFORK`).

**Test.** `Lifetime.AChildNeverHasItsParentsBuffers`.

**Cost.** A child that touches a buffer so early crashes. So does one that was forked without the handlers, as by `_Fork`.
