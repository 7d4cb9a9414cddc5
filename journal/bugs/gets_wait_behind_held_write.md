# Open: gets wait behind held write

**How it showed.** K33. One node of two is paused. A rank of the other puts into its own memory, and from then on its neighbour cannot read
its own, which nobody has written.

**Cause.** the write waits for its second copy, and a node's gets of a shard queue behind its writes to that shard.

**Fix.** None yet. The script says what is known.

**Test.** [`open.gets_wait_behind_held_write`](../../tests/open/gets_wait_behind_held_write.sh), which is expected to fail.
