# Open: an atomic makes a store outlive its rank

**How it showed.** A rank stores 40 through a write access, adds 2 to that word with an atomic, and dies in the access. The word is then 42,
though a dead rank's stores are to be undone. The same may happen after an accumulate. Other stores of the access are undone.

**Cause.** [A rank's atomic sees its own stores](atomic_under_access_gives_new_value.md), so it first puts the stored value.

**Fix.** None for the atomic. It has given 40, and an atomic that has given its old value is mirrored and visible to all. So any rank may
have read 42 by the time of the death, and what was read is never taken back. For the accumulate, none was tried.

**Test.** [`open.atomic_keeps_dead_ranks_store`](../../tests/open/atomic_keeps_dead_ranks_store.sh), which is expected to fail.
