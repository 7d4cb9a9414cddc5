# Buffers

**Problem.** A write must be kept until it is durable, or it cannot be sent again. A get that timed out must not land
later in memory that the caller has reused. And no stalled target may use up what the others need.

**Writes are copied once,** into the rank's bounce buffers, and stay there until they are durable. The lane sends from
there, merges there, and logs a local write by pointing there. We considered sending a non-blocking write straight from
a registered buffer. Its `ferry_wait` would then take a mirrored round trip (four hops) instead of a copy of 2 to 6 µs,
which is a trap for any program that waits at once, and merging would scribble on the caller's data. Not built.

**Gets into registered buffers land in place.** The difficulty is giving up such a get. A handshake with the lane (claim,
receive, release) fails when the agent is stopped between claim and release, and a loaded agent spends much of its time
there. Instead the rank maps fresh pages over the range, and the agent keeps the old ones. That needs no cooperation at
all, but works only on whole pages, so other gets go through a bounce buffer.

**Fairness.** Fixed quotas per target either waste the pool or run out when a node with 16 targets stalls. We use a
moving threshold: a target and its node together may hold only as much as is still free. One stuck target gets a third
of the pool, and a stuck node half; there is always something left.

**A write larger than the pool** is accepted with its first piece. If a later piece times out, the rest is copied to the
heap and the call returns `FERRY_ERR_TIMEOUT`. This is the one queue that only the caller's memory bounds.

**Sending owns nothing.** `Outbox::send` is done with its payload when it returns: a large one goes to the socket at
once, and whatever the socket does not take is copied. The alternative, queues of references, saves that copy under
backlog, but every reference must then outlive a failover, a free and the release of a stripe. With copying, a primary can
hold its stripes across the system call and send straight from the segment.

**What was wrong with that.** It stopped being true when [lending](lending.md) came, and this page was not changed. The
kernel then kept a reference to a bounce buffer, while "until it is durable" still decided when the rank got the buffer
back. A write can become durable through another node than the one that it was lent to. Now `Outbox::send` owns nothing,
as above, and `Outbox::lend` is a separate call whose buffer a [loan](loans.md) keeps.
