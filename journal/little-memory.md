# Little memory: never trading protection for a place

**The problem.** Four nodes were 80% full, and one was paused for 4 s. Twenty seconds after its return a crash lost
fenced data. Going home built a second copy on the old primary, beside the whole one that it held. There was no room,
so the whole copy was dropped, and a node that had declined was not asked again for `FERRY_EXPEL`. Barriers said
`FERRY_OK` meanwhile. The simulator had missed it: its nodes were full only for moments, and its audit waited for
several expulsion times.

None of the rejected options below was built.

**Going home is a swap.** The primary closes its gate, waits until no local rank is writing, refuses requests until its
log is acknowledged, and says `quiesced`. Both copies are equal then, so the two nodes change roles and serve at once.
While a rank holds a write access the shard just stays, and serves through the agent.

**A move that fails changes nothing.** If the home holds no copy yet, it is invited. The primary drains in the same way,
and then copies the shard home while the old mirror keeps an equal copy. If the home declines, fails or falls silent,
the old pair serves again with nothing copied. A third copy filled in the background would also avoid the stall. But it
needs a second log and images taken under locks, which belong with serving during every repair. No shard is invited
while that node's room could protect one that has a single copy.

**Room is claimed at once.** A repair begins with the size of the copy, and the mirror takes all of it or none. Before,
two copies could each get half, and both fail. At most one full image is sent until the claim is acknowledged. At first they
all followed at once, and a test that counts bytes saw 12 MiB for two copies of 4 MiB: that is one window of images sent twice, as
happens when the mirror has not yet heard of the epoch.

**Room is told through the event log.** Pongs would do for partners, but a mirror can be any node, and each shard would
have had to ask every full node in turn. A decline now records the size that does not fit, for all to see, and the node
raises that figure when its room grows. A job with room adds no events.

**An allocation fails if the mirror lacks room.** We had not planned this. Once the simulator had tight memory, seed 315
lost a shard to one crash: a new segment fitted the primary and not the mirror, and the mirror gave up the whole shard.
The library's admission does not prevent that, since it asks only the nodes of the ranks that allocate, and takes small
parts first. Now the mirror refuses that one entry, and the primary undoes it before anyone hears the result.

**A node that may be going deaf does not go on alone.** One seed in about 200,000 lost a shard to a single cut. The node
that was cut off found one partner silent, learned from the log that the other was full, went on alone, and was then
expelled. Now it first needs a recent answer from at least half of its partners, or waits until they are silent too.

**A repair copies only what has memory.** A copy remembers its reserved ranges, so a phase's unused partial sums are
neither backed nor sent. They still count as room.

**What remains.** When a holder falls silent and no third node has room, the other goes on alone, and the silent node's
copy is out of date from the first write. It is dropped and built afresh on its return. That also happens if the node
was back before any write, since a deposed copy may hold writes that the other lacks.
