# Open: on full nodes, a mirror stays on its primary's machine after two crashes

**Found by** an independent check of recorded histories, which traced an older alarm (seed 480009) to it.

**How it shows.** Three machines of two nodes are 90% full. Two agents that share no shard crash within a second, and come back empty. All nodes are then up, but both copies of one rank's memory are on one machine.
Fences say so with `FERRY_ERR_UNPROTECTED` until memory is freed, and so does `ferry status`. `9c759a98` places the copies likewise, and its fences give `FERRY_OK`.

**Cause, by reading.** A repair gives the first empty node any sole copy, also its neighbour's. The second takes what is left. A move needs room for a third copy, which no node has.

**Fix.** None has been tried. To exchange the two copies means to drop one first, and so to go below two copies on purpose. To keep a node's room while another is restarted would delay a repair on a guess.

**Test.** `open.full_nodes_keep_mirror_on_own_machine`.
