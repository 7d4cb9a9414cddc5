# Under ulimit -d, a pause stopped the healthy agents of nodes with many ranks

**How it showed.** A variant of K38, found by attacking [its fix](agent_without_memory_exits.md). With 16 ranks on each of
three nodes and `ulimit -d` of 64 MiB, one node paused while the others wrote to every part. Both healthy agents used up their
slack and waited for memory that only they could have freed. With 4 ranks and 24 MiB, a healthy node was expelled that way.

**Cause.** An agent copies what a socket does not take at once, and only the ranks' bounce buffers bound that. They shrank
under `ulimit -v`, but not under `ulimit -d`. And a shard's quota never fell below 1 MiB, however many shards there were.

**Fix.** The bounce buffers of a node get at most half of the agent's working memory, but 1 MiB for each rank. A quota has no
floor, since one write is always admitted. In the case above an agent now holds 8 MiB, where it held 58.

**Test.** `limits.AgentsOutlive.APauseAmongManyRanksUnderALimitOnData`. Without the fix it hung in most runs, not all.

**Cost.** Fewer writes are under way under a tight `ulimit -d`, or `ulimit -v` with many ranks. Not measured.

**Attack.** A reviewer who did not write it read whether a window below one write can stall a stream or a repair. They ran 4 nodes of
12 ranks under a `ulimit -d` of 32 MiB, and crashed two in turn. The sums were right.
