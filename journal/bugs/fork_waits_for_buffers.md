# A fork waited for the buffers' mutexes

**How it showed.** A tester who attacked [the copies for a child](buffer_is_shared_with_child.md) found it. A program allocated buffers
under a mutex that its own fork handler took, and hung for ever. So did one that forked in a signal handler.

**Cause.** That fix held the buffers' mutexes from before a fork until after it. A thread that the program's handler waited for could
need them, and a signal could come while its own thread had them.

**Fix.** The handlers wait for nothing and take no heap. They read a table of atomics (`lib/node/shared_buffers.cpp`), and a free
waits only while the copies are being made. They are registered when the library is loaded, so they copy after the program's handlers
have run. If a mutex was held at the fork, the child does without that map: its frees succeed, but the pages stay until it exits.

**Test.** `Lifetime.AForkHandlerMayWaitForAThreadThatAllocatesABuffer` and `ASignalHandlerMayForkWhileABufferIsAllocated` hung before.

**Cost.** A buffer that another thread allocates between the copying and the fork has no copy, so the child crashes if it touches it.
Stores in that time may be missed, as before. Handlers that were registered before ferry was loaded run in that time too.

**Attack.** A tester who did not write it had two threads fork, with grandchildren, while two others allocated, got and freed, and on
through `ferry_finalize`. In about 5,000 forks no copy was wrong. But [the rank crashed](fork_within_fork_crashes_rank.md), 5 times of 5, if a handler of `SIGCHLD` forked while
another fork of that thread was copying. With six threads that kept forking, an allocation and its free took up to 1.2 s. The fix also
rewrote the reading of memory limits, so old and new were compared on 35 faked layouts. They differed on a path of over 1,024 bytes, on
two odd forms of `/proc/meminfo`, and on control groups with a colon in their name. There the old code failed at the start, and the new
[saw no limit](colon_hides_memory_limit.md), so the OOM killer ended a real job. Both tests hang without the fix, and passed eight times on two cores.
