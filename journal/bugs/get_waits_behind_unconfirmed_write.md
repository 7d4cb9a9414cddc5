# Open: a get waits behind a write that was under way at a pause

**How it showed.** More of what stays of [gets_wait_behind_held_write](gets_wait_behind_held_write.md). One node of two is paused, and 50 ms later
a rank of the other makes one put. Its neighbour never writes, but its gets of other bytes of that part time out for the whole pause.
The check counts this as `held-gets`.

**Cause.** By reading: the put was applied before the silence was noticed, and its second copy is in doubt. A get may show only what both
copies have, and waits for every such write to the part, whichever bytes it touched.

**Fix.** None was tried. A get could pass if the primary kept the ranges of those writes. The call's error comes in time, and nothing is lost.

**Test.** [`open.get_waits_behind_unconfirmed_write`](../../tests/open/get_waits_behind_unconfirmed_write.sh), which is expected to fail.
