# A fork in a signal handler crashed a rank that was forking

**How it showed.** The tester who attacked [the fork handlers](fork_waits_for_buffers.md) found it, and they had caused it. A rank forked workers, and its handler
of `SIGCHLD` forked their replacements. The rank died of `SIGSEGV`.

**Cause.** The inner fork took and cleared the thread's list of copies, which the outer one was still filling.

**Fix.** The thread's signals are blocked from the beginning of a fork to its end, but for those of faults.

**Test.** `Lifetime.ASignalHandlerMayForkWhileItsThreadIsForking`.

**Cost.** A signal to that thread waits until the buffers have been copied.
