# A rank that locked again soon after unlocking starved those who waited

**How it showed.** The independent check saw three locks give up, though the holder had let go for 22 ms meanwhile. Then one rank held a mutex
for 200 ms at a time, with gaps of 2 ms and a timeout of 3 s. Another's lock gave `FERRY_ERR_UNREACHABLE` in 5 calls of 9. It used to in none of 99.

**Cause.** The fix for [mutex_waiters_burn_cores](mutex_waiters_burn_cores.md). All of a rank's holds had the same word, so a waiter took them for
one long hold, and napped through the gaps.

**Fix.** Each hold takes the next seat, so its word differs from the last. A waiter that sees a new hold by the same rank goes back to naps of at most
2 ms, and begins its timeout again, once. The same program then gave up in none of 53 calls. The check's rule, which had been loosened to excuse this, is as it was.

**Test.** `faults.Mutexes.ASecondHoldGivesAWaiterNoSecondTimeout`: the second timeout has [since gone](../one-deadline.md). How often it then asks depends on the machine's load, and has no test.

**Cost.** Behind a rank that relocks, waiters keep the agents busy as they used to, and a lock may take two timeouts to give up. The first gap can still be
missed: the mean wait above was 0.33 s, where it had been 0.15 s.

**Attack.** A reviewer who did not write it let three threads on each of three ranks count to 13,500 under one mutex, so that the seats' numbers went round.
Every seventh unlock came from another thread. No step was lost, and an unlock without a lock was refused. Unlocks that time out were only read.
