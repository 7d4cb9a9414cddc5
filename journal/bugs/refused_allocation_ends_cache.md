# One refused allocation left a node without its cache

**How it showed.** A program seals its input once, asks for a segment that does not fit, and goes on reading. Before the refusal 4,984 of 5,000 gets
hit the cache, and after it none, for the rest of the job. `6bee394d` kept all its hits. A machine that was full for a moment did the same.

**Cause.** A [recall](../memory-account.md) empties the cache, and only `ferry_seal` made it grow.

**Fix.** A seal records the size that it wants. Every 256th miss takes one huge page towards that, if there is room for all of it.
Taking it all at once would stall one get for as long as gigabytes take. Sparing the cache when an allocation cannot fit anyway would not cover other programs,
and a node does not know how much its neighbours could give back.

**Test.** `limits.InAControlGroup.TheCacheComesBackAfterARefusedAllocation`.
