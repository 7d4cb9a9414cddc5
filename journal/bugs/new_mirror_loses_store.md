# A new mirror without the store stopped healthy memory

**How it showed.** What was left of K27. A node lost the view store, and before it knew that, it was made the mirror of a healthy node's
memory. Gets of that memory timed out for 67 s, though another node could have been the mirror.

**Cause.** Only the new mirror can record the end of a repair, and nobody replaced one that could not.

**Fix.** A primary that has the store replaces a new mirror that has lacked it for a lease, and chooses no such node until it has the
store again. If no other is left, it answers gets alone, and holds back writes.

**Test.** `Service.ANewMirrorThatHasLostTheStoreIsReplaced`.

**Cost.** A copy that was nearly made may be begun again elsewhere. Speed not measured.

**Attack.** A reviewer who did not write it read it for a write that is confirmed with one copy, and ran 20,000 new seeds in
each of four modes of the simulator, and 10,000 of pools. Nothing showed.
