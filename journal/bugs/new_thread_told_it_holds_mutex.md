# A new thread was told that it held a mutex

**How it showed.** A thread locked a mutex and exited, leaving the unlock to another. A new thread's `ferry_lock` then gave
`FERRY_ERR_STATE`, "this thread holds the mutex already".

**Cause.** Threads were named by `std::thread::id`, and glibc gives a new thread the id of one that has ended.

**Fix.** They are named by a number that is never used again.

**Test.** `faults.Mutexes.ANewThreadWaitsForTheMutexOfOneThatHasEnded`.

**Cost.** None.

**Attack.** A reviewer who did not write it read how seats are taken and left after each status, and ran two threads in each of ten ranks
through pauses and crashes. They found no fault.
