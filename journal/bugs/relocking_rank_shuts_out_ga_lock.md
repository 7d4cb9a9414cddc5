# A rank that locked again and again shut the others out of GA_Lock

**Found by** an independent test of b208ffd2.

**How it showed.** One rank looked at a counter under the mutex, for 20 ms at a time, until three others had added to it. They never got in, and nothing was printed.

**Cause.** `libarmci` had a mutex of its own, a bare swap. Its waiters left no sign, and none of their attempts met the 100 ns between an unlock and the next lock.

**Fix.** That mutex is gone. `ARMCI_Lock` is `ferry_lock`, whose [waiters mark the word](../marks-on-mutexes.md). It tries once before each wait, since only a silent node makes a try time out.

**Test.** `Armci.ARankThatLocksAgainAndAgainLetsTheOthersIn`.

**Cost.** Only the rank that locked may unlock. A thread that locks what it holds ends the job, where it used to hang. If the mutex's node falls silent in the middle of a wait, the waiter names it one timeout later.
