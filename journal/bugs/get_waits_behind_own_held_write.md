# Open: a get waits behind its own rank's held write

**How it showed.** What stays of [gets_wait_behind_held_write](gets_wait_behind_held_write.md). One node of two is paused. A rank of the
other puts into its own memory, and its get of other bytes there times out. The check counts this as `held-gets`.

**Cause.** The write waits for its second copy, and a rank's gets of a part follow its writes to that part.

**Fix.** None was built, since the wait keeps an order that programs can rely on. If the get passed, two ranks could each raise a flag in one
part, and each then read that the other's is down. The wait ends when the paused node is back or expelled, and the call's error comes in time.
A second look, by reading, found no safe part of it: the flags of that example are other bytes, and shared memory keeps the same order.

**Test.** [`open.get_waits_behind_own_held_write`](../../tests/open/get_waits_behind_own_held_write.sh), which is expected to fail.
