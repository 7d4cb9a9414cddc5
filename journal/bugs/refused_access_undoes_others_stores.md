# A refused access later undid another rank's stores

**How it showed.** An allocation failed in `ferry_access_begin`. When that rank died, a survivor's stores to the same bytes were
undone.

**Cause.** The hold was taken before the record of the access was allocated, and stayed for ever. An end that timed out could leak
its hold in the same way.

**Fix.** The record is made first, and a deferred write has room for every hold.

**Test.** `ARankWithoutMemory.KeepsNoHoldOfAnAccessThatWasRefused`.

**Cost.** None.

**Attack.** A reviewer who did not write it made each allocation fail in turn in writes under an access, and in the beginning and end of an
inner one. Nothing came of it.
