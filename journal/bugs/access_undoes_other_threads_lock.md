# An access undid another thread's lock or unlock

**How it showed.** No fault. One thread locks or unlocks a mutex, while another opens the bytes around it for writing and ends that access.
Both gave `FERRY_OK`, but the word was as before: the mutex was free under its holder, or held for good.

**Cause.** As in [access_loses_other_threads_write](access_loses_other_threads_write.md). A mutex under a write access is refused, but the call looked only once, as it began.

**Fix.** Each attempt to lock, and each unlock, keeps accesses from beginning on the word (`Accesses::on_mutex`). It counts, or gives `FERRY_ERR_STATE`.

**Test.** `OnEveryPath.AnAccessThatBeginsDuringAnotherThreadsLockOrUnlockKeepsIt`.

**Cost.** A lock that is waiting is refused too, if the rank opens such an access meanwhile. An access on the word waits for an unlock's fence.
Speed was not measured.

**Attack.** A reviewer who did not write it read it for a deadlock between turns and the unlock's fence, for a lock that starves an access, and for an access that begins
behind a swap that has timed out, and found nothing. Only the existing tests were run.
Another had three threads count under a mutex while two kept opening it for reading and writing, through pauses and a crash of its node.
Accesses were also tried behind a lock or unlock that had timed out. No count was lost, and the mutex ended free, also in its mirror.
