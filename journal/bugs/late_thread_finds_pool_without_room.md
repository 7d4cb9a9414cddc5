# Open: ranks that run ahead keep their room in a pool

**Found by** a review of [running ahead](../running-ahead.md).

**How it shows.** Three threads of one rank run ahead while a write of theirs is stuck, and take all of the pool's cells. Long afterwards another rank starts two threads. One ran 1,565 tasks, and the other none. Only time is lost.

**Cause.** Cells are handed out by a counter that only grows. One that is free again stays among its rank's spare ones.

**Why it stays.** To hand a cell to another rank takes a shared list of free ones that outlives failures, which is a new protocol. None was tried.

**Test.** `open.late_thread_finds_pool_without_room`.
