# A freed part stayed for ever

**How it showed.** A node fell silent while its rank waited in `ferry_free`, and turned out to have crashed. The free gave `FERRY_OK`, but that
rank's part stayed on two nodes for the rest of the job. An allocation that fitted was then refused.

**Cause.** Each rank dropped its own part after the last round, and the first survivor those of the ranks that were known to have failed.
A rank that died between the round and its drop was covered by nobody.

**Fix.** The ranks fence their drops and meet again, until a round reports no new failure (`Allocation::destroy`). Where a holder
is stuck and nothing can replace it, that wait ends after `FERRY_TIMEOUT`, and the next fence takes it over.

**Test.** `Room.APartIsFreedThoughItsNodeCrashesInTheFree`.

**Cost.** A free takes a fence and a round more, and so does the end of a phase or a pool. It waits for a paused holder, where the next
fence used to. Not measured.

**Attack.** A reviewer who did not write it read the change, and ran its test under both sanitizers. They found no fault.
