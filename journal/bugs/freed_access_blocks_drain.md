# A write access to a freed segment kept a node from being drained

**How it showed.** A rank freed a segment while it had a write access open. None of its mirrored memory could be moved afterwards.

**Cause.** The hold of the access stayed, and a move waits for every writer.

**Fix.** `ferry_free` gives `FERRY_ERR_STATE` on every rank while one has a write access open, as sealing does. Dropping the hold
would have let later stores land in another segment's memory.

**Test.** `OnEveryPath.OneRanksOpenWriteAccessRefusesAFreeOnEveryRank`.

**Cost.** A program must end its write accesses before it frees their segment.

**Attack.** A reviewer who did not write it read the callers of `ferry_free`. libarmci opens no accesses, Python frees by itself only arrays
that no open access refers to, and Fortran passes the status on. Nothing came of it.
