# Open: third copy stops healthy memory

**How it showed.** K32. Rank 0's mirror is being drained. The view store hangs with the move proposed, and the node with the third copy is
paused. The memory then takes no write until the store is back, though its primary and its mirror are healthy.

**Cause.** the primary cannot tell whether the move has been recorded, so it confirms nothing without the third copy.

**Fix.** None yet. The script says what is known.

**Test.** [`open.third_copy_stops_healthy_memory`](../../tests/open/third_copy_stops_healthy_memory.sh), which is expected to fail.
