# Two copies in one zone were fenced without a word

**How it showed.** By a review of the promises. If the other zones have no room, a repair puts the mirror in its primary's zone. Fences gave `FERRY_OK`, and that zone's loss took the data.
The same held for two nodes of one machine.

**Fix.** Such a shard counts as unprotected for fences and collectives, once every node that is farther away has declined a copy (`is_huddled`).

**What lost.** Refusing that mirror: two copies in one zone are better than one. A warning whenever a farther node exists: each arrival of a machine would give one, for memory that is as safe as before.

**Test.** `stories.one_zone_is_no_protection`.

**Cost.** None known. A job with only one zone left has no warning, as before.

**Attack.** An independent test read the change, and repeated its story on one, two and all cores. It tried no other case.
