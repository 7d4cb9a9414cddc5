# Open: alloc refused after pause

**How it showed.** A pause of 3 s makes the next ferry_alloc fail with FERRY_ERR_NO_MEMORY, though the node is back, no rank has failed, and
the same call succeeds without the pause or a few seconds later. A program takes that status for final: the guide says "ask for less".

**Cause.** the paused node's two copies were rebuilt on the others, which hold three each until the moves home have ended. The barrier ends
as soon as the node wakes, before that. Allocation::admit (lib/collectives/allocation.cpp) and the holders then refuse the new parts.

**Fix.** None yet. The script says what is known.

**Test.** [`open.alloc_refused_after_pause`](../../tests/open/alloc_refused_after_pause.sh), which is expected to fail.
