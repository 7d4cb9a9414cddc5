# Two accesses had one pointer, and the wrong one was ended

**How it showed.** A rank opened its own part for reading and for writing, ended the read, stored, and ended the write. The stores
never reached the mirror.

**Cause.** In place both accesses had the same pointer, and an end always took the newest.

**Fix.** Two accesses have one pointer only if they read the same range, and are then alike. A write access shares its memory with
no other, so the later one gets a private copy. Overlapping write accesses pass their stores to each other at each call on those
bytes, so that no end undoes the stores of another. Sharing one buffer was the other choice. It cannot be done once the first
access is in a deposed copy, and an end could still not tell which access is meant.

**Test.** `OnEveryPath.AWriteAccessEndsWithItsOwnEndWhicheverBeganFirst`,
`OnEveryPath.ThreadsThatOpenTheSameBytesKeepTheirOwnStores` and `OnEveryPath.RandomNestingsOfAccessesAndTransfersFollowTheModel`.

**Cost.** The later access is copied, and each of two overlapping write accesses keeps one more copy to compare with. Calls on the
same bytes go one at a time, and each looks through all open accesses. Not measured.

**Attack.** A reviewer who did not write it ran random puts, sums, fills, atomics, stores and inner accesses under a write access against a
model, 25 times, while the primary and the mirror were paused, and then crashed the primary. Nothing differed. Threads were tried only by
the test above.
