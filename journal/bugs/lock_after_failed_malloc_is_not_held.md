# A lock after a failed allocation was not held

**How it showed.** `ferry_lock` gave `FERRY_ERR_NO_MEMORY`. The next call gave `FERRY_OK` at once, while another rank held the mutex.

**Cause.** The atomic had opened its request when it looked for the local path again, which allocated and threw. The next call resumed
a request without an op, and took its old value of 0 for a free mutex.

**Fix.** A `Window` no longer throws. A chunk that it has no heap to note is one that it cannot map, and the operation goes through
the agent. It asks the heap before it maps, and needs none to give chunks back or to end. So nothing throws between the opening of an
atomic's request and its sending.

The same sweep found three more, which are mended too. `ferry_finalize` could abort the rank in a destructor. `ferry_buffer_free`
could give `FERRY_ERR_NO_MEMORY` for a buffer that it had forgotten already. And a rank's own connection could be left out of those
that `ferry_test` looks at, or throw in the middle of a wait.

**Test.** `AFailedAllocation.SpoilsNoTransfer`, and `SpoilsNoMutex` for a part that cannot be mapped.

**Cost.** None known; not measured.

**Attack.** A reviewer who did not write it tried the unlock, and broke it: see
[unlock_without_heap_drops_warning](unlock_without_heap_drops_warning.md).
