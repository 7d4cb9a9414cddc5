# A rerun that added elsewhere could pass for the first run

**Found by** reading; it was a known issue.

**How it showed.** A receipt kept 32 bits of the hash of where its task had added. If a rerun went to another place with the same bits, its term was dropped as counted, and the pool ended well.
Among 100,000 offsets, some pair is likely to do that.

**Fix.** Receipts, tallies and the marks of a job of one node keep all 64 bits. A mark must change in one store, so it has two checks, and that store says which is the present one.

**What lost.** Taking the bits from a tally's window of 256 parts, which would make long tasks fence more often.

**Test.** `stories.short_hash_misses_other_rerun` searches for such a pair, on one node and on two.

**Cost.** Eight bytes more in each message's header and in each tally. That was not timed.

**Attack.** An independent test read the change and ran its story, and found nothing.
