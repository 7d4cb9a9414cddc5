# A fork in a signal handler crashed a rank that was forking

**How it showed.** The tester who attacked [the fork handlers](fork_waits_for_buffers.md) found it, and they had caused it. A rank forked workers, and its handler
of `SIGCHLD` forked their replacements. The rank died of `SIGSEGV`.

**Cause.** The inner fork took and cleared the thread's list of copies, which the outer one was still filling.

**Fix.** The thread's signals are blocked within ferry's handlers, and each depth of fork has its own copies. To block them for the whole fork [could hang](fork_deadlocks_with_collector.md).

**Test.** `Lifetime.ASignalHandlerMayForkWhileItsThreadIsForking`.

**Cost.** A signal to that thread waits until the buffers have been copied.

**Attack.** A tester who did not write it reran the script, and had three threads with random signal masks fork 1,200 times while a timer's
handler forked too. Parent, child and the program that it ran all had the right mask, as did 200 forks that failed and Python's `subprocess`
and `multiprocessing`. But blocking signals for the whole fork caused a hang in programs that stop their threads with a signal, as garbage
collectors do: the forking thread waited for a lock of `malloc` or of an older fork handler, whose holder waited for its answer to the signal.
That showed 5 times of 5, and with Boehm's collector too, but never before the fix. The test crashes without the fix. It passed six times on
two cores, and under AddressSanitizer.
