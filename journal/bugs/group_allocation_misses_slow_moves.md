# Open: a group's allocation does not wait for copies that other nodes send

**Found by** a review of [the deals](../dealing.md).

**How it shows.** Copies go back to a node on a slow link, and an allocation fits only once they have. The whole job's waits for that. A group's gives `FERRY_ERR_NO_MEMORY`, if none of its ranks is on a node that sends them. It fits when it is made again later.

**Cause.** The wait ends after `FERRY_TIMEOUT` and two leases without progress, since a move may never end. Progress is a copy that ends, or bytes that the rank's own node sends (`lib/collectives/passing_shortage.cpp`).

**Why it stays.** A node that is neither end of a move hears nothing of it until it ends, so a fix needs a new message. None was tried.

**Test.** `open.group_allocation_misses_slow_moves`. It undoes a drain, since a deal cannot be ordered. Both kinds of move are waited for by the same rule.
