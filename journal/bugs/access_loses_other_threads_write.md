# An access lost another thread's write

**How it showed.** No fault. One thread of a rank adds 1 to a word 3,000 times, with a fence after each. Another thread keeps opening the block
around it for writing, stores to another word, and ends the access. Every call gave `FERRY_OK`, and the word ended between 16 and 482.
Puts, fills and atomics were lost in the same way.

**Cause.** A write looked for open accesses once, and an access counted as open only when its get had come back. A write in between was
missing from the copy, and the end put the old bytes back.

**Fix.** An access counts from the moment that it is asked for, so later writes wait their turn behind it. It then waits for the calls that
were already writing those bytes, each of which leaves a note while it runs (`lib/rma/plain_writes.h`).

**Test.** `OnEveryPath.AnAccessThatBeginsDuringAnotherThreadsWriteKeepsIt`.

**Cost.** One more compare-and-swap in each write, on a line of the thread's own, and 16 KiB a rank. Speed was not measured.

**Attack.** A reviewer who did not write it raced accesses against locks and unlocks, which were undone: see
[access_undoes_other_threads_lock](access_undoes_other_threads_lock.md). They only read what requests, deferred writes, the end of an access,
more than 256 threads, phases, saves, `libarmci` and Python's blocks do with it, and found nothing more.
