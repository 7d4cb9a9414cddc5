# The surviving holder was expelled by a node that had not noticed the other's crash

**How it showed.** In the simulator, with `FERRY_EXPEL` of two leases, one holder of a shard crashed and the other was paused or cut
off for a few leases. The living one was expelled, and the shard was lost. It took 6 of 6,000 random runs.

**Cause.** A node that misses one holder begins to watch the others, and spares it if they are silent too. But a node is not silent
until it has been watched for a lease, and the expulsion could come first.

**Fix.** A node is expelled only once another holder of each of its shards has just answered.

**Test.** The simulator's `Expelling.TheSurvivingHolderIsSparedThoughTheTimeToExpelIsShort`.

**Cost.** An expulsion may wait for a round trip. Not measured.

**Attack.** A reviewer who did not write it read the change, and ran 3,000 new seeds of the simulator with `--machines`. No shard was lost.
