# An allocation was refused after a pause

**How it showed.** A pause of 3 s made the next `ferry_alloc` fail with `FERRY_ERR_NO_MEMORY`, though the node was back, and the same call
succeeded a few seconds later. A program takes that status for final.

**Cause.** The paused node's copies had been rebuilt on the others, which held three each until the moves home had ended.

**Fix.** Each node counts the shards that are away from where they belong (`View::is_astray`). If any rank saw one during a refused
allocation, all wait for them and try again (`PassingShortage`). A move may never end, so the wait does once no shard has come home for
`FERRY_TIMEOUT` and two leases. One last try follows.

**Test.** `Room.AnAllocationThatFitsWaitsForCopiesToGoHome`.

**Cost.** A refusal takes a round more, and while a shard cannot go home it takes that timeout. Not measured.

**Attack.** A reviewer who did not write it read the change, and ran its test under both sanitizers. They found no fault.
