# A second silent node was not failed over

**How it showed.** Two nodes of four fell silent, a lease and a half apart. Nobody took over the second one's memory for `FERRY_EXPEL`,
though its mirror was healthy and reached the view store.

**Cause.** A node that misses most of its partners doubts its own hearing, and the first silent node still counted as one of them.

**Fix.** For a failover, a silent node whose shards have all gone on without it is no witness any more (`Hearing::misses_most_holders`).
For an expulsion it still is. Two of four that fall silent within one lease still look like a cut, and wait for `FERRY_EXPEL`.

**Test.** `Service.ASecondSilenceIsFailedOverAsQuicklyAsTheFirst`.

**Cost.** A node that loses its partners one by one may move a shard needlessly, which can be undone. Speed not measured.

**Attack.** A reviewer who did not write it read it, and ran 20,000 new seeds in each of four modes of the simulator,
and 10,000 of pools. Nothing showed.
