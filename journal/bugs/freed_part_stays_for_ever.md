# Open: freed part stays for ever

**How it showed.** A node falls silent while its rank waits in ferry_free, and turns out to have crashed. The free gives FERRY_OK, but that
rank's part stays on two nodes for the rest of the job, and no call can free it. An allocation that fits is then refused, or a shard finds
no room for a mirror.

**Cause.** in Allocation::destroy (lib/collectives/allocation.cpp) each rank drops its own part after the round, and the first survivor
drops only those of ranks that are known to have failed by then. A rank that has entered the round and dies before its drop is durable is
covered by nobody.

**Fix.** None yet. The script says what is known.

**Test.** [`open.freed_part_stays_for_ever`](../../tests/open/freed_part_stays_for_ever.sh), which is expected to fail.
